#include "ledger/voters/restart.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/rest.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

// Throws unless every node answers.
template <typename Request>
std::map<Address, typename Request::Reply> order_all(HttpClient& client,
                                                     const std::set<Address>& nodes,
                                                     const Request& request, std::stop_token stop) {
  const std::vector<Address> list(nodes.begin(), nodes.end());
  const auto answers = call_all(client, list, request, {kOrderTimeout, stop});
  std::map<Address, typename Request::Reply> replies;
  for (std::size_t i = 0; i < list.size(); ++i) {
    if (!answers[i].reply) {
      throw Unavailable("the ledger cannot start at {}: {}", list[i].text(), answers[i].error);
    }
    replies[list[i]] = *answers[i].reply;
  }
  return replies;
}

// A new etcd asks its peers, in the order of their URLs, whether it has run before, and answers
// nobody meanwhile. Started together, each would wait a second for each of the others.
void found(HttpClient& client, std::set<Address> founders, Ballot ballot, std::stop_token stop) {
  StartMember order{ballot, EtcdLaunch::Mode::kFound};
  for (const Address& node : founders) {
    order.members.push_back({.node = node, .tag = random_word()});
  }
  const Address first = std::ranges::min(order.members, {}, tagged_peer_url).node;
  order_all(client, {first}, order, stop);
  rest(kFounderHeadStart, stop);
  founders.erase(first);
  order_all(client, founders, order, stop);
}

// Takes the next step that must come before the start, and returns whether there was one. A copy is
// tried only once.
bool prepare(HttpClient& client, const Restart& restart, Ballot ballot, VoterReports& reports,
             std::set<Address>& copied, std::stop_token stop) {
  const CallOptions options{kDiskOrderTimeout, stop};
  if (restart.closing) {
    spdlog::warn("too few voters have a usable disk; settling the members in the log at {}",
                 restart.source.text());
    reports[restart.source] =
        call(client, restart.source, CloseLog{ballot, *restart.closing}, options);
    return true;
  }
  if (const auto& voter = restart.renewing) {
    spdlog::warn("too few voters have a usable disk; the one at {} begins an empty log",
                 voter->node.text());
    const RenewLog order{ballot, restart.era, voter->id, reports.at(restart.source).log->cluster};
    reports[voter->node] = call(client, voter->node, order, options);
    if (reports[voter->node].damaged) {
      throw Unavailable("the disk at {} does not keep a new log", voter->node.text());
    }
    return true;
  }
  for (const Address& node : restart.copying) {
    if (!copied.insert(node).second) continue;
    copy_log(client, restart.source, node, ballot, reports, stop);
    return true;
  }
  return false;
}

}  // namespace

VoterReports survey(HttpClient& client, std::set<Address> nodes, std::stop_token stop) {
  VoterReports reports;
  std::set<Address> asked;
  std::optional<Address> incompatible;
  while (!nodes.empty()) {
    const std::vector<Address> list(nodes.begin(), nodes.end());
    const auto answers = call_all(client, list, AskReport{}, {kProbeTimeout, stop});
    for (std::size_t i = 0; i < list.size(); ++i) {
      if (answers[i].reply) reports[list[i]] = *answers[i].reply;
      if (is_format_complaint(answers[i].error)) incompatible = list[i];
    }
    asked.merge(nodes);
    nodes = members_mentioned(reports);
    if (const auto roster = newest_roster(reports); roster && !has_quorum(reports)) {
      nodes.insert(roster->contacts.begin(), roster->contacts.end());
      if (std::ranges::any_of(std::views::values(reports), &VoterReport::copied)) {
        nodes.insert(roster->others.begin(), roster->others.end());
      }
    }
    std::erase_if(nodes, [&](const Address& node) { return asked.contains(node); });
  }
  // It is up, and may be serving the true ledger, so it must not be taken for a lost node.
  if (incompatible && !has_quorum(reports)) {
    throw Unavailable(
        "incompatible versions: the node at {} runs a release that cannot work with this one; "
        "restart all nodes with the newer",
        incompatible->text());
  }
  return reports;
}

VoterReports freeze_all(HttpClient& client, const std::set<Address>& nodes, Ballot ballot,
                        std::stop_token stop) {
  const VoterReports frozen = order_all(client, nodes, Freeze{ballot}, stop);
  // Each held the ballot before this second round began, and still holds it after.
  for (const auto& [node, report] : order_all(client, nodes, AskReport{}, stop)) {
    if (report.ballot != ballot) {
      throw Unavailable("the ledger's restart was interrupted at {}", node.text());
    }
  }
  return frozen;
}

void copy_log(HttpClient& client, const Address& source, const Address& target, Ballot ballot,
              VoterReports& reports, std::stop_token stop) {
  const CallOptions options{kDiskOrderTimeout, stop};
  const LogIndex end = reports.at(source).log->end.index;
  // Committed entries are the same in every log.
  ReadLog next{ballot, reports.at(target).log->committed};
  try {
    while (next.after < end) {
      const LogPiece piece = call(client, source, next, options);
      reports[target] = call(client, target, ExtendLog{ballot, piece}, options);
      next.offset = piece.last ? 0 : piece.offset + piece.bytes.size();
      if (piece.last) next.after = piece.through;
    }
  } catch (const Error& error) {
    spdlog::warn("the log at {} was not brought up to date: {}", target.text(), error.what());
  }
}

void carry_out(HttpClient& client, const Restart& restart, VoterReports reports,
               const std::vector<Address>& founders, std::stop_token stop) {
  const Ballot ballot{random_word()};
  for (const auto& [node, report] : freeze_all(client, restart.stopping, ballot, stop)) {
    reports[node] = report;
  }
  const auto decide_again = [&] {
    const Restart checked = decide_restart(reports, founders);
    if (checked.kind == Restart::Kind::kWait ||
        !std::ranges::includes(restart.stopping, checked.stopping)) {
      throw Unavailable("{}", checked.reason);
    }
    return checked;
  };
  Restart checked = decide_again();
  for (std::set<Address> copied; prepare(client, checked, ballot, reports, copied, stop);) {
    checked = decide_again();
  }
  if (checked.starting.empty()) {
    throw Unavailable(
        "the ledger's newest log, at {}, could not be copied to enough voters; their nodes' logs "
        "say "
        "why, and an operator can run `harrow recover`, which says what that risks",
        checked.source.text());
  }
  spdlog::info("{}: starting {} of {} voters", checked.reason, checked.starting.size(),
               checked.stopping.size());
  if (checked.kind == Restart::Kind::kFound) return found(client, checked.starting, ballot, stop);
  const StartMember order{.ballot = ballot,
                          .mode = EtcdLaunch::Mode::kResume,
                          .era = checked.era,
                          .marks = checked.marks,
                          .whole_copy = checked.whole_copy};
  order_all(client, checked.starting, order, stop);
}

}  // namespace harrow
