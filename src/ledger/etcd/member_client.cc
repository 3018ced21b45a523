#include "ledger/etcd/member_client.h"

#include <charconv>

#include "base/error.h"
#include "ledger/etcd/messages.h"
#include "ledger/tunables.h"

namespace harrow {

Probe MemberClient::probe() {
  const GatewayReply reply = gateway_.send({.url = client_url(node_) + "/v3/maintenance/status",
                                            .body = "{}",
                                            .timeout = kProbeTimeout,
                                            .needs = Needs::kOnlyThisMember});
  if (!reply.ok()) return {.refused = reply.fate == GatewayReply::Fate::kRefused};
  return {.status = etcd::read_status(reply.body)};
}

std::optional<LogSyncs> MemberClient::log_syncs() {
  LogSyncs syncs;
  const auto take_line = [&](std::string_view line) {
    constexpr std::string_view kMetric = "etcd_disk_wal_fsync_duration_seconds_";
    if (!line.starts_with(kMetric)) return true;
    line.remove_prefix(kMetric.size());
    double value = 0;
    std::from_chars(line.data() + line.find(' ') + 1, line.data() + line.size(), value);
    if (line.starts_with("count ")) syncs.count = value;
    if (line.starts_with("sum ")) syncs.time = Seconds(value);
    return true;
  };
  const GatewayReply reply = gateway_.send({.url = client_url(node_) + "/metrics",
                                            .timeout = kProbeTimeout,
                                            .needs = Needs::kOnlyThisMember,
                                            .method = "GET",
                                            .take_line = take_line});
  return reply.ok() ? std::optional(syncs) : std::nullopt;
}

Members MemberClient::members() {
  return etcd::read_members(order("cluster/member/list", "{}"));
}

ContentHash MemberClient::hash(Revision revision) {
  // The gateway's own path for this is shadowed by another call's.
  const std::string reply = body_of(gateway_.send({.url = peer_url(node_) + "/members/hashkv",
                                                   .body = etcd::hash_request(revision),
                                                   .timeout = kOrderTimeout,
                                                   .method = "GET"}));
  // For a revision at which it has compacted, etcd 3.5 repeats the hash that it took then, which
  // misses any damage since. Reading the revision before fails in just that case, as 3.4's hash
  // does.
  body_of(gateway_.send({.url = client_url(node_) + "/v3/kv/range",
                         .body = etcd::local_read_request(revision - 1),
                         .timeout = kOrderTimeout,
                         .needs = Needs::kOnlyThisMember}));
  return etcd::read_hash(reply);
}

Members MemberClient::add_learner(const Member& learner) {
  return etcd::read_members(order("cluster/member/add", etcd::learner_request(learner)));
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

void MemberClient::defragment() {
  order("maintenance/defragment", "{}");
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
