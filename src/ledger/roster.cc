#include "ledger/roster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "ledger/durable_ledger.h"
#include "ledger/tunables.h"

namespace harrow {

bool Roster::has_grown() const {
  return voters_among(members).size() >= kDurableVoters;
}

bool Roster::supersedes(const Roster& other) const {
  return std::pair(era, has_grown()) > std::pair(other.era, other.has_grown());
}

bool Roster::newer_than(const Roster& other) const {
  return supersedes(other) || (!other.supersedes(*this) && index > other.index);
}

// Followers pass every renewal and write on to the leader, so asking it costs least in all. But in
// a large cluster its host alone could not serve every connection. Each node ranks the followers
// by a hash, so a voter that comes or goes moves only its own share of the nodes.
std::vector<Address> order_of_asking(const Roster& roster, const NodeId& node,
                                     std::size_t cluster_size) {
  std::vector<Address> voters;
  for (const Member& member : voters_among(roster.members)) {
    if (member.node != roster.leader) voters.push_back(member.node);
  }
  std::ranges::sort(voters, {}, [&](const Address& voter) {
    const std::string pair = node.value + voter.text();
    return checksum(bytes_of(pair));
  });
  const bool relieve = cluster_size >= kNodesToRelieveLeader && !roster.leader.is_loopback();
  voters.insert(relieve ? voters.end() : voters.begin(), roster.leader);
  return voters;
}

RosterKeeper::RosterKeeper(Path file) : file_(std::move(file)) {
  try {
    roster_ = decode<Roster>(read_file(file_));
  } catch (const Error& error) {
    spdlog::debug("no roster is known: {}", error.what());
  }
}

std::optional<Roster> RosterKeeper::get() const {
  std::lock_guard lock(mutex_);
  return roster_;
}

void RosterKeeper::hear(const Roster& roster) {
  std::lock_guard lock(writing_);
  if (const auto known = get(); !known || roster.newer_than(*known)) keep(roster);
}

std::optional<Roster> RosterKeeper::refresh(Ledger& ledger) {
  const auto before = get();
  const auto entry = ledger.get(kRosterKey);
  if (!entry) return std::nullopt;
  const auto roster = decode<Roster>(entry->value);
  std::lock_guard lock(writing_);
  const auto known = get();
  // A ledger that has just been recovered still holds the roster of the era before.
  if (known && known->supersedes(roster)) return std::nullopt;
  // One that was heard during the read may well be newer.
  if (known != roster && (known == before || roster.newer_than(*known))) keep(roster);
  return roster;
}

void RosterKeeper::keep(const Roster& roster) {
  try {
    // The disk may have been full when the node started.
    const Path folder = file_.parent_path();
    if (std::error_code ignored; create_directory(folder, ignored)) sync_folder(folder / "..");
    write_file_durably(file_, encode(roster));
  } catch (const Unavailable& error) {
    spdlog::warn("the roster is kept in memory only: {}", error.what());
  }
  std::lock_guard lock(mutex_);
  roster_ = roster;
}

}  // namespace harrow
