// Keeps this process from starting any thread for a moment, by asking for stacks that cannot be
// had.
#pragma once

#include <pthread.h>

#include <chrono>
#include <latch>
#include <thread>

namespace harrow {

// The destructor waits until the shortage is over.
class ThreadShortage {
 public:
  ThreadShortage() {
    pthread_attr_t impossible;
    pthread_getattr_default_np(&usual_);
    pthread_attr_init(&impossible);
    pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
    pthread_setattr_default_np(&impossible);
    begun_.count_down();
  }

 private:
  pthread_attr_t usual_;
  std::latch begun_{1};
  std::jthread relief_{[this] {
    begun_.wait();
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    pthread_setattr_default_np(&usual_);
  }};
};

}  // namespace harrow
