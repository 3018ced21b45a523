#include "schedule/allocator/health.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <utility>

#include "ledger/jobs/keys.h"
#include "schedule/allocator/capacity.h"
#include "schedule/sort_by_key.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// A job with more suspects than can be faulty has a trouble of its own, so only its latest count.
std::vector<NodeRef> accused_by(const Demand& demand) {
  const std::vector<NodeRef>& all = demand.suspects.empty() ? demand.excluded : demand.suspects;
  return {all.end() - std::min(all.size(), kFaultyNodes), all.end()};
}

// The job that the node is at work for, unless a failure holds that up.
std::optional<JobId> employer_of(const NodeRef& node, const Queue& queue, const Loans& loans) {
  const auto found = std::ranges::find_if(loans, [&](const auto& one) {
    const auto& [job, loan] = one;
    if (std::ranges::count(loan.nodes, node, &Borrowed::node) == 0) return false;
    const auto entry = queue.find(job);
    return entry != queue.end() && !entry->second.demand.held_up_since &&
           std::ranges::binary_search(entry->second.demand.in_use, node.id);
  });
  return found == loans.end() ? std::nullopt : std::optional(found->first);
}

// The first of `accused` that may be at fault themselves, if each fault has up to so many `ends`.
std::vector<NodeRef> plausible(std::vector<NodeRef> accused, const Nodes& nodes, std::size_t ends) {
  if (accused.size() <= ends * kFaultyNodes) return accused;
  const std::size_t most = ends * most_quarantined(nodes.size());
  std::map<std::string_view, std::size_t> on_host, accused_on_host;
  const auto host_of = [&](const NodeRef& node) -> auto& {
    return nodes.at(node.id).profile.host;
  };
  for (const auto& [id, node] : nodes) ++on_host[node.profile.host];
  for (const NodeRef& node : accused) ++accused_on_host[host_of(node)];
  std::erase_if(accused, [&](const NodeRef& node) {
    const std::size_t count = accused_on_host[host_of(node)];
    return count > ends * kFaultyNodes && (count < on_host[host_of(node)] || count > most);
  });
  accused.resize(std::min(accused.size(), most));
  return accused;
}

}  // namespace

std::size_t most_quarantined(std::size_t nodes) {
  return std::max(kFaultyNodes, nodes / kNodesPerQuarantined);
}

// Returns the nodes that unfinished jobs accuse.
std::set<NodeRef> HealthJudge::hear(const Queue& queue, const Loans& loans, Seconds now) {
  std::set<NodeRef> accused;
  const auto accuse = [&](const NodeRef& node, const JobId& job) -> Record& {
    Record& record = records_[node];
    if (record.accusers.insert(job).second) record.accused_at = now;
    return record;
  };
  std::erase_if(refuted_, [&](const auto& one) {
    const auto job = queue.find(one.first);
    return job == queue.end() || std::ranges::count(job->second.demand.suspects, one.second) == 0 ||
           std::ranges::count(job->second.demand.excluded, one.second) > 0;
  });
  for (const auto& [job, entry] : queue) {
    for (const NodeRef& node : accused_by(entry.demand)) {
      if (refuted_.contains({job, node})) continue;
      accuse(node, job);
      accused.insert(node);
    }
  }
  for (const auto& [job, loan] : loans) {
    for (const auto& [node, successor] : loan.deposed) {
      if (successor == loan.number) accuse(node, job).convicted = true;
    }
  }
  return accused;
}

// Forgets what was held against the nodes with which a job has advanced or ended well.
void HealthJudge::acquit(const Queue& queue, const Loans& loans, const GivenUp& given_up) {
  std::erase_if(records_, [&](const auto& one) {
    const auto& [node, record] = one;
    bool is_sound = record.employer && !queue.contains(*record.employer) &&
                    !(given_up && given_up(*record.employer));
    if (const std::optional<JobId> job = employer_of(node, queue, loans)) {
      const Demand& demand = queue.at(*job).demand;
      const Loan& loan = loans.at(*job);
      is_sound |= loan.on_trial
                      ? demand.saved_in_stint == loan.running_since
                      : job == record.employer && demand.remaining_work < record.employers_work;
    }
    if (!is_sound) return false;
    for (const JobId& accuser : record.accusers) refuted_.emplace(accuser, node);
    return true;
  });
  for (auto& [node, record] : records_) {
    record.employer = employer_of(node, queue, loans);
    if (record.employer) record.employers_work = queue.at(*record.employer).demand.remaining_work;
  }
}

