// Waiting in tests, with a limit so generous that only a fault reaches it.
#pragma once

#include <thread>

#include "base/error.h"
#include "base/units.h"

namespace harrow {

// Whether `holds` became true. Unavailable counts as not yet.
template <typename Predicate>
bool eventually(Predicate holds, Seconds limit = Seconds(60)) {
  for (const auto deadline = Clock::now() + limit; Clock::now() < deadline;) {
    try {
      if (holds()) return true;
    } catch (const Unavailable&) {
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return false;
}

}  // namespace harrow
