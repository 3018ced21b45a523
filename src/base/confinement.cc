#include "base/confinement.h"

#include <malloc.h>
#include <time.h>

#include <algorithm>
#include <exception>
#include <optional>
#include <utility>

namespace harrow {
namespace {

// Of a thread's processor time. Planning passes its stopping points over ten times as often, so
// only a loop that lacks one uses this up.
constexpr Seconds kTimeToReachStoppingPoint{2};
// Fewer holes than this are not worth a walk through the heap.
constexpr std::int64_t kLeastBytesToTrim = 512 * KiB;

thread_local Confinement* current_confinement = nullptr;
thread_local const std::stop_token* stop_of_files = nullptr;
// The thread's processor time when it first saw that its work had ended.
thread_local std::optional<Seconds> saw_end_at;

Seconds processor_time_of_thread() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Reading a thread's clock costs as much as ten allocations, so it is read once a kernel's tick.
Seconds recent_processor_time() {
  thread_local timespec last_tick{};
  thread_local Seconds time{};
  timespec tick{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &tick);
  if (tick.tv_nsec != last_tick.tv_nsec || tick.tv_sec != last_tick.tv_sec) {
    last_tick = tick;
    time = processor_time_of_thread();
  }
  return time;
}

// For a thread whose work has ended.
bool is_overdue() {
  const Seconds now = recent_processor_time();
  if (!saw_end_at) saw_end_at = now;
  return now - *saw_end_at > kTimeToReachStoppingPoint;
}

// A second exception on the way out would end the process.
bool may_throw() {
  return std::uncaught_exceptions() == 0;
}

template <typename T>
void raise_to(std::atomic<T>& most, T value) {
  for (T known = most; known < value && !most.compare_exchange_weak(known, value);) {
  }
}

}  // namespace

Confinement::Confinement(Grant grant, std::stop_token stop)
    : grant_(std::move(grant)), stop_(std::move(stop)) {}

Confinement* Confinement::current() {
  return current_confinement;
}

bool Confinement::counts_memory() {
  Confinement probe([](Bytes needed) { return needed; }, {});
  const Confined confined(&probe);
  ::operator delete(::operator new(1));
  return probe.peak() > 0;
}

void Confinement::allow(Seconds processor_time) {
  time_limit_ = processor_time_of_thread() + processor_time;
  timed_thread_ = std::this_thread::get_id();
}

void Confinement::take(Bytes bytes) {
  look_at_time_and_stop();
  if (bytes >= kLargeBlockBytes) {
    large_ += bytes;
  } else {
    raise_to<std::int64_t>(most_small_, small_ += bytes);
  }
  const bool fits = held() <= granted_ || make_room();
  raise_to(peak_, held());
  const bool fails = !fits || (breach_ != Breach::Kind::kNone && is_overdue());
  if (!fails || !may_throw()) return;
  give_back(bytes);
  throw Breach(breach_);
}

void Confinement::give_back(Bytes bytes) {
  (bytes >= kLargeBlockBytes ? large_ : small_) -= bytes;
}

void Confinement::heed() {
  look_at_time_and_stop();
  if (breach_ != Breach::Kind::kNone && may_throw()) throw Breach(breach_);
}

void Confinement::look_at_time_and_stop() {
  if (stop_.stop_requested()) end(Breach::Kind::kStopped);
  const bool timed = timed_thread_ == std::this_thread::get_id();
  if (timed && recent_processor_time() > time_limit_) end(Breach::Kind::kTime);
}

// The first cause stands.
void Confinement::end(Breach::Kind kind) {
  Breach::Kind none = Breach::Kind::kNone;
  breach_.compare_exchange_strong(none, kind);
}

// The work may free what was allocated before it began.
Bytes Confinement::held() const {
  return std::max<std::int64_t>(large_ + most_small_, 0);
}

bool Confinement::make_room() {
  const Confined free_to_allocate(nullptr);
  const std::lock_guard lock(granting_);
  if (most_small_ - small_ >= kLeastBytesToTrim) {
    most_small_ = small_.load();
    ::malloc_trim(0);
  }
  const Bytes needed = held();
  if (needed > granted_ && breach_ != Breach::Kind::kMemory) granted_ = grant_(needed);
  if (needed <= granted_) return true;
  end(Breach::Kind::kMemory);
  return false;
}

Confined::Confined(Confinement* confinement)
    : before_(std::exchange(current_confinement, confinement)) {
  if (confinement) saw_end_at.reset();
}

Confined::~Confined() {
  current_confinement = before_;
}

FilesStoppedBy::FilesStoppedBy(std::stop_token stop)
    : stop_(std::move(stop)), before_(std::exchange(stop_of_files, &stop_)) {}

FilesStoppedBy::~FilesStoppedBy() {
  stop_of_files = before_;
}

void heed_confinement() {
  if (current_confinement) current_confinement->heed();
  if (stop_of_files && stop_of_files->stop_requested() && may_throw()) {
    throw Breach(Breach::Kind::kStopped);
  }
}

}  // namespace harrow
