#include "node/care/hand_over.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/rest.h"
#include "ledger/entries.h"
#include "ledger/jobs/keys.h"
#include "ledger/nodes/keys.h"
#include "ledger/roles/election.h"
#include "ledger/tunables.h"
#include "node/care/drain.h"
#include "node/tunables.h"
#include "store/tunables.h"
#include "wire/call.h"

namespace harrow {
namespace {

struct AskIfLeaving {
  static constexpr char kName[] = "ask-if-leaving";
  using Reply = HandOver::Stage;
};

std::vector<Address> nodes_of(const Members& members) {
  std::vector<Address> nodes;
  for (const Member& member : members) nodes.push_back(member.node);
  return nodes;
}

// All of them, or more than can vote.
std::vector<Address> find_staying(Ledger& ledger) {
  std::vector<Address> staying;
  const auto add = [&](const NodeProfile& node) {
    if (!node.draining) staying.push_back(Address::parse(node.address));
  };
  const std::vector<NodeProfile> sample = sample_live_nodes(ledger);
  std::ranges::for_each(sample, add);
  if (sample.size() < kSampledNodes || staying.size() > kFullSet) return staying;
  staying.clear();
  std::ranges::for_each(read_live_nodes(ledger), add, &LiveNode::profile);
  return staying;
}

std::size_t count_staying_voters(Ledger& ledger) {
  return std::ranges::count_if(read_all_nodes(ledger), [](const NodeStatus& node) {
    return node.alive && node.voter && !node.profile.draining;
  });
}

std::string yet_to_save(const JobId& job) {
  return fmt::format("job {} has yet to save", job);
}

}  // namespace

bool vote_can_lapse(const Members& members, const std::vector<Address>& staying) {
  const auto votes = [&](const Address& node) { return find_member(members, node) != nullptr; };
  return members == voters_among(members) && members.size() <= kFullSet &&
         std::ranges::all_of(staying, votes) && staying.size() >= quorum_of(members.size());
}

HandOver::HandOver(const NodeParts& parts, Peer self, Ledger& unguarded,
                   std::function<Roster()> roster)
    : parts_(parts), self_(std::move(self)), unguarded_(unguarded), roster_(std::move(roster)) {
  serve<AskIfLeaving>(parts.server, Lane::kQuick,
                      [this](const AskIfLeaving&) { return stage_.load(); });
}

void HandOver::follow_roster() {
  const Roster roster = roster_();
  const Clock::time_point now = Clock::now();
  const std::lock_guard lock(mutex_);
  for (const Address& node : roster.contacts) in_roster_at_[node] = now;
  std::erase_if(in_roster_at_,
                [&](const auto& one) { return now - one.second > kSilenceOfALostNode; });
}

std::vector<Address> HandOver::lately_in_service() const {
  const std::lock_guard lock(mutex_);
  const auto nodes = std::views::keys(in_roster_at_);
  return {nodes.begin(), nodes.end()};
}

bool HandOver::run(const std::function<void()>& data_moves, const std::stop_token& stop) {
  follow_roster();
  stage_ = Stage::kLeaving;
  has_unsaved_work_ = parts_.gang_memory.has_gang();
  const Clock::time_point began = Clock::now();
  Clock::time_point asked_at;
  Duties left{"the ledger has not answered"};
  bool all_stop = false;
  do {
    asked_at = Clock::now();
    has_had_lease_ |= parts_.self().has_value();
    try {
      waits_for_data_ = false;
      left = what_is_left(stop);
      if (waits_for_data_) data_moves();
      all_stop = stage_ == Stage::kStoppingWithAll;
    } catch (const Error& error) {
      if (stop.stop_requested()) break;
      left = {error.what()};
      all_stop = all_stop_without_ledger(stop);
      if (all_stop) left.clear();
      if (has_unsaved_work_) left.push_back("its job has not saved");
    }
  } while (!left.empty() && !all_stop &&
           rest(std::min<Seconds>(kHandOverPollPeriod + (Clock::now() - asked_at), kRepairPeriod),
                stop));

  for (const JobId& job : cost_.jobs_set_back())
    left.push_back(fmt::format("job {} has lost work that it had not saved", job));
  const double seconds = Seconds(Clock::now() - began).count();
  if (!left.empty()) {
    spdlog::warn("could not hand everything over: {}", fmt::join(left, "; "));
  } else if (all_stop) {
    spdlog::info("all nodes are stopping, so after {:.1f} s its files stay on its disk", seconds);
  } else {
    spdlog::info("handed over in {:.1f} s", seconds);
  }
  return left.empty();
}

// Once stopped, it takes all for silent.
HandOver::Answers HandOver::ask(const std::vector<Address>& nodes,
                                const std::stop_token& stop) const try {
  const auto question = [&](std::size_t i) {
    return make_call(nodes[i], AskIfLeaving{}, store::kRollCallTimeout);
  };
  const std::vector<HttpResult> results = parts_.client.send_all(nodes.size(), question, stop);
  Answers answers;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    try {
      const Stage stage = read_reply<AskIfLeaving>(results[i]);
      if (stage == Stage::kStaying) answers.staying.push_back(nodes[i]);
      if (stage == Stage::kLeaving) answers.leaving.push_back(nodes[i]);
      if (stage == Stage::kStoppingWithAll) answers.stopping_with_all.push_back(nodes[i]);
    } catch (const ConnectionRefused&) {
      continue;
    } catch (const Error&) {
      answers.silent.push_back(nodes[i]);
    }
  }
  return answers;
} catch (const Unavailable&) {
  return {.silent = nodes};
}

