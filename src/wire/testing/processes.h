// For benchmarks: one function run in several processes, which share a barrier and a notice board.
#pragma once

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <functional>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace harrow {

class Processes {
 public:
  explicit Processes(Rank count) : count_(count) {
    void* shared = ::mmap(nullptr, (count + 1) * kNoticeSize, PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    HARROW_CHECK(shared != MAP_FAILED);
    barrier_ = static_cast<pthread_barrier_t*>(shared);
    pthread_barrierattr_t across_processes;
    pthread_barrierattr_init(&across_processes);
    pthread_barrierattr_setpshared(&across_processes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(barrier_, &across_processes, count);
  }

  // Returns how many of the processes crashed, or were still running after `limit`.
  Rank run(Seconds limit, const std::function<void(Rank)>& body) {
    for (Rank rank = 0; rank < count_; ++rank) {
      if (::fork() != 0) continue;
      ::alarm(limit.count());
      rank_ = rank;
      body(rank);
      std::fflush(stdout);
      ::_exit(0);
    }
    Rank crashed = 0;
    for (int status = 0; ::wait(&status) > 0;) {
      if (WIFSIGNALED(status)) fmt::print("a process ended by: {}\n", strsignal(WTERMSIG(status)));
      crashed += status != 0;
    }
    return crashed;
  }

  void meet() { pthread_barrier_wait(barrier_); }

  // Every process gives one value, and gets all of them, by rank.
  template <typename T>
  std::vector<T> share(const T& value) {
    const std::string bytes = encode(value);
    const std::size_t size = bytes.size();
    HARROW_CHECK(sizeof size + size <= kNoticeSize);
    std::memcpy(notice(rank_), &size, sizeof size);
    std::memcpy(notice(rank_) + sizeof size, bytes.data(), size);
    meet();
    std::vector<T> values;
    for (Rank rank = 0; rank < count_; ++rank) {
      std::size_t length = 0;
      std::memcpy(&length, notice(rank), sizeof length);
      values.push_back(decode<T>({notice(rank) + sizeof length, length}));
    }
    meet();
    return values;
  }

  struct Cost {
    double seconds = 0;      // Until the last process finished.
    double cpu_seconds = 0;  // Of them all.
  };

  Cost measure(const std::function<void()>& work) {
    meet();
    const Clock::time_point began = Clock::now();
    const double cpu_before = cpu_seconds();
    work();
    meet();
    Cost cost{Seconds(Clock::now() - began).count()};
    for (const double used : share(cpu_seconds() - cpu_before)) cost.cpu_seconds += used;
    return cost;
  }

  // A loopback address for this process alone.
  std::string own_ip() const { return fmt::format("127.77.{}.{}", rank_ / 250, 1 + rank_ % 250); }

 private:
  static constexpr Bytes kNoticeSize = 256 * KiB;

  static double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
  char* notice(Rank rank) { return reinterpret_cast<char*>(barrier_) + (rank + 1) * kNoticeSize; }

  Rank count_;
  Rank rank_ = 0;
  pthread_barrier_t* barrier_;
};

}  // namespace harrow
