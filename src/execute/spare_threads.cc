#include "execute/spare_threads.h"

#include <optional>
#include <utility>

namespace harrow {
namespace {

// Waking a thread takes as long as moving this.
constexpr Bytes kLeastBytesPerThread = 128 * KiB;

thread_local unsigned given = 0;
thread_local Workers alone(1);
thread_local std::optional<Workers> all, two;

}  // namespace

SpareThreads::SpareThreads(unsigned threads) : before_(std::exchange(given, threads)) {}

SpareThreads::~SpareThreads() {
  given = before_;
}

Workers& SpareThreads::for_moving(Bytes size) {
  if (given < 2 || size < given * kLeastBytesPerThread) return alone;
  return all && all->threads() == given ? *all : all.emplace(given);
}

Workers& SpareThreads::pair() {
  if (given < 2) return alone;
  return two ? *two : two.emplace(2);
}

bool SpareThreads::are_given() {
  return given > 0;
}

void SpareThreads::dismiss() {
  all.reset();
  two.reset();
}

void SpareThreads::share_out(Bytes size, const std::function<void(ThreadShare)>& work) {
  Workers& workers = for_moving(size);
  workers.for_each(workers.threads(), [&](std::uint64_t number) {
    work({number, workers.threads()});
  });
}

}  // namespace harrow
