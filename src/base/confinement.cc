#include "base/confinement.h"

#include <malloc.h>
#include <time.h>

#include <algorithm>
#include <exception>
#include <utility>

namespace harrow {
namespace {

// Reading a thread's clock costs as much as ten allocations.
constexpr unsigned kAllocationsPerClockReading = 256;
// Fewer holes than this are not worth a walk through the heap.
constexpr std::int64_t kLeastBytesToTrim = 512 * KiB;

thread_local Confinement* current_confinement = nullptr;
thread_local const std::stop_token* stop_of_files = nullptr;
thread_local unsigned allocations = 0;

Seconds processor_time_of_thread() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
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
  if (++allocations % kAllocationsPerClockReading == 0 || stop_.stop_requested()) heed();
  throw_if_breached();
  if (bytes >= kLargeBlockBytes) {
    large_ += bytes;
  } else {
    raise_to<std::int64_t>(most_small_, small_ += bytes);
  }
  if (held() > granted_) make_room();
  raise_to(peak_, held());
  if (breach_ == Breach::Kind::kNone || std::uncaught_exceptions() > 0) return;
  give_back(bytes);
  throw Breach(breach_);
}

void Confinement::give_back(Bytes bytes) {
  (bytes >= kLargeBlockBytes ? large_ : small_) -= bytes;
}

void Confinement::heed() {
  if (breach_ == Breach::Kind::kNone) {
    const bool timed = timed_thread_ == std::this_thread::get_id();
    if (timed && processor_time_of_thread() > time_limit_) breach_ = Breach::Kind::kTime;
    if (stop_.stop_requested()) breach_ = Breach::Kind::kStopped;
  }
  throw_if_breached();
}

// The work may free what was allocated before it began.
Bytes Confinement::held() const {
  return std::max<std::int64_t>(large_ + most_small_, 0);
}

void Confinement::make_room() {
  const Confined free_to_allocate(nullptr);
  const std::lock_guard lock(granting_);
  if (most_small_ - small_ >= kLeastBytesToTrim) {
    most_small_ = small_.load();
    ::malloc_trim(0);
  }
  const Bytes needed = held();
  if (needed <= granted_ || breach_ != Breach::Kind::kNone) return;
  granted_ = grant_(needed);
  if (needed > granted_) breach_ = Breach::Kind::kMemory;
}

// A second exception on the way out would end the process.
void Confinement::throw_if_breached() const {
  if (breach_ != Breach::Kind::kNone && std::uncaught_exceptions() == 0) throw Breach(breach_);
}

Confined::Confined(Confinement* confinement)
    : before_(std::exchange(current_confinement, confinement)) {}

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
  if (stop_of_files && stop_of_files->stop_requested() && std::uncaught_exceptions() == 0) {
    throw Breach(Breach::Kind::kStopped);
  }
}

}  // namespace harrow
