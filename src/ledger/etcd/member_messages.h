// How etcd speaks of its own members: in calls, in the JSON of its gateway, and in its log. Readers
// of replies throw Unavailable on what they cannot understand.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "ledger/etcd/member.h"
#include "ledger/transaction.h"

namespace harrow {

// What one member says of itself, without asking the others.
struct MemberStatus {
  MemberId id;
  MemberId leader;  // The default if it knows of none.
  LogIndex applied = 0;
  Revision revision = 0;
  bool learner = false;
  Bytes database_size = 0;  // Of its file, at most.
  Bytes database_in_use = 0;
  std::uint64_t cluster = 0;
  std::uint64_t term = 0;
  bool out_of_space = false;  // etcd's alarm is up, and no member takes a put.

  bool has_leader() const { return leader != MemberId{}; }
  bool leads() const { return leader == id; }
};

// Members whose contents agree at a revision have equal hashes if `compacted` is equal.
struct ContentHash {
  std::int64_t compacted = 0;
  std::uint32_t hash = 0;

  bool operator==(const ContentHash&) const = default;
};

namespace etcd {

inline constexpr char kStatusCall[] = "/etcdserverpb.Maintenance/Status";
inline constexpr char kMembersCall[] = "/etcdserverpb.Cluster/MemberList";
inline constexpr char kAddMemberCall[] = "/etcdserverpb.Cluster/MemberAdd";

std::string status_request(Bytes padding);
MemberStatus read_status(std::string_view reply);
Members read_members(std::string_view reply);
std::string learner_request(const Member& member);
Members read_members_after_adding(std::string_view reply);

// The sentence in an error of the gateway.
std::string read_error(std::string_view reply);
std::string id_request(MemberId id);
std::string update_request(const Member& member);
std::string successor_request(MemberId successor);
// Raft's own message from a leader to its chosen successor: stand for election now.
std::string campaign_message(const MemberStatus& follower);
// The Raft message by which a leader tells how far the log has committed.
std::string commit_message(const MemberStatus& to, MemberId from, LogIndex committed);

std::string compaction_request(Revision revision);
// One for each alarm for lack of space, in a list of alarms.
std::vector<std::string> disarming_requests(std::string_view alarms);

std::string hash_request(Revision revision);
ContentHash read_hash(std::string_view reply);

// The member that a log entry adds (none, for a promotion), and those in a snapshot. Throw Corrupt.
std::optional<Member> read_added_member(std::string_view record);
Members read_snapshot_members(std::string_view store);
// A voter, as a log entry describes it.
std::string member_record(const Member& member);

}  // namespace etcd
}  // namespace harrow
