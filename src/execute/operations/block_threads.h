// Takes a member's blocks through a phase, on several threads at once if the plan says so.
//
// Threads that share one block meet at the end of each pass, and hand its data from cache to cache.
// Where the memory allows, each takes whole blocks instead, with a workspace of its own. They then
// meet only to use what a member has just one of: the pool, the transport and the supervisor.
#pragma once

#include <exception>
#include <functional>
#include <mutex>

#include "execute/context.h"

namespace harrow {

// What the work on one block has to itself.
struct BlockScratch {
  std::span<std::byte> workspace;
  Workers& workers;  // They share the block's passes.
  std::vector<Part> input, operands;
};

class BlockThreads {
 public:
  using Work = std::function<void(std::uint64_t block, BlockScratch& scratch)>;

  BlockThreads(Context& context, const Phase& phase) : context_(context), phase_(phase) {}

  // Blocks are begun in ascending order, and may end in any.
  void for_each_block(const Work& work);

  // One of the equal parts of the member's workspace, of which each block in hand has one.
  std::span<std::byte> workspace_of(unsigned thread) const;

  // Calls `action` while no other thread is in here. Once one has thrown, all later calls throw the
  // same, since it may have left its work half done.
  void exclusively(const std::function<void()>& action);

 private:
  Context& context_;
  const Phase& phase_;
  std::mutex mutex_;
  std::exception_ptr failure_;
};

}  // namespace harrow
