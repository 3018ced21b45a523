#include "node/accept/planning_memory.h"

#include <bit>

#include "node/machine.h"
#include "node/tunables.h"
#include "plan/memory_bound.h"
#include "wire/http.h"

namespace harrow {

Bytes planning_need(const Network& network) {
  Bytes need = network.inputs.size() * kPlanningBytesPerTensor;
  for (const Indices& axes : network.inputs) {
    for (IndexId index : axes) {
      const int most_modes = std::bit_width(network.sizes[index]) - 1;
      need += kPlanningBytesPerAxis + std::max(most_modes - 2, 0) * kPlanningBytesPerFurtherMode;
    }
  }
  return need;
}

Bytes most_planning_memory(Bytes cap) {
  return cap - fixed_overhead(1);
}

PlanningMemory::PlanningMemory(const NodeConfig& config, GangMemory& gang_memory,
                               std::stop_token stop)
    : cap_(config.memory_cap),
      size_(cap_ - gang_allowance(cap_) - tls_memory(config)),
      gang_memory_(gang_memory),
      forward_stop_(stop, [this] { stop_.request_stop(); }) {}

// Before the loan ends, so that the gang finds the pages free.
PlanningMemory::~PlanningMemory() {
  release_free_memory();
}

Bytes PlanningMemory::largest_size() const {
  return most_planning_memory(cap_);
}

void PlanningMemory::enlarge(Bytes least, Bytes most) {
  if (least <= size_) return;
  loan_ = gang_memory_.borrow(least - size_, std::min(most, largest_size()) - size_, stop_);
  if (!loan_) {
    throw HttpError(429, "this node is computing, and cannot spare {} to plan in; try another node",
                    format_bytes(least));
  }
  size_ += loan_->bytes;
}

}  // namespace harrow
