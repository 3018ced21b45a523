// Traffic that stays on loopback is sent and read in cheaper ways than traffic between hosts.
#pragma once

#include <atomic>

#include "wire/address.h"

namespace harrow::wire {

// For the whole process, which sets it as it starts: see `--tcp-only`.
inline std::atomic<bool> loopback_counts_as_far = false;

inline bool is_near(const Address& address) {
  return address.is_loopback() && !loopback_counts_as_far;
}

}  // namespace harrow::wire
