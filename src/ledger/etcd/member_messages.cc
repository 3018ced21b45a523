#include "ledger/etcd/member_messages.h"

#include <algorithm>

#include "ledger/etcd/json.h"
#include "ledger/etcd/protobuf.h"

namespace harrow::etcd {
namespace {

Member member_of(MemberId id, const Json& attributes) {
  Member member = member_at(id, attributes.at("peerURLs").at(0));
  member.learner = attributes.value("isLearner", false);
  return member;
}

Members by_id(Members members) {
  std::ranges::sort(members, {}, &Member::id);
  return members;
}

}  // namespace

std::string learner_request(const Member& member) {
  return Json{{"peerURLs", Json::array({tagged_peer_url(member)})}, {"isLearner", true}}.dump();
}

std::string update_request(const Member& member) {
  return Json{{"ID", std::to_string(member.id.value)},
              {"peerURLs", Json::array({tagged_peer_url(member)})}}
      .dump();
}

std::string successor_request(MemberId successor) {
  return fmt::format(R"({{"targetID":"{}"}})", successor);
}

std::string campaign_message(const MemberStatus& follower) {
  enum Field { kKind = 1, kTo = 2, kFrom = 3, kTerm = 4 };
  constexpr std::uint64_t kTimeoutNow = 14;
  return protobuf::number_field(kKind, kTimeoutNow) +
         protobuf::number_field(kTo, follower.id.value) +
         protobuf::number_field(kFrom, follower.leader.value) +
         protobuf::number_field(kTerm, follower.term);
}

std::string commit_message(const MemberStatus& to, MemberId from, LogIndex committed) {
  enum Field { kKind = 1, kTo = 2, kFrom = 3, kTerm = 4, kCommit = 8 };
  constexpr std::uint64_t kHeartbeat = 8;
  return protobuf::number_field(kKind, kHeartbeat) + protobuf::number_field(kTo, to.id.value) +
         protobuf::number_field(kFrom, from.value) + protobuf::number_field(kTerm, to.term) +
         protobuf::number_field(kCommit, committed);
}

Members read_members(std::string_view reply) {
  return parse(reply, [](const Json& json) {
    Members members;
    for (const Json& each : json.at("members")) {
      members.push_back(member_of(MemberId{number(each, "ID")}, each));
    }
    return by_id(members);
  });
}

MemberStatus read_status(std::string_view reply) {
  return parse(reply, [](const Json& json) {
    // From version 3.5 on, etcd grows its file up to this far beyond the size that it reports.
    const Bytes unreported = json.value("version", "").starts_with("3.4.") ? 0 : 16 * MiB;
    return MemberStatus{
        .id = {number(json.at("header"), "member_id")},
        .leader = {number(json, "leader")},
        .applied = number(json, "raftAppliedIndex"),
        .revision = number(json.at("header"), "revision"),
        .learner = json.value("isLearner", false),
        .database_size = number(json, "dbSize") + unreported,
        .database_in_use = number(json, "dbSizeInUse"),
        .cluster = number(json.at("header"), "cluster_id"),
        .term = number(json, "raftTerm"),
        .out_of_space = list(json, "errors").dump().find("NOSPACE") != std::string::npos};
  });
}

std::string local_read_request(Revision revision) {
  return Json{{"key", "AA=="}, {"revision", revision}, {"serializable", true}}.dump();
}

std::string compaction_request(Revision revision) {
  return Json{{"revision", revision}, {"physical", true}}.dump();
}

std::vector<std::string> disarming_requests(std::string_view alarms) {
  return parse(alarms, [](const Json& json) {
    std::vector<std::string> requests;
    for (Json alarm : list(json, "alarms")) {
      alarm["action"] = "DEACTIVATE";
      if (alarm.value("alarm", "") == "NOSPACE") requests.push_back(alarm.dump());
    }
    return requests;
  });
}

std::string hash_request(Revision revision) {
  return Json{{"revision", revision}}.dump();
}

ContentHash read_hash(std::string_view reply) {
  return parse(reply, [](const Json& json) {
    return ContentHash{json.value("compact_revision", std::int64_t{0}),
                       json.value("hash", std::uint32_t{0})};
  });
}

std::optional<Member> read_added_member(std::string_view record) {
  return parse<Corrupt>(record, [](const Json& json) {
    const MemberId id{json.at("id").get<std::uint64_t>()};
    return json.value("isPromote", false) ? std::nullopt : std::optional(member_of(id, json));
  });
}

std::string member_record(const Member& member) {
  return Json{{"id", member.id.value}, {"peerURLs", Json::array({tagged_peer_url(member)})}}.dump();
}

Members read_snapshot_members(std::string_view store) {
  return parse<Corrupt>(store, [](const Json& json) {
    Members members;
    const Json& folder = json.at("/Root/Children/0/Children/members/Children"_json_pointer);
    for (const auto& [hex_id, node] : folder.items()) {
      const std::string attributes = node.at("/Children/raftAttributes/Value"_json_pointer);
      members.push_back(member_of({std::stoull(hex_id, nullptr, 16)}, Json::parse(attributes)));
    }
    return by_id(members);
  });
}

}  // namespace harrow::etcd
