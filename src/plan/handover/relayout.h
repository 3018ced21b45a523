// Another layout of a running job's plan, for another cluster, which takes over its checkpoints.
//
// The new program is a whole one, with the same leaves and the same steps, so it also serves the
// runs that have yet to begin. But on its way it brings the tensors of each checkpoint into the
// very layout that they had, which takes a few more exchanges. A gang starts at that place, and
// reads the old captures as it would its own. See journal/decisions/following-the-cluster.md.
#pragma once

#include <map>

#include "plan/deadline.h"
#include "plan/handover/lineage.h"

namespace harrow {

// It must have one slice and one output.
bool can_hand_over(const Plan& plan);

class Relayout {
 public:
  // The plan must outlive it.
  explicit Relayout(const Plan& old);

  // Asks the new program for a place that matches the one before this operation. False if too
  // little of the work before it could be kept.
  bool keep(std::uint32_t operation);
  // Of a run's time: what lies before the operation, and the part of that which was kept.
  double share_before(std::uint32_t operation) const;
  double share_kept(std::uint32_t operation) const;

  // However many nodes the new program can use, it must then fit a part with this much memory.
  void keep_within(Bytes memory) { most_memory_ = memory; }

  // It has all that the old plan says of the job itself. Throws Refused if it does not fit.
  Plan lay_out(const ClusterProfile& profile, const Deadline& deadline) const;

  struct Place {
    std::uint32_t operation = 0;       // Just these values are live before it.
    std::map<ValueId, ValueId> heirs;  // By old value.
  };
  // In a plan from lay_out(), for an operation that was kept. Throws Refused if there is none.
  Place place_in(const Plan& fresh, std::uint32_t operation) const;

  const handover::Lineage& lineage() const { return lineage_; }

 private:
  double share_of(const std::vector<ValueId>& values) const;
  std::vector<ValueId> whole_tensors_before(std::uint32_t operation) const;
  std::vector<ValueId> kept_values() const;
  Rank most_needed(const ClusterProfile& profile) const;
  void pin_in(layout::ModeTree& tree) const;
  Plan lay_out_densely(const ClusterProfile& profile, const Deadline& deadline) const;
  Plan lay_out_in_sectors(const ClusterProfile& profile) const;
  ValueId heir_of(ValueId value, const Plan& fresh, const handover::Lineage& its) const;
  bool put_kept_work_first(Plan& fresh) const;
  void order_other_pieces(Plan& fresh) const;

  const Plan& old_;
  const handover::Lineage lineage_;
  std::optional<Bytes> most_memory_;
  std::map<std::uint32_t, std::vector<ValueId>> kept_;  // By operation.
};

}  // namespace harrow
