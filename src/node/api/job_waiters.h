// Requests that wait for a job to end. However many there are, they take two threads and one watch
// of the ledger, and none while nobody waits.
//
// The watch only says when to look: every answer comes from a linearizable read.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>

#include "ledger/jobs/status.h"
#include "wire/server/thread_lane.h"

namespace harrow {

class JobWaiters {
 public:
  // Gives the job, or nothing if it has been deleted. Throws if the ledger could not be read.
  using Reading = std::function<std::optional<JobStatus>()>;
  // The ledger is for checking the answer: see later_reads.h.
  using Answer = std::function<void(const Reading&, Ledger&)>;

  JobWaiters(Ledger& ledger, std::function<std::size_t()> cluster_size);
  ~JobWaiters();  // Drops the answers that are still owed.

  // Answers once the job has ended, or `patience` has run out, or `hurry` stops. The answer must
  // not throw. The job was `seen` unfinished at that revision, which usually spares a read.
  void wait(const JobId& job, Revision seen, Seconds patience, Answer answer,
            std::stop_token hurry = {});

 private:
  using OnHurry = std::stop_callback<std::function<void()>>;
  struct Waiter {
    Clock::time_point deadline;
    Clock::time_point next_look;
    Answer answer;
    std::stop_token hurry;
    std::unique_ptr<OnHurry>
        on_hurry;  // It takes the mutex, so it must not be destroyed under that.
  };
  using Waiters = std::multimap<JobId, Waiter>;

  void serve();
  void follow_ends(std::stop_token stop);
  void look_now(Revision news, const std::function<bool(const JobId&)>& concerned);
  void look_for_hurried(const JobId& job);
  std::optional<JobId> next_due();
  void look_at(const JobId& job);
  Answer take(Waiters::iterator waiter);
  void fail_all(std::exception_ptr failure);

  Ledger& ledger_;
  const std::function<std::size_t()> cluster_size_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Waiters waiters_;           // Only the serving thread removes any.
  Revision heard_up_to_ = 0;  // The watch will not tell of an end at or before this one.
  bool serving_ = false;
  bool stopping_ = false;
  wire::ThreadLane thread_{"waiters", 1};
};

}  // namespace harrow
