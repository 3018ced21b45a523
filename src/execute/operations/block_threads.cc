#include "execute/operations/block_threads.h"

#include <atomic>

#include "base/hang_detection/watched_thread.h"

namespace harrow {

void BlockThreads::for_each_block(const Work& work) {
  const BlockRange mine = context_.block_map.owned(context_.rank, volume(phase_.block_modes));
  std::atomic<std::uint64_t> next = mine.begin;
  const auto take_blocks = [&](BlockScratch scratch) {
    for (std::uint64_t block = next++; block < mine.end; block = next++) work(block, scratch);
  };

  if (phase_.blocks_at_once == 1) return take_blocks({workspace_of(0), context_.workers});

  const unsigned threads = std::min(phase_.blocks_at_once, context_.workers.threads());
  context_.workers.for_each(threads, [&](std::uint64_t thread) {
    Workers alone(1);
    take_blocks({workspace_of(thread), alone});
  });
}

std::span<std::byte> BlockThreads::workspace_of(unsigned thread) const {
  const std::span<std::byte> workspace = context_.values.workspace();
  if (phase_.blocks_at_once == 1) return workspace;
  const Bytes each = workspace.size() / phase_.blocks_at_once / Pool::kGrain * Pool::kGrain;
  return workspace.subspan(thread * each, each);
}

void BlockThreads::exclusively(const std::function<void()>& action) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) {
    // The holder may itself be waiting, for a checkpoint to let go of the pool.
    const hang_detection::Waiting for_holder;
    lock.lock();
  }
  if (failure_) std::rethrow_exception(failure_);
  try {
    action();
  } catch (...) {
    failure_ = std::current_exception();
    throw;
  }
}

}  // namespace harrow
