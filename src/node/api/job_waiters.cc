#include "node/api/job_waiters.h"

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "base/rest.h"
#include "base/start_thread.h"
#include "ledger/jobs/keys.h"
#include "ledger/tunables.h"
#include "node/api/later_reads.h"
#include "node/tunables.h"

namespace harrow {
namespace {

Clock::time_point from_now(Seconds time) {
  return Clock::now() + std::chrono::duration_cast<Clock::duration>(time);
}

}  // namespace

JobWaiters::JobWaiters(Ledger& ledger, std::function<std::size_t()> cluster_size)
    : ledger_(ledger), cluster_size_(std::move(cluster_size)) {}

JobWaiters::~JobWaiters() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.stop();
}

void JobWaiters::wait(const JobId& job, Revision seen, Seconds patience, Answer answer,
                      std::stop_token hurry) {
  auto on_hurry = std::make_unique<OnHurry>(hurry, [this, job] { look_for_hurried(job); });
  const Seconds recheck = kIntervalScaling.stretch(kWaitRecheck, cluster_size_());
  const std::lock_guard lock(mutex_);
  const Clock::time_point deadline = from_now(patience);
  const Clock::time_point look = seen < heard_up_to_ || hurry.stop_requested()
                                     ? Clock::now()
                                     : std::min(deadline, from_now(recheck));
  waiters_.emplace(job, Waiter{deadline, look, std::move(answer), hurry, std::move(on_hurry)});
  if (!std::exchange(serving_, true)) thread_.post([this] { serve(); });
  changed_.notify_one();
}

void JobWaiters::serve() {
  const auto watcher = start_thread([this](std::stop_token stop) { follow_ends(stop); });
  while (const std::optional<JobId> job = next_due()) look_at(*job);
}

void JobWaiters::follow_ends(std::stop_token stop) {
  do {
    try {
      const Revision start = ledger_.read_page({.prefix = job_keys::kEnds, .limit = 1}).revision;
      look_now(start, [](const JobId&) { return true; });  // For the ends that came before `start`.
      const auto on_end = [this](const JobId& ended, Revision revision) {
        look_now(revision, [&](const JobId& job) { return job == ended; });
      };
      watch_job_ends(ledger_, start, on_end, stop);
    } catch (const Error&) {
      // The waiters' own next look will meet the same trouble, and report it.
    }
  } while (rest(kRetryInterval, stop));
}

void JobWaiters::look_now(Revision news, const std::function<bool(const JobId&)>& concerned) {
  const std::lock_guard lock(mutex_);
  heard_up_to_ = news;
  for (auto& [job, waiter] : waiters_) {
    if (concerned(job)) waiter.next_look = Clock::now();
  }
  changed_.notify_one();
}

void JobWaiters::look_for_hurried(const JobId& job) {
  const std::lock_guard lock(mutex_);
  for (auto [waiter, end] = waiters_.equal_range(job); waiter != end; ++waiter) {
    if (waiter->second.hurry.stop_requested()) waiter->second.next_look = Clock::now();
  }
  changed_.notify_one();
}

// Nothing once there has been no waiter for a while.
std::optional<JobId> JobWaiters::next_due() {
  std::unique_lock lock(mutex_);
  while (changed_.wait_for(lock, kWatchLinger, [&] { return stopping_ || !waiters_.empty(); }) &&
         !stopping_) {
    const auto& [job, waiter] = *std::ranges::min_element(
        waiters_, {}, [](const auto& entry) { return entry.second.next_look; });
    const Clock::time_point due = waiter.next_look;
    if (due <= Clock::now()) return job;
    changed_.wait_until(lock, due);
  }
  serving_ = false;
  return std::nullopt;
}

// A read may answer only the requests that arrived before it began. A later client may have seen
// more progress on another node, and progress must never go back.
void JobWaiters::look_at(const JobId& job) {
  const Seconds recheck = kIntervalScaling.stretch(kWaitRecheck, cluster_size_());
  std::vector<Waiters::iterator> asked;
  {
    const std::lock_guard lock(mutex_);
    for (auto [waiter, end] = waiters_.equal_range(job); waiter != end; ++waiter) {
      waiter->second.next_look = std::min(waiter->second.deadline, from_now(recheck));
      asked.push_back(waiter);
    }
  }
  try {
    const std::optional<JobStatus> status = read_job_status(ledger_, job);
    LaterReads later(ledger_);
    for (const Waiters::iterator waiter : asked) {
      const bool goes_on = status && !status->ended_at && Clock::now() < waiter->second.deadline &&
                           !waiter->second.hurry.stop_requested();
      if (!goes_on) take(waiter)([&] { return status; }, later);
    }
  } catch (const std::exception&) {
    fail_all(std::current_exception());
  }
}

JobWaiters::Answer JobWaiters::take(Waiters::iterator waiter) {
  std::unique_lock lock(mutex_);
  Waiters::node_type taken = waiters_.extract(waiter);
  lock.unlock();
  return std::move(taken.mapped().answer);
}

// Each further read would take seconds to fail likewise, and other nodes may do better.
void JobWaiters::fail_all(std::exception_ptr failure) {
  Waiters all;
  {
    const std::lock_guard lock(mutex_);
    all.swap(waiters_);
  }
  LaterReads later(ledger_);
  for (const auto& [job, waiter] : all) {
    waiter.answer([&]() -> std::optional<JobStatus> { std::rethrow_exception(failure); }, later);
  }
}

}  // namespace harrow
