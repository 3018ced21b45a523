#include "cli/doctor/peer_checks.h"

#include <nlohmann/json.hpp>
#include <set>

#include "cli/certificates.h"
#include "cli/doctor/protection_checks.h"
#include "cli/tunables.h"
#include "ledger/voters/calls.h"
#include "node/backup/backup.h"
#include "node/config.h"

namespace harrow::doctor {
namespace {

struct Listing {
  std::set<Address> nodes;  // But for those that were drained and have stopped.
  std::vector<Address> voters;
  Findings protection;
};

// Nothing if the ledger is not marked as salvaged. Several nodes are asked, since one of format 8
// does not see the mark.
std::optional<Finding> check_recovery(HttpClient& client, const std::vector<Address>& nodes) {
  bool is_unmarked = false;
  std::string failure;
  for (const auto& answer : call_all(client, nodes, backup::AskWhatIsUnrecovered{})) {
    if (!answer.reply) {
      failure = answer.error;
    } else if (answer.reply->empty()) {
      is_unmarked = true;
    } else {
      return Finding{"recovery", Health::kFault,
                     fmt::format("the ledger was salvaged: {}", *answer.reply),
                     "start the nodes that have been off since, check the latest jobs and "
                     "revocations, and then run `harrow recover --accept-the-loss`"};
    }
  }
  if (is_unmarked) return std::nullopt;
  return Finding{"recovery", Health::kWarning,
                 fmt::format("no node says whether the ledger was salvaged: {}", failure),
                 "run the doctor again"};
}

// Throws Unavailable with a node's own account of the trouble, if any gave one.
Listing list_nodes(HttpClient& client, const std::vector<Address>& known) {
  std::string trouble = "no node could be asked about it";
  const auto ask = [&](std::size_t i) {
    return HttpCall{.to = known[i], .target = "/v1/nodes", .timeout = kPeerProbeTimeout};
  };
  const auto results = client.send_all(known.size(), ask);
  for (std::size_t i = 0; i < known.size(); ++i) {
    const HttpResult& result = results[i];
    if (result.status == 503 && !is_cluster_complaint(result.error_message())) {
      trouble = result.error_message();
    }
    if (!result.ok()) continue;
    Listing listing;
    const auto reply = nlohmann::json::parse(result.body);
    for (const auto& node : reply.at("nodes")) {
      const Address address = Address::parse(node.at("address").get<std::string>());
      if (node.at("alive") == true || node.at("draining") == false) listing.nodes.insert(address);
      if (node.at("voter") == true) listing.voters.push_back(address);
    }
    listing.protection = check_protection(reply);
    std::vector<Address> answering;
    for (std::size_t j = i; j < known.size(); ++j) {
      if (results[j].ok()) answering.push_back(known[j]);
    }
    if (const auto lack = check_recovery(client, answering)) listing.protection.push_back(*lack);
    return listing;
  }
  throw Unavailable("{}", trouble);
}

std::string remedy_for(const HttpResult& result, const Address& node) {
  if (result.status == 401 || is_untrusted(result)) {
    return "give every host the same certificates and secret";
  }
  if (is_format_complaint(result.error_message())) return "install releases of one format";
  if (is_cluster_complaint(result.error_message())) {
    return "unless that host has been moved on purpose, correct `voters`, `contacts` or `data`";
  }
  return fmt::format(
      "start that node or see its log; open TCP port {} to it; if it is gone for "
      "good, `harrow drain` it",
      node.port);
}

Findings call_on(HttpClient& client, const std::vector<Address>& nodes) {
  const auto results = client.send_all(nodes.size(), [&](std::size_t i) {
    return make_call(nodes[i], AskRoster{}, kPeerProbeTimeout);
  });
  Findings findings;
  std::size_t answers = 0;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    answers += results[i].ok();
    if (results[i].ok() || findings.size() == kPeersNamed) continue;
    findings.push_back({"peers", Health::kFault,
                        fmt::format("{}: {}", nodes[i].text(), results[i].error_message()),
                        remedy_for(results[i], nodes[i])});
  }
  findings.push_back({"peers", answers == nodes.size() ? Health::kOk : Health::kFault,
                      fmt::format("{} of {} nodes answer", answers, nodes.size())});
  return findings;
}

bool accepts_connections(const Address& address) try {
  Socket socket =
      Socket::connect(address.ip.find(':') == std::string::npos ? "0.0.0.0" : "::", address);
  if (!socket.wait(Direction::kOut, kPeerProbeTimeout)) return false;
  std::byte unused;
  socket.peek({&unused, 1});  // Throws if the connection failed.
  return true;
} catch (const Unavailable&) {
  return false;
}

Finding check_voters(const std::vector<Address>& voters) {
  for (const Address& voter : voters) {
    for (const Address& port : etcd_addresses(voter)) {
      if (accepts_connections(port)) continue;
      return {"ledger", Health::kFault, fmt::format("etcd at {} is out of reach", port.text()),
              "if its node answers, open the TCP ports 1,000 and 2,000 above that node's"};
    }
  }
  const std::string found = fmt::format("it has {} voters", voters.size());
  if (voters.size() >= kLeastNodes) return {"ledger", Health::kOk, found};
  return {"ledger", Health::kWarning, found, "with five nodes alive, this mends itself in seconds"};
}

}  // namespace

Findings check_peers(const HttpClientOptions& access, const std::vector<Address>& founders,
                     const std::vector<Address>& contacts, ClusterId stamp) {
  std::vector<Address> known = founders;
  std::ranges::copy(contacts, std::back_inserter(known));
  if (stamp == ClusterId{}) {
    stamp = choose_cluster(ask_for_clusters(access, known, kPeerProbeTimeout), founders,
                           {contacts.begin(), contacts.end()})
                .value_or(ClusterId{});
  } else {
    check_stamp_with_founders(access, founders, contacts, stamp, IfBothFit::kGoByTheStamp,
                              kPeerProbeTimeout);
  }
  HttpClient client(keeping_to(stamp, access));
  std::vector<Address> nodes = known;
  Finding ledger;
  Findings protection;
  try {
    const Listing listing = list_nodes(client, known);
    nodes.assign(listing.nodes.begin(), listing.nodes.end());
    ledger = check_voters(listing.voters);
    protection = listing.protection;
  } catch (const Unavailable& error) {
    ledger = {"ledger", Health::kFault, error.what(), "start all the voters' nodes"};
  }
  Findings findings = call_on(client, nodes);
  findings.push_back(ledger);
  findings.insert(findings.end(), protection.begin(), protection.end());
  return findings;
}

}  // namespace harrow::doctor
