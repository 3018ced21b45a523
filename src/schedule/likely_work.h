// How long a job has left, as its coordinator tells the allocator.
#pragma once

#include "ledger/jobs/records.h"

namespace harrow::schedule {

// On one node. By the job's own pace if that has been told, and otherwise as predicted.
inline Seconds likely_work(const Demand& demand) {
  const Seconds measured = demand.remaining_at_its_pace;
  return measured > Seconds{} ? measured : demand.remaining_work;
}

}  // namespace harrow::schedule
