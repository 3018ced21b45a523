#include "ledger/voters/recovery.h"

#include <ranges>

#include "ledger/tunables.h"
#include "ledger/voters/restart.h"

namespace harrow {
namespace {

VoterReports survey_without_quorum(HttpClient& client, const std::vector<std::string>& addresses) {
  std::set<Address> nodes;
  for (const std::string& address : addresses) nodes.insert(Address::parse(address));
  VoterReports reports = survey(client, nodes);
  if (has_quorum(reports)) throw Refused("the ledger has a quorum, so there is nothing to recover");
  return reports;
}

// A learner's log would do as well, but etcd cannot start one alone.
Address choose_survivor(const VoterReports& reports) {
  const auto rank = [](const VoterReport& report) {
    return std::pair(report.era, report.log->end);
  };
  const Address* best = nullptr;
  for (const auto& [node, report] : reports) {
    if (!report.log || report.damaged) continue;
    if (!find_member(voters_among(report.log->latest), report.log->owner)) continue;
    if (!best || rank(report) > rank(reports.at(*best))) best = &node;
  }
  if (!best) {
    throw Refused("none of the {} nodes that answered has a usable copy of the ledger",
                  reports.size());
  }
  return *best;
}

std::string describe(const Address& node, const VoterReports& reports) {
  if (!reports.contains(node)) return "does not answer";
  const VoterReport& report = reports.at(node);
  if (report.damaged) return "has a damaged disk";
  if (!report.log) return "has no log";
  return fmt::format("has a log to entry {} (term {}, era {})", report.log->end.index,
                     report.log->end.term, report.era);
}

}  // namespace

RecoveryPlan plan_recovery(const std::vector<std::string>& addresses,
                           const HttpClientOptions& access) {
  HttpClient client(access);
  const VoterReports reports = survey_without_quorum(client, addresses);
  const Address survivor = choose_survivor(reports);
  RecoveryPlan plan{.survivor = survivor.text()};
  for (const Address& node : members_mentioned(reports)) {
    plan.findings += fmt::format("{} {}\n", node.text(), describe(node, reports));
  }
  plan.risk = fmt::format(
      "The ledger will go on from the log at {}, which ends at entry {}. Whatever only the other "
      "voters knew is lost for good: accepted jobs may vanish, progress may go back, and epochs "
      "may be given out twice, so restart every node that is computing first. If the voters that "
      "do not answer are only cut off, there will be two clusters: make sure that they are off.",
      plan.survivor, reports.at(survivor).log->end.index);
  return plan;
}

void force_recovery(const RecoveryPlan& plan, const HttpClientOptions& access) {
  HttpClient client(access);
  const VoterReports reports = survey_without_quorum(client, {plan.survivor});
  const auto answering = std::views::keys(reports);
  const Ballot ballot{random_word()};
  const VoterReports frozen = freeze_all(client, {answering.begin(), answering.end()}, ballot);
  const Address survivor = choose_survivor(frozen);
  if (survivor.text() != plan.survivor) {
    throw Refused("the newest log is now at {}, not at {}; look again", survivor.text(),
                  plan.survivor);
  }
  const StartMember order{ballot, EtcdLaunch::Mode::kAlone, newest_era(frozen) + 1};
  call(client, survivor, order, {kOrderTimeout});
}

}  // namespace harrow
