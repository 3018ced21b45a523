#include "base/start_thread.h"

#include <gtest/gtest.h>

#include "base/testing/thread_shortage.h"

namespace harrow {
namespace {

TEST(StartThread, WaitsUntilTheSystemHasOneToGive) {
  bool has_run = false;
  const ThreadShortage shortage;
  start_thread([&] { has_run = true; }).join();
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace harrow
