#include "node/accept/planning_memory.h"

#include "base/machine/machine.h"
#include "ledger/jobs/not_now.h"
#include "node/tunables.h"
#include "plan/memory_bound.h"

namespace harrow {
namespace {

Bytes left_to_tls(const NodeConfig& config) {
  return config.credentials ? tls_memory(config) + kClientsTlsMemory : 0;
}

}  // namespace

Bytes most_planning_memory(Bytes cap) {
  return cap - fixed_overhead(1);
}

PlanningMemory::PlanningMemory(const NodeConfig& config, GangMemory& gang_memory,
                               std::stop_token stop)
    : cap_(config.memory_cap),
      largest_size_(most_planning_memory(cap_) - left_to_tls(config)),
      size_(cap_ - gang_allowance(cap_) - left_to_tls(config)),
      gang_memory_(gang_memory),
      client_stop_(stop),
      forward_stop_(stop, [this] { stop_.request_stop(); }),
      confinement_(std::bind_front(&PlanningMemory::grant, this), stop_.get_token()) {}

// Before the loan ends, so that the gang finds the pages free.
PlanningMemory::~PlanningMemory() {
  release_free_memory();
}

void PlanningMemory::enlarge(Bytes least, Bytes most) {
  if (!try_to_enlarge(least, most)) throw Unsuited(Unsuited::Reason::kMemoryInUse);
}

bool PlanningMemory::try_to_enlarge(Bytes least, Bytes most) {
  if (least <= size_) return true;
  if (least > largest_size_) return false;
  const Bytes at_least = least - size_, at_most = std::clamp(most, least, largest_size_) - size_;
  if (loan_) {
    size_ += gang_memory_.borrow_more(*loan_, at_least, at_most);
  } else if ((loan_ = gang_memory_.borrow(at_least, at_most, stop_))) {
    size_ += loan_->bytes;
  }
  return least <= size_;
}

Bytes PlanningMemory::grant(Bytes needed) {
  try_to_enlarge(needed, needed + needed / kPlanningGrowthSteps);
  return size_;
}

// A search that was cut short may be off by orders of magnitude, so its refusal is not final.
void PlanningMemory::confine(const std::function<void()>& work) try {
  const Confined confined(&confinement_);
  allow(kMostStageTime);
  try {
    work();
  } catch (const Refused&) {
    heed_confinement();
    throw;
  }
  heed_confinement();
} catch (const Breach& breach) {
  explain(breach);
}

void PlanningMemory::allow(Seconds time) {
  confinement_.allow(allowed_ = time);
}

void PlanningMemory::explain(const Breach& breach) const {
  if (client_stop_.stop_requested()) {
    throw Unavailable("this node had to stop planning; try another node");
  }
  if (breach.kind == Breach::Kind::kTime) {
    throw NotNow(
        "planning was given up after {:.0f} s of processor time; ask for more with "
        "planning_seconds, or give an order or a smaller network",
        allowed_.count());
  }
  if (breach.kind == Breach::Kind::kMemory && confinement_.peak() > largest_size_) {
    throw TooLarge("planning this network takes over {}, but a node of {} has {} for it",
                   format_bytes(confinement_.peak()), format_bytes(cap_),
                   format_bytes(largest_size_));
  }
  throw Unsuited(Unsuited::Reason::kMemoryInUse);
}

}  // namespace harrow
