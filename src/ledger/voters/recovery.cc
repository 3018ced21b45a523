#include "ledger/voters/recovery.h"

#include <ranges>
#include <variant>

#include "base/rest.h"
#include "ledger/tunables.h"
#include "ledger/voters/restart.h"

namespace harrow {
namespace {

// Before any member was started.
class Interrupted : public Unavailable {
 public:
  explicit Interrupted(std::string_view why)
      : Unavailable("the recovery was interrupted: {}", why) {}
};

// A member says that it serves for a while after its quorum has gone.
bool may_have_just_lost_quorum(const VoterReports& reports) {
  const std::optional<Roster> roster = newest_roster(reports);
  if (!has_quorum(reports) || !roster || roster->era != newest_era(reports)) return false;
  const Members voters = voters_among(roster->members);
  const std::size_t running = std::ranges::count_if(voters, [&](const Member& voter) {
    return reports.contains(voter.node) &&
           reports.at(voter.node).state != VoterReport::State::kStopped;
  });
  return 2 * running <= voters.size();
}

// Any node may hold the last copy of a change, so the contacts of older rosters are asked too.
VoterReports survey_widely(HttpClient& client, std::set<Address> nodes) {
  while (true) {
    VoterReports reports = survey(client, nodes);
    bool has_grown = false;
    for (const VoterReport& report : std::views::values(reports)) {
      if (!report.roster) continue;
      for (const auto* known : {&report.roster->contacts, &report.roster->others}) {
        for (const Address& node : *known) {
          has_grown |= nodes.insert(node).second && !reports.contains(node);
        }
      }
    }
    if (!has_grown || has_quorum(reports)) return reports;
  }
}

VoterReports survey_without_quorum(HttpClient& client, const std::vector<std::string>& addresses) {
  std::set<Address> nodes;
  for (const std::string& address : addresses) nodes.insert(Address::parse(address));
  VoterReports reports = survey_widely(client, nodes);
  if (may_have_just_lost_quorum(reports)) {
    rest(kProofLifetime, {});
    reports = survey_widely(client, nodes);
  }
  if (has_quorum(reports)) throw Refused("the ledger has a quorum, so there is nothing to recover");
  return reports;
}

std::string describe(const Address& node, const VoterReports& reports) {
  if (!reports.contains(node)) return "does not answer";
  const VoterReport& report = reports.at(node);
  if (!report.log) return report.damaged ? "has a damaged disk" : "has no log";
  return fmt::format(
      "has a log to entry {} (term {}, era {}){}{}{}", report.log->end.index, report.log->end.term,
      report.era, has_moved(node, *report.log) ? ", written at another address" : "",
      report.copied ? ", in a copied folder" : "",
      report.failed_recovery ? ", and a damaged database, which is the last choice" : "");
}

// The roster that the membership manager has written in `era`, or nothing if the member has ended.
std::optional<Roster> wait_until_it_serves(HttpClient& client, const Address& node, Era era) {
  const auto deadline = Clock::now() + kRecoveryTimeout;
  for (; Clock::now() < deadline; rest(kRetryInterval, {})) {
    const VoterReport report = call(client, node, AskReport{}, {kDiskOrderTimeout});
    if (std::max(report.era, report.claimed_era) > era) {
      throw Unavailable("another recovery has taken over at {}; wait for that one", node.text());
    }
    if (report.state == VoterReport::State::kStopped) return std::nullopt;
    const bool written = report.roster && report.roster->era == era && report.roster->index > 0;
    if (written && report.state == VoterReport::State::kServing) return report.roster;
  }
  throw Unavailable(
      "the ledger has started at {}, but does not serve after {} s; see that node's log",
      node.text(), kRecoveryTimeout.count());
}

// The ledger goes on by itself if the operator does not wait.
void wait_until_restored(HttpClient& client, const std::vector<Address>& nodes, Era era) {
  for (auto answered_at = Clock::now(); Clock::now() - answered_at < kRecoveryTimeout;
       rest(kRetryInterval, {})) {
    for (const auto& answer : call_all(client, nodes, AskRestored{era}, {kOrderTimeout})) {
      if (answer.reply == true) return;
      if (answer.reply) answered_at = Clock::now();
    }
  }
  throw Unavailable("the ledger was recovered, but stopped while its jobs were being restored");
}

// Where no log is left. Nodes that remember the ledger come first, and among them sound ones.
std::vector<Address> possible_founders(const VoterReports& reports) {
  const auto answering = std::views::keys(reports);
  std::vector<Address> nodes(answering.begin(), answering.end());
  std::ranges::stable_sort(nodes, {}, [&](const Address& node) {
    const VoterReport& report = reports.at(node);
    return std::pair(!report.roster, report.damaged || report.failed_recovery);
  });
  return nodes;
}

// Best first. A log that has turned up since the plan was made is not passed over.
std::vector<Address> choices_for(const RecoveryPlan& plan, const VoterReports& reports) {
  const std::vector<Address> with_logs = survivors(reports);
  return plan.anew && with_logs.empty() ? possible_founders(reports) : with_logs;
}

// Why the ledger does not serve, if it does not.
using Attempt = std::variant<Recovered, std::string>;

Attempt recover_among(HttpClient& client, const VoterReports& reports, const Address& survivor,
                      const RecoveryPlan& plan) {
  if (!reports.contains(survivor)) return "no longer answers";
  const auto answering = std::views::keys(reports);
  const std::vector<Address> nodes(answering.begin(), answering.end());
  const Ballot ballot{random_word()};
  VoterReports frozen;
  try {
    frozen = freeze_all(client, {nodes.begin(), nodes.end()}, ballot);
  } catch (const Unavailable& error) {
    throw Interrupted(error.what());
  }
  if (std::ranges::count(choices_for(plan, frozen), survivor) == 0) return "no longer has its log";
  const bool anew = survivors(frozen).empty();
  if (!anew) {
    if (const auto source = source_for(survivor, frozen)) {
      copy_log(client, *source, survivor, ballot, frozen);
    }
    const VoterReport& own = frozen.at(survivor);
    if (!own.log || std::pair(own.era, own.log->end) < std::pair(plan.era, plan.end)) {
      return "has an older log";
    }
  }
  const Era era = next_era(frozen, std::chrono::system_clock::now());
  for (const auto& answer : call_all(client, nodes, ClaimEra{ballot, era}, {kDiskOrderTimeout})) {
    if (!answer.reply) throw Interrupted(answer.error);
  }
  StartMember order{ballot, EtcdLaunch::Mode::kAlone, era};
  if (anew) order.anew_for = plan.cluster.value;
  order.has_all_changes = !anew && has_all_changes(survivor, frozen);
  try {
    call(client, survivor, order, {kRecoveryTimeout});
  } catch (const Error& error) {
    return fmt::format("did not start ({})", error.what());
  }
  const auto roster = wait_until_it_serves(client, survivor, order.era);
  if (!roster) return "has a database that is damaged, or that etcd could not start on";
  // They may know neither the survivor, nor any node that does.
  call_all(client, nodes, TellRoster{*roster}, {kOrderTimeout});
  wait_until_restored(client, nodes, era);
  return Recovered{survivor.text(), order.has_all_changes};
}

// A node that falls silent meanwhile is left out, as it would have been a moment earlier.
Attempt recover_at(HttpClient& client, const Address& survivor, const RecoveryPlan& plan) {
  VoterReports reports = survey_without_quorum(client, plan.nodes);
  while (true) {
    try {
      return recover_among(client, reports, survivor, plan);
    } catch (const Interrupted&) {
      const std::size_t before = reports.size();
      reports = survey_without_quorum(client, plan.nodes);
      if (reports.size() >= before) throw;
    }
  }
}

// Throws Refused if there are several. Zero if there is none.
ClusterId only_cluster(const std::map<Address, ClusterId>& named) {
  if (named.empty()) return {};
  const auto& [first, cluster] = *named.begin();
  for (const auto& [node, other] : named) {
    if (other == cluster) continue;
    throw Refused(
        "the nodes at {} and {} belong to different clusters; name only nodes of the one to be "
        "recovered, with --address",
        first.text(), node.text());
  }
  return cluster;
}

// Whether enough of these members' voters have a log here that is not ahead of `own`.
bool outvotes(const VoterReport& own, const Members& members, const VoterReports& reports) {
  constexpr std::size_t kEnoughLogs = 3;
  const Members voters = voters_among(members);
  const std::size_t read = std::ranges::count_if(voters, [&](const Member& voter) {
    return std::ranges::any_of(std::views::values(reports), [&](const VoterReport& report) {
      return report.log && !report.copied && report.era == own.era &&
             report.log->owner == voter.id && report.log->end <= own.log->end;
    });
  });
  return read >= std::min(kEnoughLogs, voters.size()) && 2 * read >= voters.size();
}

}  // namespace

// A log that is older than the roster has been put back from a copy. The roster in turn may be
// older than the log's last change of voters.
bool has_all_changes(const Address& survivor, const VoterReports& reports) {
  const VoterReport& own = reports.at(survivor);
  const std::optional<Roster> roster = newest_roster(reports);
  if (!own.log || own.copied || !roster || own.era != newest_era(reports) || roster->era != own.era)
    return false;
  return own.log->end.index >= roster->index && outvotes(own, roster->members, reports) &&
         outvotes(own, own.log->latest, reports);
}

// A host that the operator names may have gone on to another cluster with the same secret.
ClusterId cluster_to_recover(const std::vector<Address>& nodes, const HttpClientOptions& access,
                             const MeantCluster& meant) {
  if (meant.stamp != ClusterId{}) {
    check_stamp_with_founders(access, meant.founders, meant.contacts, meant.stamp, IfBothFit::kStop,
                              kProbeTimeout);
    return meant.stamp;
  }
  const auto replies = ask_for_clusters(access, nodes, kProbeTimeout);
  std::map<Address, ClusterId> named;
  if (replies.empty()) {
    // Nodes that have lost their stamps learn them only from a ledger that serves.
    HttpClient client(keeping_to({}, access));
    for (const auto& [node, report] : survey(client, {nodes.begin(), nodes.end()})) {
      if (report.log) named[node] = {report.log->cluster};
    }
    return only_cluster(named);
  }
  for (const auto& [node, reply] : replies) named[node] = reply.cluster;
  // The operator's own addresses overrule those of the file.
  const auto is_asked = [&](const Address& node) { return std::ranges::count(nodes, node) > 0; };
  if (meant.founders.empty() || !std::ranges::all_of(meant.founders, is_asked)) {
    return only_cluster(named);
  }
  const auto chosen =
      choose_cluster(replies, meant.founders, {meant.contacts.begin(), meant.contacts.end()});
  if (!chosen) {
    throw Refused(
        "the node at {} was given other `voters`, so it may belong to another cluster; start this "
        "one's nodes, or name one of them with --address",
        replies.begin()->first.text());
  }
  // Two clusters may have been given the same founders.
  auto others = replies;
  std::erase_if(others, [&](const auto& one) { return one.second.cluster == *chosen; });
  return choose_cluster(others, meant.founders, {}) ? only_cluster(named) : *chosen;
}

RecoveryPlan plan_recovery(const std::vector<std::string>& addresses,
                           const HttpClientOptions& access, const MeantCluster& meant) {
  std::vector<Address> nodes;
  for (const std::string& address : addresses) nodes.push_back(Address::parse(address));
  const ClusterId cluster = cluster_to_recover(nodes, access, meant);
  HttpClient client(keeping_to(cluster, access));
  const VoterReports reports = survey_without_quorum(client, addresses);
  const std::vector<Address> choices = survivors(reports);
  const std::vector<Address> founders = possible_founders(reports);
  if (choices.empty() && (founders.empty() || cluster == ClusterId{})) {
    throw Refused(
        "none of the {} nodes of this cluster that answered has a usable copy of the ledger, or "
        "remembers one; name a node that has kept its disk, with --address",
        reports.size());
  }
  // A node without a stamp answers anybody.
  for (const Address& node : choices) {
    if (reports.at(node).log->cluster == cluster.value) continue;
    throw Refused("the log at {} is of another cluster; stop that node first", node.text());
  }
  RecoveryPlan plan{.cluster = cluster, .anew = choices.empty()};
  plan.survivor = (plan.anew ? founders : choices).front().text();
  for (const auto& [node, report] : reports) plan.nodes.push_back(node.text());
  std::set<Address> concerned = members_mentioned(reports);
  concerned.insert(choices.begin(), choices.end());
  for (const Address& node : concerned) {
    plan.findings += fmt::format("{} {}\n", node.text(), describe(node, reports));
  }
  if (plan.anew) {
    plan.risk = fmt::format("No log is left, so an empty ledger will begin at {}.", plan.survivor);
  } else {
    plan.era = reports.at(choices[0]).era;
    plan.end = reports.at(choices[0]).log->end;
    plan.risk = fmt::format("The ledger will go on from the log at {}, which ends at entry {}.",
                            plan.survivor, plan.end.index);
    // The Slurm script looks for these words.
    if (has_all_changes(choices[0], reports)) plan.risk += " That log has every confirmed change.";
  }
  plan.risk +=
      " The jobs, results, tokens and quotas that it lacks are restored from the disks of the "
      "nodes that are on, so start all that you can. Whatever else only the other voters knew is "
      "lost for good: progress may go back, and epochs may be given out twice, so restart every "
      "node that is computing first. If the voters that do not answer are only cut off, there will "
      "be two clusters: make sure that they are off.";
  return plan;
}

Recovered force_recovery(const RecoveryPlan& plan, const HttpClientOptions& access) {
  HttpClient client(keeping_to(plan.cluster, access));
  std::string failures;
  for (const Address& survivor : choices_for(plan, survey_without_quorum(client, plan.nodes))) {
    const Attempt attempt = recover_at(client, survivor, plan);
    if (const auto* recovered = std::get_if<Recovered>(&attempt)) return *recovered;
    failures += fmt::format("{} {}; ", survivor.text(), std::get<std::string>(attempt));
  }
  throw Unavailable(
      "the ledger was not recovered, and no log was deleted: {}start more voters, or run `harrow "
      "recover` again to see the next best choice",
      failures.empty() ? "no node that still answers has a usable one; " : failures);
}

}  // namespace harrow
