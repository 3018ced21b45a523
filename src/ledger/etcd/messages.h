// The JSON that etcd's gateway speaks, and nothing else. Readers throw Unavailable on what they
// cannot understand, since another member may do better.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ledger/etcd/member.h"
#include "ledger/ledger.h"

namespace harrow {

// What one member says of itself, without asking the others.
struct MemberStatus {
  MemberId id;
  MemberId leader;  // The default if it knows of none.
  LogIndex applied = 0;
  Revision revision = 0;
  bool learner = false;
  Bytes database_size = 0;
  Bytes database_in_use = 0;

  bool has_leader() const { return leader != MemberId{}; }
  bool leads() const { return leader == id; }
};

namespace etcd {

// Its reads are of the past if `read_at` is given.
std::string transaction_request(const Transaction& transaction, Revision read_at = 0);
Outcome read_outcome(std::string_view reply, std::size_t reads);

std::string page_request(const PageRequest& request);
Page read_page(std::string_view reply);

std::string watch_request(const std::string& prefix, Revision after);
// Nothing if the line ends the watch.
std::optional<std::vector<Change>> read_changes(std::string_view line);

std::string grant_request(std::chrono::seconds lifetime);
LeaseId read_grant(std::string_view reply);
bool read_renewal(std::string_view reply);

// For a lease or a member.
template <typename Tag, typename Number>
std::string id_request(Id<Tag, Number> id) {
  return fmt::format(R"({{"ID":"{}"}})", id);
}

std::string learner_request(const Member& member);
std::string update_request(const Member& member);
std::string successor_request(MemberId successor);
Members read_members(std::string_view reply);
MemberStatus read_status(std::string_view reply);

std::string hash_request(Revision revision);
// The revision that the history is compacted to, and the hash of what follows it.
std::pair<std::int64_t, std::uint32_t> read_hash(std::string_view reply);

// The sentence in an error reply.
std::string read_error(std::string_view reply);

// The member that a log entry adds (none, for a promotion), and those in a snapshot. Throw Corrupt.
std::optional<Member> read_added_member(std::string_view record);
Members read_snapshot_members(std::string_view store);

}  // namespace etcd
}  // namespace harrow