Verdicts HealthJudge::judge(const Queue& queue, const Loans& loans, const Nodes& nodes, Seconds now,
                            const GivenUp& given_up) {
  acquit(queue, loans, given_up);
  const std::set<NodeRef> accused = hear(queue, loans, now);
  const auto is_at_work = [&](const NodeRef& node) {
    const std::optional<JobId> job = employer_of(node, queue, loans);
    return job && !loans.at(*job).on_trial;
  };
  const bool takes_over = !std::exchange(has_judged_, true);
  std::vector<NodeRef> unreachable;
  for (const auto& [id, node] : nodes) {
    if (node.profile.misses_echoes) unreachable.push_back(ref_of(node));
    if (takes_over && node.profile.standing == Standing::kQuarantined) {
      records_[ref_of(node)] = {.convicted = true, .accused_at = now};
    }
  }
  // A job that waits tries a suspect at no cost to others. If it took one for sound, it would
  // preempt them.
  const bool one_waits = std::ranges::any_of(std::views::values(loans), [](const Loan& loan) {
    return (loan.nodes.empty() && !loan.paused) || loan.on_trial;
  });
  std::erase_if(records_, [&](const auto& one) {
    const bool lapsed =
        now - one.second.accused_at > kFailureMemory && (!one_waits || is_at_work(one.first));
    return !find_live(nodes, one.first) || (lapsed && !accused.contains(one.first));
  });

  std::vector<NodeRef> suspects;
  const auto is_confirmed = [&](const NodeRef& node) {
    return records_.at(node).convicted || records_.at(node).accusers.size() >= kAttempts;
  };
  for (const auto& [node, record] : records_) {
    const bool counts = is_confirmed(node) || accused.contains(node) || one_waits;
    if (counts && !is_at_work(node)) suspects.push_back(node);
  }
  sort_by_key(suspects, std::greater(), is_confirmed);

  Verdicts verdicts;
  // Either end of a bad link may be accused.
  for (const NodeRef& node : plausible(suspects, nodes, 2)) verdicts[node] = Standing::kSuspect;
  // A test is better evidence than an accusation, so it has the first claim to the quarantine.
  unreachable = plausible(std::move(unreachable), nodes, 1);
  std::size_t places = most_quarantined(nodes.size()) - unreachable.size();
  for (const NodeRef& node : unreachable) verdicts[node] = Standing::kUnreachable;
  std::erase_if(suspects, std::not_fn(is_confirmed));
  for (const NodeRef& node : plausible(suspects, nodes, 1)) {
    if (places == 0 || std::ranges::count(unreachable, node) > 0) continue;
    verdicts[node] = Standing::kQuarantined;
    --places;
  }
  return verdicts;
}

bool was_given_up(Ledger& ledger, const JobId& job) {
  const std::optional<JobEnd> end = decode_entry<JobEnd>(ledger.get(job_keys::end(job)));
  return end && end->state != JobState::kDone;
}

void publish(const Verdicts& verdicts, const Nodes& nodes, Ledger& ledger) {
  for (const auto& [id, node] : nodes) {
    const auto verdict = verdicts.find(ref_of(node));
    const bool is_stored = verdict != verdicts.end() && verdict->second > Standing::kSuspect;
    const Standing standing = is_stored ? verdict->second : Standing::kSound;
    if (standing == node.profile.standing) continue;
    set_standing(ledger, node, standing);
    spdlog::warn("node {} {}", id,
                 standing == Standing::kSound ? "is no longer quarantined"
                 : standing == Standing::kQuarantined
                     ? "is quarantined, since it fails jobs"
                     : "is quarantined: it passes no large messages, so its copies are made anew");
  }
}

}  // namespace harrow::schedule