// The mark is lost with a lease, or when an operator ends a drain that came before it.
void HandOver::give_notice() {
  const std::optional<LiveNode> listed = find_live_node(parts_.ledger, self_.id);
  if (!listed) throw Unavailable("its lease has ended");
  if (listed->profile.draining && listed->incarnation == gave_notice_as_) return;
  mark_as_leaving(unguarded_, self_.id);
  for (const Tenure& tenure : read_tenures(parts_.ledger)) {
    if (tenure.holder == self_.id) resign(unguarded_, tenure);
  }
  gave_notice_as_ = listed->incarnation;
}

// The cheap questions come first, since many nodes may be asking.
HandOver::Duties HandOver::what_is_left(const std::stop_token& stop) {
  if (!parts_.self() && holds_nothing()) return {};
  // A silent voter must not hold up the notice.
  if (std::exchange(has_tried_, true) &&
      !ask(nodes_of(roster_().members), stop).stopping_with_all.empty()) {
    look_last_at_work();
    if (parts_.may_allocate()) let_all_know(stop);
    stage_ = Stage::kStoppingWithAll;
    return {};
  }
  if (!parts_.self()) throw Unavailable("it has no lease from the ledger");
  if (!gave_notice_as_) cost_.follow_work(parts_.ledger);  // Before anything acts on the notice.
  give_notice();
  const Roster roster = decode_entry<Roster>(parts_.ledger.get(kRosterKey)).value_or(Roster{});
  Duties work;
  std::ranges::transform(cost_.follow_work(parts_.ledger), std::back_inserter(work), yet_to_save);
  waits_for_data_ = has_unsaved_work_ = !work.empty();
  if (has_unsaved_work_) return work;
  if (find_member(roster.members, self_.address)) {
    return what_a_voter_has_left(roster.members, stop);
  }
  if (!roster.contacts.empty()) return read_duties();
  Duties duties = await_all_saves();
  duties.push_back("no node stays, and the voters have yet to stop");
  return duties;
}

// A voter has seen every job give its nodes back, and the ledger may have stopped since.
void HandOver::look_last_at_work() try {
  if (has_unsaved_work_) cost_.follow_work(parts_.ledger);
} catch (const Unavailable& error) {
  spdlog::debug("the voters have stopped: {}", error.what());
}

// For when the ledger is about to stop, and the allocator has therefore recalled all nodes.
HandOver::Duties HandOver::await_all_saves() {
  Duties duties;
  parts_.ledger.scan(job_keys::kLoans, [&](const Entry& entry) {
    if (decode<Loan>(entry.value).nodes_out().empty()) return;
    duties.push_back(yet_to_save(job_keys::job_in(entry.key, job_keys::kLoans)));
  });
  waits_for_data_ = !duties.empty();
  return duties;
}

