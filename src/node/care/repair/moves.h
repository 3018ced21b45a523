// The decisions of repair, as pure functions from the holders of files and the health of nodes to
// moves. A *move* gives one node a copy of one file, in the place of one listed holder.
//
// So a holder is only ever struck off in exchange for a copy that has just been checked and synced,
// and no move can leave a file with fewer good copies, however wrong the health was. A file that
// has lost two copies takes two moves, and waits between them for those that are worse off.
#pragma once

#include <map>
#include <set>

#include "ledger/jobs/blobs.h"
#include "wire/address.h"

namespace harrow::repair {

enum class Fitness {
  kFit,
  kSuspect,  // Its copies count, but it is given no more.
  kUnfit,    // Its copies are made anew, and it is the last that is asked for one.
};

struct NodeHealth {
  Peer peer;
  Fitness fitness = Fitness::kFit;

  bool operator==(const NodeHealth&) const = default;
};

// Of the live nodes. This is all that repair knows about them.
using Health = std::map<NodeId, NodeHealth>;

struct FileState {
  BlobEntry entry;
  std::set<NodeId> lacking;       // Holders that say that they have no good copy.
  unsigned failures = 0;          // Of moves, in a row.
  std::vector<NodeId> failed_on;  // The targets of the last few of those.
};

// The most urgent first.
enum class Need {
  kSecondCopy,
  kThirdCopy,
  kRelief,       // A holder is being drained.
  kBetterPlace,  // By wire/placement.h.
  kSearch,       // No good copy is known. Some node may once have fetched one.
  kNothing,
};

struct Move {
  BlobEntry entry;              // As it was when the move was planned.
  Peer to;                      // Fit, and not being drained.
  std::vector<Peer> sources;    // The most promising first.
  std::vector<NodeId> holders;  // To be recorded once `to` has its copy.
  bool beyond_budget = false;   // The file needs a copy off the voters, and a move has failed.
};

using Batch = std::vector<Move>;  // To one node. Never empty.

class Planner {
 public:
  explicit Planner(Health health = {});

  const Health& health() const { return health_; }

  Need need_of(const FileState& file) const;

  // The next move of as many files as fit, the most endangered first, in one batch for each node
  // that is not `busy`. A file whose best places are all busy or full is left for a later call.
  std::vector<Batch> plan(const std::vector<const FileState*>& files, const std::set<NodeId>& busy,
                          std::uint64_t seed) const;

 private:
  struct Want;
  struct Target;

  Want want_of(const FileState& file) const;
  bool waits_for_outsider(const FileState& file) const;
  static Target* choose_target(const Want& want, std::vector<Target>& targets);
  std::vector<Peer> sources_for(const Want& want, std::uint64_t seed) const;

  Health health_;
  // A few nodes of each rack and host. If any node is a better place for a copy, one of these is.
  std::vector<Peer> typical_places_;
  std::vector<Peer> outsiders_;  // They do not vote, are staying, and are not unfit.
  bool outsiders_may_all_fail_ = false;
};

}  // namespace harrow::repair
