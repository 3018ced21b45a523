#include "base/hang_detection/diagnosis.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <mutex>
#include <thread>

#include "base/file.h"
#include "base/hang_detection/tunables.h"

namespace harrow::hang_detection {
namespace {

using State = ThreadSample::State;
using testing::HasSubstr;

class HangDetection : public testing::Test {
 protected:
  // The ailment after `time`, in which `thread_` changes like this between two looks.
  std::string after(
      Seconds time, const std::function<void()>& change = [] {}) {
    for (const Seconds end = now_ + time; now_ < end; change()) {
      diagnosis_.look({thread_}, now_ += kLookInterval);
    }
    return diagnosis_.ailment();
  }

  // The same for real threads, with the clock made up. Waits until a thread has begun to hang.
  std::string ailment_of_this_process() {
    for (int looks = 0; looks < 20'000 && diagnosis_.ailment().empty(); ++looks) {
      diagnosis_.look(sample_threads(), now_ += kLookInterval);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return diagnosis_.ailment();
  }

  Diagnosis diagnosis_;
  ThreadSample thread_{.id = 7, .name = "compute", .pulse = Pulse{}};
  Seconds now_{};
};

constexpr Seconds kHour{3600}, kSoon = kHungAfter + 2 * kLookInterval;

TEST_F(HangDetection, AStarvedThreadALongStepAndALongWaitAreNotHangs) {
  EXPECT_EQ(after(kHour), "");
  EXPECT_EQ(after(kHour, [&] { thread_.cpu += kLookInterval; }), "");
  thread_.state = State::kAsleep;
  thread_.pulse->waiting = true;
  EXPECT_EQ(after(kHour), "");
  thread_.pulse.reset();
  EXPECT_EQ(after(kHour), "");
}

TEST_F(HangDetection, ADiskThatGetsNowhereIsHungThoughItsThreadWakes) {
  thread_.state = State::kHeld;
  EXPECT_EQ(after(kHour, [&] { ++thread_.pulse->beats; }), "");
  EXPECT_THAT(after(kSoon, [&] { thread_.cpu += Seconds{1e-4}; }), HasSubstr("disk"));
}

TEST_F(HangDetection, ACrawlIsNotExcusedByAWordWithAPeerNowAndThen) {
  int looks = 0;
  const auto crawl = [&] { thread_.state = ++looks % 8 ? State::kHeld : State::kListening; };
  EXPECT_THAT(after(kSoon + 4 * kLookInterval, crawl), HasSubstr("disk"));
}

TEST_F(HangDetection, AThreadThatIsStoppedAgainAndAgainIsHung) {
  thread_.state = State::kStopped;
  EXPECT_THAT(after(kSoon, [&] { thread_.cpu += Seconds{1e-4}; }), HasSubstr("stopped"));
}

TEST_F(HangDetection, TheDiskIsNamedRatherThanTheThreadThatWaitsBehindIt) {
  thread_.state = State::kAsleep;
  const ThreadSample holder{.id = 8, .name = "http-disk", .state = State::kHeld};
  while (now_ < kSoon) diagnosis_.look({thread_, holder}, now_ += kLookInterval);
  EXPECT_THAT(diagnosis_.ailment(), HasSubstr("(http-disk) waited for a disk"));
}

TEST_F(HangDetection, ASlowDiskCrawlsButIsNotHung) {
  thread_.state = State::kHeld;
  EXPECT_EQ(after(kHour, [&] { thread_.pulse->file_bytes += 40 * MiB; }), "");
  EXPECT_FALSE(diagnosis_.symptoms().disk_crawls);
  ++thread_.pulse->beats;
  EXPECT_EQ(after(2 * kSoon, [&] { thread_.pulse->file_bytes += 1 * MiB; }), "");
  EXPECT_TRUE(diagnosis_.symptoms().disk_crawls);
}

TEST_F(HangDetection, AtAnyDelayADiskThatHoldsUpTheWorkCrawlsBeforeItIsHung) {
  thread_.state = State::kHeld;
  thread_.pulse->computes = true;
  for (const double delay : {0.01, 0.1, 0.3, 1.0, 3.0, 10.0, 14.0, 1e6}) {
    for (const bool step_after_each_call : {false, true}) {
      diagnosis_ = {};
      const auto call_the_disk = [&, began = now_] {
        const std::uint64_t calls = (now_ - began).count() / delay;
        thread_.pulse->file_bytes = calls * 64 * KiB;
        if (step_after_each_call) thread_.pulse->beats = calls;
      };
      call_the_disk();
      EXPECT_EQ(after(kCrawlsAfter + 2 * kLookInterval, call_the_disk), "") << delay;
      EXPECT_TRUE(diagnosis_.symptoms().disk_crawls) << delay << " s, " << step_after_each_call;
    }
  }
}

TEST_F(HangDetection, WorkThatIsStoppedAmidItsArithmeticIsNotBlamedOnTheDisk) {
  thread_.pulse->computes = true;
  thread_.state = State::kStopped;
  thread_.stopped_off_disk = true;
  EXPECT_EQ(after(kHour, [&] { ++thread_.pulse->beats; }), "");
  EXPECT_FALSE(diagnosis_.symptoms().disk_crawls);
  EXPECT_THAT(after(kSoon), HasSubstr("was stopped"));
}

TEST_F(HangDetection, ADeadlockIsNotBlamedOnTheDisk) {
  thread_.state = State::kAsleep;
  EXPECT_THAT(after(kSoon), HasSubstr("waited for a lock"));
  EXPECT_FALSE(diagnosis_.symptoms().disk_crawls);
}

TEST_F(HangDetection, WorkThatIsStarvedAndOftenAtTheDiskDoesNotCrawl) {
  thread_.pulse->computes = true;
  for (int looks = 0; looks < 10'000; ++looks) {
    thread_.state = looks % 14 < 7 ? State::kHeld : State::kRunnable;
    ASSERT_EQ(after(kLookInterval), "");
    ASSERT_FALSE(diagnosis_.symptoms().disk_crawls);
  }
}

TEST_F(HangDetection, WorkSpinsOncePastItsAllowanceAndIsHungOnlyLater) {
  thread_.pulse = {.most_cpu_per_beat = kHour, .computes = true};
  const auto run = [&] { thread_.cpu += kLookInterval; };
  after(10 * kHour);  // Starved.
  after(10 * kHour, [&] { run(), thread_.pulse->file_bytes += MiB; });
  ++thread_.pulse->beats;
  after(kLookInterval);
  thread_.cpu += 10 * kHour;  // Its machine was paused.
  after(kHour - 2 * kLookInterval, run);
  EXPECT_FALSE(diagnosis_.symptoms().work_spins);
  EXPECT_EQ(after(4 * kLookInterval, run), "");
  EXPECT_TRUE(diagnosis_.symptoms().work_spins);
  EXPECT_THAT(after(kHungAfter, run), HasSubstr("without getting anywhere"));
}

TEST_F(HangDetection, WorkThatStopsTickingSpinsHoweverLargeItsAllowance) {
  thread_.pulse = {.most_cpu_per_beat = 9 * kHour, .computes = true};
  const auto in_kernel = [&] { thread_.cpu += kLookInterval; };
  const auto run = [&] { in_kernel(), thread_.user_cpu += kLookInterval; };
  EXPECT_EQ(after(kHour, [&] { run(), ++thread_.pulse->ticks; }), "");
  EXPECT_EQ(after(kHour, in_kernel), "");
  EXPECT_EQ(after(kHour), "");  // Starved.
  after(kMostCpuPerTick - kLookInterval, run);
  EXPECT_FALSE(diagnosis_.symptoms().work_spins);
  EXPECT_EQ(after(4 * kLookInterval, run), "");
  EXPECT_TRUE(diagnosis_.symptoms().work_spins);
  EXPECT_THAT(after(kHungAfter, run), HasSubstr("without getting anywhere"));
}

TEST_F(HangDetection, TicksExcuseNeitherAnEndlessLoopNorAHungDisk) {
  thread_.pulse = {.most_cpu_per_beat = kHour, .computes = true};
  after(kHour + kSoon, [&] { thread_.cpu += kLookInterval, ++thread_.pulse->ticks; });
  EXPECT_TRUE(diagnosis_.symptoms().work_spins);
  ++thread_.pulse->beats;
  EXPECT_EQ(after(kHour), "");
  thread_.state = State::kHeld;
  EXPECT_THAT(after(kSoon, [&] { ++thread_.pulse->ticks; }), HasSubstr("disk"));
}

TEST_F(HangDetection, ALoopThatTicksOverrunsLongBeforeItSpins) {
  const auto in_kernel = [&] { thread_.cpu += kLookInterval; };
  const auto ticking = [&] {
    in_kernel(), thread_.user_cpu += kLookInterval, ++thread_.pulse->ticks;
  };
  for (const auto& loop : {std::function(ticking), std::function(in_kernel)}) {
    for (const auto& [allowance, found_after] : {std::pair{kHour / 2, 25}, {9 * kHour, 324}}) {
      diagnosis_ = {};
      thread_.pulse = {.most_cpu_per_beat = allowance, .computes = true};
      after(Seconds{found_after} - kLookInterval, loop);
      EXPECT_LE(diagnosis_.symptoms().overrun, 1);
      after(3 * kLookInterval, loop);
      EXPECT_GT(diagnosis_.symptoms().overrun, 1);
      EXPECT_FALSE(diagnosis_.symptoms().work_spins);
    }
  }
}

TEST_F(HangDetection, WorkThatIsStarvedOrBeatsOrMovesAFileDoesNotOverrun) {
  thread_.pulse = {.most_cpu_per_beat = kHour, .computes = true};
  const auto run = [&] { thread_.cpu += kLookInterval; };
  after(kHour, [&] { thread_.cpu += kLookInterval / 1000; });
  EXPECT_LT(diagnosis_.symptoms().overrun, 1);
  after(kHour, [&] { run(), ++thread_.pulse->beats; });
  EXPECT_LT(diagnosis_.symptoms().overrun, 1);
  after(kHour, [&] { run(), thread_.pulse->file_bytes += MiB; });
  EXPECT_LT(diagnosis_.symptoms().overrun, 1);
}

// A known issue, which is expected to fail: see journal/bugs/N424-a-loop-that-ticks.md.
TEST_F(HangDetection, ALoopThatTicksInTheLongestPiecesIsNotYetFoundWithinAMinute) {
  thread_.pulse = {.most_cpu_per_beat = 9 * kHour, .computes = true};
  after(Seconds{60}, [&] {
    thread_.cpu += kLookInterval;
    thread_.user_cpu += kLookInterval;
    ++thread_.pulse->ticks;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(diagnosis_.symptoms().overrun, 1), "overrun");
}

TEST_F(HangDetection, TheInnermostAllowanceHolds) {
  const WatchedThread watched;
  const auto pulse = [] { return read_pulses().at(::gettid()); };
  {
    const Allowance outer(kHour);
    {
      const Allowance inner(kSoon);
      EXPECT_EQ(pulse().most_cpu_per_beat, kSoon);
    }
    EXPECT_EQ(pulse().most_cpu_per_beat, kHour);
    EXPECT_TRUE(pulse().computes);
  }
  EXPECT_FALSE(pulse().computes);
}

TEST_F(HangDetection, ALoopThatSpinsIsHung) {
  thread_.pulse->most_cpu_per_beat = kHungAfter;
  const auto run = [&] { thread_.cpu += kLookInterval; };
  EXPECT_EQ(after(kHour, [&] { run(), ++thread_.pulse->beats; }), "");
  EXPECT_THAT(after(kSoon + kLookInterval, run), HasSubstr("without getting anywhere"));
}

TEST_F(HangDetection, APauseOfTheWholeProcessIsNotAHang) {
  thread_.state = State::kHeld;
  after(kLookInterval);
  now_ += kHour;
  EXPECT_EQ(after(kLookInterval), "");
}

TEST_F(HangDetection, ANodeThatHangsAgainStaysAwayForLonger) {
  for (Seconds away = kFirstProbation; away <= kLongestProbation; away *= 2) {
    thread_.state = State::kStopped;
    EXPECT_THAT(after(kSoon), HasSubstr("7 (compute) was stopped"));
    thread_.state = State::kRunnable;
    EXPECT_NE(after(away - kLookInterval), "");
    EXPECT_EQ(after(kLookInterval), "");
  }
}

TEST_F(HangDetection, ARealDeadlockIsFound) {
  std::mutex mutex;
  std::unique_lock held(mutex);
  const std::jthread thread([&] {
    const WatchedThread watched;
    const std::lock_guard lock(mutex);
  });
  EXPECT_THAT(ailment_of_this_process(), HasSubstr("waited for a lock"));
  held.unlock();
}

// Opening a pipe sleeps as a call to a file system in user space does.
TEST_F(HangDetection, ARealCallThatNeverReturnsIsFoundOnAnyThread) {
  const TemporaryFolder folder;
  const Path pipe = folder.path() / "pipe";
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  const std::jthread thread([&] { File::open(pipe); });
  EXPECT_THAT(ailment_of_this_process(), HasSubstr("waited for a disk"));
  ::close(::open(pipe.c_str(), O_WRONLY));
}

TEST_F(HangDetection, ALargeFileIsCountedAsItIsWrittenAndSynced) {
  const TemporaryFolder folder;
  const WatchedThread watched;
  const auto counted = [] { return read_pulses().at(::gettid()).file_bytes; };
  File file = File::create(folder.path() / "large");
  file.write(0, std::vector<std::byte>(3 * kLeastBytes));
  EXPECT_EQ(counted(), 3 * kLeastBytes);
  file.sync();
  EXPECT_EQ(counted(), 6 * kLeastBytes);
}

}  // namespace
}  // namespace harrow::hang_detection
