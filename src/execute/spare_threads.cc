#include "execute/spare_threads.h"

#include <utility>

namespace harrow {
namespace {

// Starting and ending a thread takes as long as moving this.
constexpr Bytes kLeastBytesPerThread = 256 * KiB;

thread_local SpareThreads* current = nullptr;

}  // namespace

SpareThreads::SpareThreads(unsigned threads)
    : threads_(threads), before_(std::exchange(current, this)) {}

SpareThreads::~SpareThreads() {
  current = before_;
}

Workers& SpareThreads::for_moving(Bytes size) {
  static thread_local Workers alone(1);
  if (!current || size < current->threads_ * kLeastBytesPerThread) return alone;
  if (!current->workers_) current->workers_.emplace(current->threads_);
  return *current->workers_;
}

void SpareThreads::share_out(Bytes size, const std::function<void(ThreadShare)>& work) {
  Workers& workers = for_moving(size);
  workers.for_each(workers.threads(), [&](std::uint64_t number) {
    work({number, workers.threads()});
  });
}

}  // namespace harrow
