// A node that loses touch with the voters cannot tell whether they were destroyed then, or went on
// without it. So they confirm nothing that does not meet their pledge (outsiders.h), and that
// follows the live nodes by two rules:
//
// - It is *eased*, by a further trustee or fewer copies, only once as many trustees as it has
// copies
//   have noted that on their disks (testimony.h), or are gone for good. So a recovery that misses
//   fewer than that hears of it.
// - It is *tightened* only once all files of the archive have been seen to meet the new quorum.
//
// All throw Unavailable.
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

  // Brings the pledge into line with the live nodes, as far as it can. For the archivist.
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

  struct Notes {
    std::set<Trustee> takers;
    std::uint64_t serial = 0;  // The highest that a node has. The ledger may have gone back.
  };

  std::shared_ptr<const Known> known();
  std::shared_ptr<const Known> remember(const std::optional<Entry>& entry);

  void tend(bool is_urgent, const std::stop_token& stop);
  Quorum fitting_quorum(const Quorum& asked, const Roster& roster, bool is_urgent,
                        const std::stop_token& stop);
  std::optional<Pledge> turn_to(const Quorum& wanted, const Pledge& pledge, const Roster& roster,
                                const std::stop_token& stop);
  std::optional<Pledge> complete(const Known& now, Revision arrival, const Roster& roster,
                                 const std::stop_token& stop);
  Notes have_noted(const Quorum& quorum, const Pledge& pledge, const Roster& roster,
                   const std::stop_token& stop) const;
  bool all_files_meet(const Known& now, const std::stop_token& stop);

  const NodeParts& parts_;
  const std::function<std::vector<Address>()> voters_;
  std::mutex mutex_;
  std::shared_ptr<const Known> known_;  // Guarded by it.
  std::atomic<bool> has_hastened_ = false;

  std::mutex tending_;  // Guards the rest.
  Clock::time_point tended_from_;
  Clock::time_point read_all_after_;
  bool awaits_consent_ = false;
  Revision checked_for_ = 0;  // The files up to that key meet the pledge of this revision.
  std::string checked_until_;
};

}  // namespace harrow::archive
