// The elected role that restores redundancy: three good copies of every file in the ledger
// (repair/inventory.h), and every checkpoint whole (checkpoint_care.h). It only decides and
// records, and the other nodes move the bytes. Since it follows the live nodes, it also keeps their
// census, and has their hosts surveyed.
//
// One voter holds the office, and leaves it to another if its own links seem to be at fault.
#pragma once

#include <memory>

#include "ledger/roles/office.h"
#include "node/care/checkpoint_care.h"
#include "node/care/echo_test.h"
#include "node/care/repair/inventory.h"
#include "node/survey/surveyor.h"

namespace harrow {

inline constexpr char kRepairerRole[] = "repairer";

// For one thread.
class Repairer {
 public:
  explicit Repairer(const NodeParts& parts);

  // Does what is due, if this node has the office. Throws Unavailable.
  void tend(std::stop_token stop);

 private:
  // What exists for one tenure. Each part uses only those before it.
  struct Duties {
    const NodeParts& parts;
    const Condition in_office;
    LiveNodes live{parts.ledger};
    EchoTest echoes{parts, live};
    repair::Inventory inventory{parts, live, in_office};
    CheckpointCare checkpoints{parts, live};
    survey::Surveyor surveyor{parts, live};
    std::shared_ptr<const LiveNodes::Snapshot> counted;  // In the last census.
    std::shared_ptr<const LiveNodes::Snapshot> seen;     // When it last looked for losses.
    std::optional<Clock::time_point> failing_since;      // Since then no turn has come to its end.
    Clock::time_point next_trimming;                     // Of the abandoned jobs' records.
  };

  bool do_what_is_due(std::stop_token stop);
  void keep_census(const std::shared_ptr<const LiveNodes::Snapshot>& live);
  void note_losses(const std::shared_ptr<const LiveNodes::Snapshot>& live);
  bool is_cut_off(std::stop_token stop);

  const NodeParts& parts_;
  Office office_;
  std::unique_ptr<Duties> duties_;
  Clock::time_point keep_office_until_;
};

}  // namespace harrow
