#include "base/cores.h"

#include <gtest/gtest.h>

#include <thread>

namespace harrow {
namespace {

TEST(Cores, BindingHoldsAThreadAndThoseItStartsButNoOther) {
  const std::vector<unsigned> all = allowed_cores();
  ASSERT_FALSE(all.empty());
  const std::vector<unsigned> last{all.back()};
  std::thread([&] {
    bind_thread(last);
    std::thread([&] { EXPECT_EQ(allowed_cores(), last); }).join();
  }).join();
  EXPECT_EQ(allowed_cores(), all);
}

TEST(Cores, CoresThatDoNotExistBindNothing) {
  const std::vector<unsigned> all = allowed_cores();
  bind_thread(std::vector{1'000'000u});
  EXPECT_EQ(allowed_cores(), all);
}

}  // namespace
}  // namespace harrow
