#include "base/start_thread.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>

namespace harrow {
namespace {

TEST(StartThread, WaitsUntilTheSystemHasOneToGive) {
  pthread_attr_t usual, impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
  std::atomic<bool> refused = false, has_run = false;
  const std::jthread relief([&] {
    refused.wait(false);
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    pthread_setattr_default_np(&usual);
  });
  pthread_setattr_default_np(&impossible);
  EXPECT_THROW(std::jthread([] {}), std::system_error);
  refused = true;
  refused.notify_one();
  start_thread([&] { has_run = true; }).join();
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace harrow
