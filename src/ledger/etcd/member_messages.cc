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

Members members_in(std::string_view reply, int field) try {
  enum { kId = 1, kPeerUrl = 3, kIsLearner = 5 };
  Members members;
  for (const std::string_view text : protobuf::repeated(reply, field)) {
    const protobuf::Message each = protobuf::parse(text);
    members.push_back(member_at({each.number[kId]}, std::string(each.bytes[kPeerUrl])));
    members.back().learner = each.number[kIsLearner] != 0;
  }
  if (members.empty()) throw Corrupt("it is empty");
  return by_id(members);
} catch (const Error& error) {
  throw Unavailable("etcd's list of members cannot be used: {}", error.what());
}

}  // namespace

std::string learner_request(const Member& member) {
  enum { kPeerUrl = 1, kIsLearner = 2 };
  return protobuf::bytes_field(kPeerUrl, tagged_peer_url(member)) +
         protobuf::number_field(kIsLearner, 1);
}

std::string read_error(std::string_view reply) {
  const Json json = Json::parse(reply, nullptr, /*allow_exceptions=*/false);
  const bool usual = json.contains("error") && json["error"].is_string();
  return usual ? json["error"].get<std::string>() : std::string(reply.substr(0, 200));
}

std::string id_request(MemberId id) {
  return fmt::format(R"({{"ID":"{}"}})", id);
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
  return members_in(reply, /*field=*/2);
}

Members read_members_after_adding(std::string_view reply) {
  return members_in(reply, /*field=*/3);
}

// etcd skips a field that it does not know.
std::string status_request(Bytes padding) {
  return protobuf::bytes_field(1, std::string(padding, ' '));
}

MemberStatus read_status(std::string_view reply) try {
  enum { kHeader = 1, kVersion, kSize, kLeader, kTerm = 6, kApplied, kErrors, kInUse, kIsLearner };
  enum { kCluster = 1, kMember, kRevision };
  const protobuf::Message status = protobuf::parse(reply);
  const protobuf::Message header = protobuf::parse(status.bytes[kHeader]);
  // From version 3.5 on, etcd grows its file up to this far beyond the size that it reports.
  const Bytes unreported = status.bytes[kVersion].starts_with("3.4.") ? 0 : 16 * MiB;
  const auto is_about_space = [](std::string_view error) {
    return error.find("NOSPACE") != error.npos;
  };
  return {.id = {header.number[kMember]},
          .leader = {status.number[kLeader]},
          .applied = status.number[kApplied],
          .revision = header.number[kRevision],
          .learner = status.number[kIsLearner] != 0,
          .database_size = status.number[kSize] + unreported,
          .database_in_use = status.number[kInUse],
          .cluster = header.number[kCluster],
          .term = status.number[kTerm],
          .out_of_space = std::ranges::any_of(protobuf::repeated(reply, kErrors), is_about_space)};
} catch (const Corrupt& error) {
  throw Unavailable("etcd's status cannot be used: {}", error.what());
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
