// Keeps the voters from confirming changes on their own disks alone, after many other nodes have
// failed at once. The ledger lists those other nodes, the *trustees*, and how many of them must
// hold each change (quorum.h). There are two rules:
//
// - A file of the archive is named only if that many trustees hold it.
// - The list follows the live nodes, but changes only while that many trustees answer, or are gone
//   for good. So nodes may fail a few at a time until only the voters are left, but not at once.
//
// That protects changes. It proves nothing to a recovery. All throw Unavailable.
#pragma once

#include <atomic>
#include <mutex>

#include "node/archive/outsiders.h"

namespace harrow::archive {

// For any number of threads, on any number of nodes.
class PledgeKeeper {
 public:
  PledgeKeeper(const NodeParts& parts, std::function<std::vector<Address>()> voters)
      : parts_(parts), voters_(std::move(voters)) {}

  // Brings the pledge into line with the live nodes, if the rule allows. For the archivist.
  void tend(const std::stop_token& stop) { tend(false, stop); }

  // Of the pledge, as it was last read.
  Revision revision() { return known()->revision; }

  // The trustees among `peers`, or with no pledge, the outsiders. A node may be late to hear that
  // one of those has got a vote.
  std::vector<Peer> first_choice_among(std::vector<Peer> peers);

  // For the transaction that names a file with these holders, chosen among so many outsiders after
  // that revision. Nothing if they should be chosen again. Call forget() if the transaction fails,
  // since the pledge is not read each time.
  std::optional<Condition> while_met_by(const std::vector<NodeId>& holders, std::size_t outsiders,
                                        std::optional<Revision> chosen_after,
                                        const std::stop_token& stop);
  void forget();

 private:
  struct Known {
    Pledge pledge;
    Revision revision = 0;
  };

  std::shared_ptr<const Known> known();
  std::shared_ptr<const Known> remember(const std::optional<Entry>& entry);

  void tend(bool is_urgent, const std::stop_token& stop);
  Quorum fitting_quorum(const Quorum& asked, const Roster& roster, bool is_urgent,
                        const std::stop_token& stop);
  bool may_replace(const Quorum& quorum, const std::stop_token& stop) const;

  const NodeParts& parts_;
  const std::function<std::vector<Address>()> voters_;
  std::mutex mutex_;
  std::shared_ptr<const Known> known_;  // Guarded by it.
  std::atomic<bool> has_hastened_ = false;

  std::mutex tending_;  // Guards the rest.
  Clock::time_point tended_from_;
  Clock::time_point read_all_after_;
};

}  // namespace harrow::archive
