#include "ledger/voters/restart_rules.h"

#include <algorithm>
#include <ranges>

namespace harrow {
namespace {

using State = VoterReport::State;
using Addresses = std::set<Address>;

constexpr char kWayOut[] = "an operator can run `harrow recover`, which says what that risks";

template <typename... Args>
Restart wait_because(fmt::format_string<Args...> format, Args&&... args) {
  return {.reason = fmt::format(format, std::forward<Args>(args)...)};
}

Addresses nodes_of(const Members& members) {
  Addresses nodes;
  for (const Member& member : members) nodes.insert(member.node);
  return nodes;
}

// As a list for a sentence; empty if all have answered.
std::string unheard(const Addresses& nodes, const VoterReports& reports) {
  std::vector<std::string> names;
  for (const Address& node : nodes) {
    if (!reports.contains(node)) names.push_back(node.text());
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

bool can_elect(const Addresses& voters, const VoterReports& reports) {
  const std::size_t electing = std::ranges::count_if(voters, [&](const Address& node) {
    return reports.contains(node) && reports.at(node).state == State::kElecting;
  });
  return electing >= quorum_of(voters.size());
}

// The first leader's term is 2, so a log that ends before it has never taken a write.
bool remembers_nothing(const VoterReport& report) {
  return !report.roster && !report.damaged && (!report.log || report.log->end.term < 2);
}

Restart decide_founding(const VoterReports& reports, const Addresses& founders) {
  if (can_elect(founders, reports)) return wait_because("the ledger is being founded");
  if (const std::string missing = unheard(founders, reports); !missing.empty()) {
    return wait_because("the ledger cannot start until all its voters answer; missing: {}",
                        missing);
  }
  if (!std::ranges::all_of(founders, [&](auto& node) { return reports.at(node).may_found; })) {
    return wait_because(
        "the disks of all {} first voters are empty; start them without --rejoin to found a new "
        "cluster, or restore their disks",
        founders.size());
  }
  return {.kind = Restart::Kind::kFound,
          .reason = "the ledger is being founded",
          .convener = *founders.begin(),
          .stopping = founders,
          .starting = founders};
}

// The logs of the newest era, and what all reports together prove.
struct Evidence {
  Era era = 0;
  std::map<Address, const LogSummary*> logs;
  const LogSummary* newest = nullptr;
  LogIndex committed = 0;
};

Evidence weigh(const VoterReports& reports) {
  Evidence evidence{.era = newest_era(reports)};
  for (const auto& [node, report] : reports) {
    if (report.roster && report.roster->era == evidence.era) {
      evidence.committed = std::max(evidence.committed, report.roster->index);
    }
    if (!report.log || report.era != evidence.era) continue;
    const LogSummary* log = evidence.logs[node] = &*report.log;
    evidence.committed = std::max(evidence.committed, log->committed);
    const auto rank = [](const LogSummary* each) { return std::pair(each->end, each->committed); };
    if (!evidence.newest || rank(log) > rank(evidence.newest)) evidence.newest = log;
  }
  return evidence;
}

// A change of members that is not known to have committed may have, or not: both sets must be
// heard.
Addresses voters_to_hear(const Evidence& evidence) {
  Addresses voters = nodes_of(voters_among(evidence.newest->latest));
  if (evidence.newest->last_change > evidence.committed) {
    voters.merge(nodes_of(voters_among(evidence.newest->settled)));
  }
  return voters;
}

// The members that could be started: the newest, and then the others by preference. Each votes
// whichever way a pending change goes, and none believes in a quorum so small that it could do
// without the newest.
std::vector<Address> fit_to_resume(const VoterReports& reports, const Evidence& evidence,
                                   std::size_t quorum) {
  const Members settled = voters_among(evidence.newest->settled);
  std::vector<Address> fit;
  for (const Member& voter : voters_among(evidence.newest->latest)) {
    if (!find_member(settled, voter.id) || !evidence.logs.contains(voter.node)) continue;
    const LogSummary& log = *evidence.logs.at(voter.node);
    const std::size_t believed =
        std::min(voters_among(log.settled).size(), voters_among(log.latest).size());
    if (log.owner == voter.id && !reports.at(voter.node).damaged && quorum_of(believed) >= quorum) {
      fit.push_back(voter.node);
    }
  }
  const auto well = [&](const Address& node) { return !reports.at(node).hung; };
  std::ranges::stable_sort(fit, std::greater(), [&](auto& node) {
    return std::pair(evidence.logs.at(node)->end, well(node));
  });
  if (!fit.empty()) std::stable_partition(fit.begin() + 1, fit.end(), well);
  return fit;
}

Restart choose_members(const VoterReports& reports, const Evidence& evidence,
                       const Addresses& voters) {
  const std::size_t quorum = quorum_of(voters.size());
  const std::vector<Address> fit = fit_to_resume(reports, evidence, quorum);
  if (fit.size() < quorum) {
    return wait_because(
        "only {} of the ledger's {} voters have a usable disk, and {} are needed; {}", fit.size(),
        voters.size(), quorum, kWayOut);
  }
  const LogPosition best = evidence.logs.at(fit[0])->end;
  const bool outdone = std::ranges::any_of(voters, [&](const Address& node) {
    return evidence.logs.contains(node) && !reports.at(node).damaged &&
           evidence.logs.at(node)->end > best;
  });
  if (outdone || best.index < evidence.committed) {
    return wait_because(
        "the ledger's newest usable log, at {}, ends at entry {}, but later entries were written; "
        "{}",
        fit[0].text(), best.index, kWayOut);
  }
  return {.kind = Restart::Kind::kResume,
          .reason = "the ledger is restarting from its voters' disks",
          .era = evidence.era,
          .convener = *std::ranges::min_element(fit),
          .stopping = voters,
          .starting = Addresses(fit.begin(), fit.begin() + quorum)};
}

}  // namespace

Restart decide_restart(const VoterReports& reports, const std::vector<Address>& founders) {
  if (has_quorum(reports)) return wait_because("the ledger has a leader, but is out of reach");
  if (std::ranges::all_of(std::views::values(reports), remembers_nothing)) {
    return decide_founding(reports, {founders.begin(), founders.end()});
  }
  const Evidence evidence = weigh(reports);
  const Addresses voters = evidence.newest ? voters_to_hear(evidence) : Addresses{};
  if (voters.empty()) {
    return wait_because("no node that answers has a copy of the ledger; start its voters again");
  }
  if (can_elect(voters, reports)) return wait_because("the ledger's voters are electing a leader");
  if (const std::string missing = unheard(voters, reports); !missing.empty()) {
    return wait_because(
        "the ledger has lost its quorum and waits for all {} voters, as any may hold the newest "
        "writes; missing: {}; if they are gone for good, {}",
        voters.size(), missing, kWayOut);
  }
  return choose_members(reports, evidence, voters);
}

Addresses members_mentioned(const VoterReports& reports) {
  Addresses nodes;
  for (const auto& [node, report] : reports) {
    if (report.roster) nodes.merge(nodes_of(report.roster->members));
    if (report.log) nodes.merge(nodes_of(report.log->settled));
    if (report.log) nodes.merge(nodes_of(report.log->latest));
  }
  return nodes;
}

Era newest_era(const VoterReports& reports) {
  Era era = 0;
  for (const auto& [node, report] : reports) {
    era = std::max({era, report.era, report.roster ? report.roster->era : 0});
  }
  return era;
}

bool has_quorum(const VoterReports& reports) {
  const Era era = newest_era(reports);
  return std::ranges::any_of(std::views::values(reports), [&](const VoterReport& report) {
    return report.state == State::kServing && report.era == era;
  });
}

}  // namespace harrow
