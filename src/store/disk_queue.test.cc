#include "store/disk_queue.h"

#include <gtest/gtest.h>

#include <future>
#include <memory>
#include <optional>
#include <thread>

#include "base/error.h"

namespace harrow::store {
namespace {

using namespace std::chrono_literals;

constexpr DiskPace kPace{Seconds{0.05}, Seconds{3600}, 4 * MiB, 64 * MiB};

class DiskTurns : public ::testing::Test {
 protected:
  std::future<void> take_turn(const DiskPace& pace, Bytes size, std::stop_token stop = {}) {
    return std::async(std::launch::async,
                      [=, this] { const DiskQueue::Turn turn(*queue_, pace, size, stop); });
  }

  const std::unique_ptr<DiskQueue> queue_ = std::make_unique<DiskQueue>();
};

TEST_F(DiskTurns, TwoOfAnySizeFitAndAThirdWaits) {
  const DiskQueue::Turn first(*queue_, kPace, 10 * GiB);
  std::optional<DiskQueue::Turn> second(std::in_place, *queue_, kPace, 10 * GiB);
  auto third = take_turn(kPace, MiB);
  EXPECT_EQ(third.wait_for(50ms), std::future_status::timeout);
  second.reset();
  third.get();
}

TEST_F(DiskTurns, ThoseOfAPausedProcessLapse) {
  DiskPace pace = kPace;
  pace.lapse = 50ms;
  const DiskQueue::Turn first(*queue_, pace, GiB), second(*queue_, pace, GiB);
  EXPECT_EQ(take_turn(pace, MiB).wait_for(60s), std::future_status::ready);
}

TEST_F(DiskTurns, OneThatIsStoppedLeavesItsPlace) {
  const DiskQueue::Turn first(*queue_, kPace, GiB);
  {
    const DiskQueue::Turn second(*queue_, kPace, GiB);
    std::stop_source stop;
    auto third = take_turn(kPace, GiB, stop.get_token());
    stop.request_stop();
    EXPECT_THROW(third.get(), Unavailable);
  }
  take_turn(kPace, GiB).get();
}

TEST_F(DiskTurns, TheWindowFollowsWhatTheDiskFinishesInTime) {
  DiskPace pace = kPace;
  const auto window_after_turns = [&](Seconds target) {
    pace.target = target;
    for (int count = 0; count < 30; ++count) {
      DiskQueue::Turn turn(*queue_, pace, MiB);
      std::this_thread::sleep_for(1ms);
      turn.finish();
    }
    return queue_->window(pace);
  };
  EXPECT_EQ(window_after_turns(1h), kPace.most_window);
  EXPECT_EQ(window_after_turns(1us), kPace.least_window);
}

}  // namespace
}  // namespace harrow::store
