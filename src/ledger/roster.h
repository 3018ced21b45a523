// Who the voters are. The membership manager writes it in the ledger; every node keeps the newest
// that it has heard of on its disk, and tells any peer who asks.
#pragma once

#include <mutex>
#include <optional>

#include "base/file.h"
#include "base/ids.h"
#include "ledger/etcd/member.h"
#include "ledger/ledger.h"

namespace harrow {

inline constexpr char kRosterKey[] = "ledger/roster";

// Every member that a ledger has ever had keeps a key, which is written with the roster before that
// member starts. A ledger that lacks it does not descend from that member's log.
inline std::string member_key(MemberId id) {
  return "ledger/members/" + std::to_string(id.value);
}

// Each of an operator's forced recoveries begins a later era. Logs of different eras cannot be
// compared.
using Era = std::uint32_t;

// For a node that started in a ledger of under four voters: whether the ledger that it reads can be
// believed. It may hear of a later era while it still reads the old one.
inline bool is_present(Era at_start, Era heard, Era read, bool is_growing) {
  return heard <= read && (read != at_start || !is_growing);
}

struct Roster {
  static constexpr std::size_t kFirstFields = 6;

  Era era = 0;
  LogIndex index = 0;  // The log is committed this far, so a roster also exposes logs that are old.
  Members members;
  Address leader;
  std::vector<Address> contacts;  // Some other nodes, who would know of a later roster.
  std::uint64_t term = 0;         // The leader's. A log that ends in an earlier one is old too.
  // Some nodes beyond the contacts, live or not, that have not been drained. The contacts dwindle
  // as a cluster is shut down, but these show that it is larger than its voters.
  std::vector<Address> others;

  // Whether it has the four voters that it takes to confirm a change. No later roster of its era
  // has fewer.
  bool has_grown() const;
  // Whether it is of a later era, or has grown where the other has not. A ledger that still has the
  // other roster then has been left behind, however far its index has come.
  bool supersedes(const Roster& other) const;
  bool newer_than(const Roster& other) const;
  bool operator==(const Roster&) const = default;
};

// The voters in the order in which `node` should ask them. The second is the witness of its reads.
std::vector<Address> order_of_asking(const Roster& roster, const NodeId& node,
                                     std::size_t cluster_size);

// For any number of threads.
class RosterKeeper {
 public:
  // A missing or damaged file means that none is known.
  explicit RosterKeeper(Path file);

  std::optional<Roster> get() const;

  // Keeps it if it is newer.
  void hear(const Roster& roster);

  // Reads the ledger's, which overrules what was merely heard, unless that supersedes it. Throws
  // Unavailable.
  std::optional<Roster> refresh(Ledger& ledger);

 private:
  void keep(const Roster& roster);

  const Path file_;
  std::mutex writing_;  // Taken first, so that `get` never waits for the disk.
  mutable std::mutex mutex_;
  std::optional<Roster> roster_;
};

}  // namespace harrow
