// A stem with its passes, and the choice of the indices that it slices.
#pragma once

#include "plan/sectors/orders.h"
#include "plan/sectors/passes.h"

namespace harrow::sectors {

struct Schedule {
  // Of one slice.
  double sum(double PlannedPass::*figure) const;
  double widest() const;
  double slices() const;
  double work() const;  // Of all slices.

  SectorOrder order;
  Slicing slicing;
  Stem stem;
  std::vector<PlannedPass> passes;
  bool sweeps_back = false;  // For environments.
  double tile_states = kTileStates;
};

// Kets and bras merged or apart, whichever is less work. None if sectors cannot follow the order.
std::optional<Schedule> make_schedule(const Network& network, const SectorOrder& order,
                                      const Slicing& slicing, const PlanOptions& options);

enum class SlicingAim { kCount, kWidth };

// With one more index sliced. None if there is none left.
std::optional<Schedule> sliced_further(const Network& network, const Schedule& schedule,
                                       SlicingAim aim, const PlanOptions& options);

// With the slices that the options ask for.
std::optional<Schedule> schedule_as_asked(const Network& network, const SectorOrder& order,
                                          const PlanOptions& options);

}  // namespace harrow::sectors
