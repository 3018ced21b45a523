// Keeps this process from starting any thread for a moment, by asking for stacks that cannot be
// had.
#pragma once

#include <gtest/gtest.h>
#include <pthread.h>

#include <chrono>
#include <latch>
#include <thread>

namespace harrow {

// The destructor waits until the shortage is over.
class ThreadShortage {
 public:
  explicit ThreadShortage(bool until_destroyed = false) {
    pthread_attr_t impossible;
    pthread_getattr_default_np(&usual_);
    pthread_attr_init(&impossible);
    pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
    pthread_setattr_default_np(&impossible);
    EXPECT_THROW(std::jthread([] {}), std::system_error);
    if (!until_destroyed) waning_.count_down();
  }

  ~ThreadShortage() {
    if (!waning_.try_wait()) waning_.count_down();
  }

 private:
  pthread_attr_t usual_;
  std::latch waning_{1};
  std::jthread relief_{[this] {
    waning_.wait();
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    pthread_setattr_default_np(&usual_);
  }};
};

}  // namespace harrow
