// Every exchange waits for the gang's slowest member. So now and then a gang *reviews* its members'
// shares, and hands blocks from the slow ones to the others, with no checkpoint and no new gang.
//
// The dealer decides, and review.h carries that out. Only rank 0's dealer is asked, so members need
// not agree on how. See journal/decisions/dealing-while-running.md.
#pragma once

#include <optional>
#include <span>

#include "base/units.h"
#include "plan/block_map.h"

namespace harrow {

// What a member has done since its gang began. It travels as it lies in memory.
struct Effort {
  double flops = 0;     // On its own blocks,
  Seconds computing{};  // the time that those took,
  Seconds time{};       // and the same with their traffic: see link_ends.h.
  Seconds working{};    // All its time, but for checkpoints.
  Bytes bytes_sent = 0;
  BlockShare room;  // The largest share that it can hold.
};

class Dealer {
 public:
  virtual ~Dealer() = default;

  // This member's. It never changes, and its pool can grow that far.
  virtual BlockShare room() const = 0;

  // Asked on rank 0 at each of the gang's votes.
  virtual bool wants_review(const Effort& own) = 0;

  // On rank 0: new weights, which give each member at most its room or its present share.
  // `efforts` are by rank, and all blocks together now take `bytes`.
  virtual std::optional<Weights> deal(std::span<const Effort> efforts, const Weights& present,
                                      Bytes bytes) = 0;

  // On every member, once all blocks lie by these weights, which took so long.
  virtual void dealt(const Weights& weights, Seconds took) = 0;
};

}  // namespace harrow
