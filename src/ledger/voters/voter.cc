#include "ledger/voters/voter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/rest.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"
#include "ledger/voters/restart.h"

namespace harrow {

Voter::Voter(const LedgerContext& context, LocalMember& local_member,
             const Registration& registration)
    : context_(context),
      local_member_(local_member),
      registration_(registration),
      thread_([this](std::stop_token stop) { run(stop); }) {}

std::string Voter::diagnosis() const {
  std::lock_guard lock(mutex_);
  return diagnosis_;
}

void Voter::run(std::stop_token stop) {
  Seconds pause;
  do {
    try {
      pause = attend(stop);
    } catch (const std::exception& error) {
      if (!stop.stop_requested()) spdlog::info("tending the voters: {}", error.what());
      pause = kRetryInterval;
    }
    convenes_ = false;
  } while (rest(pause, stop));
}

Seconds Voter::attend(std::stop_token stop) {
  if (!local_member_.occupied()) {
    watchdog_.reset();
    scrub_is_over_ = scrub_.has_value();
  } else {
    if (!watchdog_) watchdog_.emplace(context_, local_member_, registration_);
    if (!scrub_) scrub_.emplace(context_, local_member_, rotten_);
  }
  // A read that hangs may be why the member has gone, and the node may be needed as a voter again.
  if (scrub_is_over_ && scrub_->wind_down()) {
    scrub_.reset();
    scrub_is_over_ = false;
  }
  const std::optional<Serving> serving = local_member_.observe();
  votes_ = serving && !serving->status.learner;
  // One probe that times out must not restart the manager's clocks, or on a busy host none would
  // ever run out.
  const bool deposed = serving ? !serving->status.leads() || serving->status.term != managed_term_
                               : !local_member_.running();
  if (deposed) membership_manager_.reset();
  manages_in_vain_ = membership_manager_ && membership_manager_->reaches_nobody();
  if (serving && !serving->confirmed && !serving->status.learner) {
    seek_quorum(stop);
  } else if (serving) {
    set_diagnosis("");
    restart_due_.reset();
  }
  if (serving) {
    try {
      set_mark(serving);
    } catch (const Unavailable& error) {
      // It may take the membership manager to make the ledger writable again.
      spdlog::info("marking this node as a voter: {}", error.what());
    }
    if (!serving->status.leads()) return mark_ ? kVoterInterval : kBusyVoterInterval;
    if (!membership_manager_) membership_manager_.emplace(context_, local_member_, serving->era);
    managed_term_ = serving->status.term;
    if (audit_wanted_.exchange(false)) membership_manager_->audit_soon();
    return membership_manager_->tend(stop);
  }
  if (is_concerned()) {
    seek_quorum(stop);
    return kRetryInterval;
  }
  set_diagnosis("");
  set_mark(std::nullopt);
  if (registration_.self()) local_member_.adopt_folder_if_vacant();
  local_member_.occupied(kBystanderInterval, stop);
  return kBusyVoterInterval;
}

bool Voter::is_concerned() {
  if (local_member_.occupied()) return true;
  const auto roster = context_.rosters.get();
  return roster ? find_member(roster->members, context_.node) != nullptr
                : std::ranges::count(context_.founders, context_.node) > 0;
}

void Voter::seek_quorum(std::stop_token stop) {
  const VoterReport own = local_member_.report();
  std::set<Address> nodes(context_.founders.begin(), context_.founders.end());
  nodes.insert(context_.node);
  if (own.roster) nodes.merge(context_.relocations.new_addresses(own.roster->contacts));
  if (own.roster && own.copied) nodes.merge(context_.relocations.new_addresses(own.roster->others));
  VoterReports reports;
  try {
    reports = survey(context_.peers, nodes, stop);
  } catch (const Unavailable& error) {
    set_diagnosis(error.what());
    throw;
  }
  for (const auto& [node, report] : reports) {
    if (report.roster) context_.rosters.hear(*report.roster);
  }
  const Restart restart = decide_restart(reports, context_.founders);
  if (is_to_convene(restart, reports, own.ballot)) {
    convenes_ = true;
    try {
      carry_out(context_.peers, restart, reports, context_.founders, stop);
    } catch (const Unavailable& error) {
      set_diagnosis(error.what());
      throw;
    }
  }
  set_diagnosis(restart.reason);
  if (has_quorum(reports)) return retire_if_removed(own);
  if (misses_commit(context_.node, reports)) {
    local_member_.pass_on_commit(*reports.at(context_.node).log);
  }
}

// The turns begin again whenever another node has frozen this one, and so is at work. Nor do
// they run while one says so: it may need any time to copy a log, and would have to begin again.
bool Voter::is_to_convene(const Restart& restart, const VoterReports& reports, Ballot ballot) {
  const auto own = std::ranges::find(restart.conveners, context_.node);
  if (own == restart.conveners.end() ||
      std::ranges::any_of(std::views::values(reports), &VoterReport::convening)) {
    restart_due_.reset();
    return false;
  }
  if (!restart_due_ || restart_due_->ballot != ballot) restart_due_ = {ballot, Clock::now()};
  const Seconds turn = kConvenerTurn * (own - restart.conveners.begin());
  return Clock::now() >= restart_due_->since + restart.grace + turn;
}

void Voter::retire_if_removed(const VoterReport& own) {
  if (own.state != VoterReport::State::kStopped && own.state != VoterReport::State::kStuck) return;
  set_mark(std::nullopt);
  const auto roster = context_.rosters.refresh(context_.ledger);
  if (!roster || find_member(roster->members, context_.node)) return;
  // Until a recovered ledger is on three disks, another recovery may need this log.
  const bool is_thin = voters_among(roster->members).size() < quorum_of(kFullSet);
  if (own.era >= roster->era || !is_thin) local_member_.vacate(own.ballot, *roster);
}

void Voter::set_mark(const std::optional<Serving>& serving) {
  const auto self = registration_.self();
  if (!self) return;
  std::optional<Mark> mark;
  if (serving && !serving->status.learner) mark = {self->lease, serving->pid};
  if (mark == mark_) return;
  const std::string key = kVoterPrefix + self->profile.id.value;
  Transaction change{.deletes = {key}};
  if (mark) change = {.puts = {{key, encode<std::uint32_t>(mark->pid), mark->lease}}};
  if (context_.ledger.commit_or_throw(change).committed()) mark_ = mark;
}

void Voter::set_diagnosis(std::string diagnosis) {
  std::lock_guard lock(mutex_);
  diagnosis_ = std::move(diagnosis);
}

}  // namespace harrow