HandOver::Duties HandOver::read_duties() {
  const Drain drain = read_drain(parts_, self_.id).value_or(Drain{});
  if (!drain.draining) throw Unavailable("its notice has been lost");
  waits_for_data_ = drain.has_files;
  return drain.duties;
}

HandOver::Duties HandOver::what_a_voter_has_left(const Members& members,
                                                 const std::stop_token& stop) {
  const std::vector<Address> staying = find_staying(parts_.ledger);
  if (staying.empty()) return stop_with_all(stop);
  Duties duties = read_duties();
  // A node in the roster may have lost its log, or be catching up.
  if (vote_can_lapse(members, staying) &&
      count_staying_voters(parts_.ledger) >= quorum_of(members.size())) {
    std::erase(duties, kDutyToVote);
  }
  if (staying.size() < quorum_of(voters_among(members).size())) {
    duties.push_back(fmt::format("the ledger cannot go on with only {} staying",
                                 format_count(staying.size(), "node")));
    std::ranges::move(await_all_saves(), std::back_inserter(duties));
  }
  return duties;
}

// The gangs need the ledger to save. A node that it does not list may be between two leases, or
// be paused or cut off.
HandOver::Duties HandOver::stop_with_all(const std::stop_token& stop) {
  if (Duties jobs = await_all_saves(); !jobs.empty()) return jobs;
  std::vector<Address> unmarked;
  parts_.ledger.scan(kKnownPrefix, [&](const Entry& entry) {
    const auto node = decode<NodeProfile>(entry.value);
    if (!node.draining) unmarked.push_back(Address::parse(node.address));
  });
  const Answers answers = ask(unmarked, stop);
  if (!answers.staying.empty()) {
    return {fmt::format("the node at {} stays", answers.staying.front().text())};
  }
  for (const Address& node : lately_in_service()) {
    if (std::ranges::count(answers.silent, node) == 0) continue;
    std::string doubt =
        fmt::format("the node at {} is silent, and has given no notice", node.text());
    if (!std::exchange(has_told_of_silence_, true)) spdlog::info("waiting, since {}", doubt);
    return {std::move(doubt)};
  }
  let_all_know(stop);
  stage_ = Stage::kStoppingWithAll;
  return {};
}

// The others learn it from the voters, so those go last.
void HandOver::let_all_know(const std::stop_token& stop) try {
  std::vector<Address> nodes;
  for (const Peer& peer : peers_of(read_live_nodes(parts_.ledger))) nodes.push_back(peer.address);
  stage_ = Stage::kStoppingWithAll;  // From now on the ledger may be gone.
  do {
    nodes = ask(nodes, stop).leaving;
  } while (!nodes.empty() && rest(kHandOverPollPeriod, stop));
} catch (const Unavailable& error) {
  spdlog::debug("the other voters have stopped: {}", error.what());
}

bool HandOver::holds_nothing() const {
  const Roster roster = roster_();
  return !has_unsaved_work_ && !find_member(roster.members, self_.address) &&
         parts_.blobs.jobs().empty() && parts_.blobs.list_archive().empty() &&
         parts_.captures.list().empty();
}

// Whether every node of the roster has stopped, or says that it is about to. A ledger that is only
// slow may still be needed for a save, so it must have lost its quorum, or never have served.
bool HandOver::all_stop_without_ledger(const std::stop_token& stop) const {
  const Roster roster = roster_();
  const auto may_stay = [](const Answers& some) {
    return !some.staying.empty() || !some.silent.empty();
  };
  const Answers voters = ask(nodes_of(roster.members), stop);
  if (roster.members.empty() || may_stay(voters)) return false;
  const std::size_t running = voters.leaving.size() + voters.stopping_with_all.size();
  if (has_had_lease_ && running >= quorum_of(voters_among(roster.members).size())) return false;
  return !may_stay(ask(lately_in_service(), stop));
}

}  // namespace harrow
