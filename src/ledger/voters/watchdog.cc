#include "ledger/voters/watchdog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/rest.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

AskFitness padded_question() {
  return {std::string(kFitnessPadding, ' ')};
}

}  // namespace

Watchdog::Watchdog(const LedgerContext& context, LocalMember& local_member,
                   const Registration& registration)
    : context_(context),
      local_member_(local_member),
      registration_(registration),
      thread_([this](std::stop_token stop) { run(stop); }) {}

void Watchdog::run(std::stop_token stop) {
  std::optional<Watch> watch;
  while (rest(kWatchdogInterval, stop)) {
    if (!registration_.ails()) fit_at_ = Clock::now();
    const std::optional<pid_t> pid = local_member_.running();
    const auto roster = context_.rosters.get();
    if (!pid || !roster) continue;
    const std::size_t quorum = quorum_of(context_.full_set());
    if (!watch || watch->pid != *pid) watch = {*pid, Lateness(quorum), SlowReads(quorum)};
    try {
      check(*watch, roster->members, stop);
    } catch (const std::exception& error) {
      if (!stop.stop_requested()) spdlog::info("watching this node's member: {}", error.what());
    }
  }
}

void Watchdog::check(Watch& watch, const Members& members, std::stop_token stop) {
  Observation own = observe(context_.node);
  const std::optional<MemberStatus>& status = own.probe.status;
  const Member* listed = find_member(members, context_.node);
  watch.votes |= status ? !status->learner : listed && !listed->learner;
  const auto now = Clock::now();
  const Seconds elapsed = now - std::exchange(watch.last_round, now);
  // One that has not opened its port yet is starting, and holds nobody up.
  if (!watch.votes || own.probe.refused) return;

  // Before all that waits for the leader, which would leave the read only its good moments.
  const bool follows = status && status->has_leader() && !status->leads();
  const Seconds read = follows ? time_a_read() : Seconds{};
  try {
    watch_manager(watch, status, elapsed, stop);
  } catch (const Unavailable& error) {
    spdlog::debug("watching the leader's node: {}", error.what());
  }
  if (status && status->leads()) own.sync = recent_sync(context_.node);
  const std::vector<Observation> others = probe_other_voters(own, members, stop);
  watch.lateness.note(own, others, elapsed);
  watch.slow_reads.note(own, others, read, elapsed);
  if (watch.lateness.dispensable() && ails_alone()) {
    local_member_.abandon(watch.pid);
    return spdlog::warn("stopped the etcd of this withdrawn node, so that another votes instead");
  }
  if (!watch.lateness.useless()) return;
  // It may lag by the fault of a leader that it is needed to depose.
  if (follows && others_that_miss_leader(*status, watch.voters, stop).size() + 1 >=
                     quorum_of(context_.full_set())) {
    return;
  }
  // Without a quorum the ledger must restart, and it would wait for good for a voter that is gone.
  if (!watch.lateness.dispensable() && !all_voters_answer(members, stop)) return;
  local_member_.abandon(watch.pid);
  spdlog::error("stopped this node's etcd: it has hung, or lagged behind the others, for {} s",
                kLatenessAllowance.count());
}

// One voter alone may miss the leader's node by its own fault, so a quorum must.
void Watchdog::watch_manager(Watch& watch, const std::optional<MemberStatus>& own, Seconds elapsed,
                             std::stop_token stop) {
  const auto forget = [&] {
    watch.manager_missed = {};
    context_.missed_leader = MemberId{};
  };
  if (!own || !own->has_leader() || own->leads()) return forget();
  if (std::exchange(watch.term, own->term) != own->term) forget();
  // The roster is no use here: it is the manager who keeps it up to date.
  if (watch.manager_missed > Seconds::zero() || !find_member(watch.voters, own->leader)) {
    watch.voters = voters_among(MemberClient(context_.gateway, context_.node).members());
  }
  const Member* leader = find_member(watch.voters, own->leader);
  if (!leader) return forget();
  const std::optional<Fitness> fitness = hear_from(leader->node);
  const bool no_fitter = registration_.ails() || context_.witnessed.lacks_witness();
  const bool failed = !fitness || !(fitness->fit || no_fitter);
  // A node may lack a witness just because of such a leader.
  const bool held_up = watch.slow_reads.are_due_to(leader->id) && !registration_.ails();
  if (!failed && !held_up) return forget();
  context_.missed_leader = leader->id;
  watch.manager_missed += std::min(elapsed, kLongestRoundWithLeader);
  if (watch.manager_missed < kManagerSilence) return;

  const std::vector<Address> others = others_that_miss_leader(*own, watch.voters, stop);
  const auto is_earlier = [&](const Address& other) { return other < context_.node; };
  const Seconds turn =
      kManagerSilence + kSuccessorHeadStart * std::ranges::count_if(others, is_earlier);
  if (others.size() + 1 < quorum_of(context_.full_set()) || watch.manager_missed < turn) return;
  watch.manager_missed = {};
  take_lead(*own, leader->node, others,
            failed ? "whose node has failed" : "which holds up the others");
}

