#include "ledger/etcd/member_client.h"

#include <charconv>

#include "base/error.h"
#include "ledger/etcd/messages.h"
#include "ledger/tunables.h"

namespace harrow {

Probe MemberClient::probe(Bytes padding) {
  const RpcReply reply = gateway_.call({.to = client_address(node_),
                                        .method = etcd::kStatusCall,
                                        .message = etcd::status_request(padding),
                                        .timeout = kProbeTimeout,
                                        .kind = RpcRequest::Kind::kProbe,
                                        .needs = Needs::kOnlyThisMember});
  if (!reply.ok()) return {.refused = reply.fate == Fate::kRefused};
  return {.status = etcd::read_status(reply.message)};
}

bool MemberClient::peer_port_responds() {
  const GatewayReply reply = gateway_.send({.url = peer_url(node_) + "/version",
                                            .timeout = kProbeTimeout,
                                            .needs = Needs::kOnlyThisMember,
                                            .method = "GET"});
  return reply.fate == Fate::kAnswered || reply.fate == Fate::kRefused;
}

// Nothing there has a large answer, but the redirection from a doubled slash repeats the query.
bool MemberClient::peer_port_loses(Bytes size) {
  return gateway_
      .send({.url = peer_url(node_) + "//version?" + std::string(size, 'x'),
             .timeout = kProbeTimeout,
             .needs = Needs::kOnlyThisMember})
      .timed_out;
}

std::optional<LogSyncs> MemberClient::log_syncs() {
  auto syncs = metrics("etcd_disk_wal_fsync_duration_seconds_");
  if (syncs.empty()) return std::nullopt;
  return LogSyncs{syncs["count"], Seconds(syncs["sum"])};
}

std::optional<Bytes> MemberClient::quota() {
  auto quota = metrics("etcd_server_quota_backend_");
  if (quota.empty()) throw Unavailable("etcd at {} does not tell its quota", node_.text());
  return quota["bytes"] > 0 ? std::optional(Bytes(quota["bytes"])) : std::nullopt;
}

Members MemberClient::members() {
  return etcd::read_members(ask({.method = etcd::kMembersCall, .timeout = kWriteTimeout}));
}

Page MemberClient::read_page(const PageRequest& request, Seconds timeout) {
  return etcd::read_page(ask(
      {.method = etcd::kRangeCall, .message = etcd::page_request(request), .timeout = timeout}));
}

ContentHash MemberClient::hash(Revision revision, Seconds timeout) {
  // The gateway's own path for this is shadowed by another call's.
  const std::string reply = body_of(gateway_.send({.url = peer_url(node_) + "/members/hashkv",
                                                   .body = etcd::hash_request(revision),
                                                   .timeout = timeout,
                                                   .method = "GET"}));
  // For a revision at which it has compacted, etcd 3.5 repeats the hash that it took then, which
  // misses any damage since. Reading the revision before fails in just that case, as 3.4's hash
  // does.
  ask({.method = etcd::kRangeCall,
       .message = etcd::key_request("-", true, revision - 1),
       .timeout = kOrderTimeout,
       .needs = Needs::kOnlyThisMember});
  return etcd::read_hash(reply);
}

std::optional<Entry> MemberClient::entry(const std::string& key, bool local) {
  const Page page = etcd::read_page(ask({.method = etcd::kRangeCall,
                                         .message = etcd::key_request(key, local),
                                         .timeout = kWriteTimeout}));
  return page.entries.empty() ? std::nullopt : std::optional(page.entries[0]);
}

bool MemberClient::holds_damaged_entry(std::stop_token stop) {
  for (PageRequest request{.limit = kAuditedPerPage};;) {
    const std::string reply = ask({.method = etcd::kRangeCall,
                                   .message = etcd::page_request(request),
                                   .timeout = kUnauditedAllowance,
                                   .stop = stop});
    try {
      const Page page = etcd::read_page(reply);
      if (!page.more || page.entries.empty()) return false;
      request.from = page.entries.back().key + '\0';
    } catch (const Unavailable&) {
      return true;
    }
  }
}

Members MemberClient::add_learner(const Member& learner) {
  return etcd::read_members_after_adding(ask({.method = etcd::kAddMemberCall,
                                              .message = etcd::learner_request(learner),
                                              .timeout = kWriteTimeout,
                                              .kind = RpcRequest::Kind::kWrite}));
}

void MemberClient::promote(MemberId id) {
  order("cluster/member/promote", etcd::id_request(id));
}

void MemberClient::remove(MemberId id) {
  order("cluster/member/remove", etcd::id_request(id));
}

void MemberClient::update(const Member& member) {
  order("cluster/member/update", etcd::update_request(member));
}

void MemberClient::hand_over(MemberId successor) {
  order("maintenance/transfer-leadership", etcd::successor_request(successor));
}

void MemberClient::campaign(const MemberStatus& own) {
  send_as_peer(own, etcd::campaign_message(own));
}

void MemberClient::tell_committed(const MemberStatus& own, MemberId sender, LogIndex committed) {
  send_as_peer(own, etcd::commit_message(own, sender, committed));
}

void MemberClient::send_as_peer(const MemberStatus& own, std::string message) {
  constexpr int kNoContent = 204;
  GatewayReply reply =
      gateway_.send({.url = peer_url(node_) + "/raft",
                     .body = std::move(message),
                     .timeout = kWriteTimeout,
                     .needs = Needs::kOnlyThisMember,
                     .headers = {{"X-Etcd-Cluster-ID", fmt::format("{:x}", own.cluster)},
                                 {"X-Server-Version", "3.4.0"},
                                 {"X-Min-Cluster-Version", "3.0.0"}}});
  if (reply.status != kNoContent) body_of(std::move(reply));
}

void MemberClient::defragment() {
  order("maintenance/defragment", "{}");
}

void MemberClient::compact(Revision revision) {
  order("kv/compaction", etcd::compaction_request(revision));
}

void MemberClient::end_space_alarms() {
  for (std::string& request : etcd::disarming_requests(order("maintenance/alarm", "{}"))) {
    order("maintenance/alarm", std::move(request));
  }
}

std::map<std::string, double> MemberClient::metrics(std::string_view prefix) {
  std::map<std::string, double> values;
  const auto take_line = [&](std::string_view line) {
    if (!line.starts_with(prefix)) return;
    line.remove_prefix(prefix.size());
    const std::size_t space = line.find(' ');
    std::from_chars(line.data() + space + 1, line.data() + line.size(),
                    values[std::string(line.substr(0, space))]);
  };
  const GatewayReply reply = gateway_.send({.url = client_url(node_) + "/metrics",
                                            .timeout = kProbeTimeout,
                                            .needs = Needs::kOnlyThisMember,
                                            .method = "GET",
                                            .take_line = take_line});
  if (!reply.ok()) values.clear();
  return values;
}

std::string MemberClient::ask(RpcRequest request) {
  request.to = client_address(node_);
  if (request.kind == RpcRequest::Kind::kRead) request.kind = RpcRequest::Kind::kProbe;
  RpcReply reply = gateway_.call(request);
  if (!reply.ok()) throw Unavailable("etcd at {}: {}", node_.text(), reply.message);
  return std::move(reply.message);
}

std::string MemberClient::order(std::string_view path, std::string body) {
  return body_of(gateway_.send({.url = fmt::format("{}/v3/{}", client_url(node_), path),
                                .body = std::move(body),
                                .timeout = kWriteTimeout,
                                .repeat = Repeat::kNever}));
}

std::string MemberClient::body_of(GatewayReply reply) const {
  if (!reply.ok()) throw Unavailable("etcd at {}: {}", node_.text(), etcd::read_error(reply.body));
  return std::move(reply.body);
}

}  // namespace harrow
