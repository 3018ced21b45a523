// For threads whose starter has nobody to tell of a failure.
#pragma once

#include <chrono>
#include <system_error>
#include <thread>

namespace harrow {

// Waits for as long as the system has no thread to give. If that lasts, a caller that is watched
// counts as hung, and its node withdraws until it is over.
template <typename Work>
std::jthread start_thread(const Work& work) {
  while (true) {
    try {
      return std::jthread(work);
    } catch (const std::system_error&) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
}

}  // namespace harrow