std::vector<Address> Watchdog::others_that_miss_leader(const MemberStatus& own,
                                                       const Members& voters,
                                                       std::stop_token stop) {
  std::vector<Address> others, missing;
  for (const Member& voter : voters) {
    if (voter.id != own.id && voter.id != own.leader) others.push_back(voter.node);
  }
  // A follower that loses large packets itself then finds no ally, and is nobody's.
  const auto answers = call_all(context_.peers, others, padded_question(), {kProbeTimeout, stop});
  for (std::size_t i = 0; i < others.size(); ++i) {
    if (answers[i].reply && answers[i].reply->missed_leader == own.leader) {
      missing.push_back(others[i]);
    }
  }
  return missing;
}

// A late answer counts, in a later round. On a busy host it is the leader's own etcd that keeps its
// node from answering soon, and a successor would fare no better.
std::optional<Fitness> Watchdog::hear_from(const Address& leader) {
  if (std::exchange(asked_, leader) != leader || !answer_.valid()) {
    std::packaged_task ask([this, leader](std::stop_token stop) {
      const CallOptions options{kManagerSilence, stop};
      return call_all(context_.peers, std::vector{leader}, padded_question(), options)[0].reply;
    });
    answer_ = ask.get_future();
    asker_ = std::jthread(std::move(ask));
  }
  return answer_.wait_for(kProbeTimeout) == std::future_status::ready ? answer_.get()
                                                                      : std::nullopt;
}

// A leader that hands over first brings its successor's log up to date, so that is tried first.
void Watchdog::take_lead(const MemberStatus& own, const Address& leader,
                         const std::vector<Address>& allies, std::string_view why) {
  spdlog::warn("taking the lead from the voter at {}, {}", leader.text(), why);
  try {
    MemberClient(context_.gateway, leader).hand_over(own.id);
  } catch (const Unavailable& error) {
    const std::optional<MemberStatus> now = observe(context_.node).probe.status;
    if (now && now->term != own.term) return;  // Another follower has been quicker.
    spdlog::warn("calling an election, since the leader does not hand over: {}", error.what());
    // One that is behind would lose, and the leader, whose log is the longest, might win again.
    std::pair candidate(context_.node, now.value_or(own));
    for (const Address& ally : allies) {
      const std::optional<MemberStatus> its = observe(ally).probe.status;
      if (its && its->term == own.term && its->applied > candidate.second.applied) {
        candidate = {ally, *its};
      }
    }
    MemberClient(context_.gateway, candidate.first).campaign(candidate.second);
  }
}

Observation Watchdog::observe(const Address& node, Bytes padding) {
  const auto began = Clock::now();
  return {.probe = MemberClient(context_.gateway, node).probe(padding),
          .took = Clock::now() - began};
}

Seconds Watchdog::time_a_read() {
  const auto began = Clock::now();
  try {
    MemberClient(context_.gateway, context_.node)
        .read_page({.prefix = kVoterPrefix, .limit = 1}, kProbeTimeout);
  } catch (const Unavailable& error) {
    spdlog::debug("timing a read: {}", error.what());
  }
  return Clock::now() - began;
}

std::vector<Observation> Watchdog::probe_other_voters(const Observation& own,
                                                      const Members& members,
                                                      std::stop_token stop) {
  std::vector<Observation> observations;
  for (const Member& member : members) {
    if (member.node == context_.node || stop.stop_requested()) continue;
    const bool should_lead = own.probe.status && member.id == own.probe.status->leader;
    Observation other = observe(member.node, should_lead ? kFitnessPadding : 0);
    other.should_lead = should_lead;
    const Probe& probe = other.probe;
    other.lost_echo = should_lead && probe.status &&
                      MemberClient(to_peer_ports_, member.node).peer_port_loses(kFitnessPadding);
    // The roster may be older than a promotion.
    if (probe.status ? probe.status->learner : member.learner) continue;
    observations.push_back(other);
    // The metrics are bulky, so the others' are read only when they could matter.
    if (probe.status && own.sync >= kSlowSync) observations.back().sync = recent_sync(member.node);
  }
  return observations;
}

// The mean since the last call for that node.
std::optional<Seconds> Watchdog::recent_sync(const Address& node) {
  const auto now = MemberClient(context_.gateway, node).log_syncs();
  if (!now) return std::nullopt;
  const LogSyncs before = std::exchange(syncs_[node], *now);
  if (now->count <= before.count || now->time < before.time) return std::nullopt;
  return (now->time - before.time) / (now->count - before.count);
}

// A disk that the voters share may hang them all, and then none should be stopped. By the time we
// ask, they have all lost their leases, and with them their marks as voters.
bool Watchdog::ails_alone() {
  if (Clock::now() - fit_at_ < kAilingVoterTime || !registration_.ails()) return false;
  std::size_t marks = 0;
  context_.witnessed.scan(kVoterPrefix, [&](Entry) { ++marks; });
  return marks >= quorum_of(context_.full_set());
}

bool Watchdog::all_voters_answer(const Members& members, std::stop_token stop) {
  std::vector<Address> nodes;
  for (const Member& voter : voters_among(members)) nodes.push_back(voter.node);
  return std::ranges::all_of(call_all(context_.peers, nodes, AskReport{}, {kProbeTimeout, stop}),
                             [](const auto& answer) { return answer.reply.has_value(); });
}

}  // namespace harrow
