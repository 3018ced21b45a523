// Deals blocks so that a gang's members finish each phase together. No I/O.
//
// A member's *load* is the time in which it computed its blocks, and any time by which its links
// ended later than most members'. Its *cost* is its load for a flop, against the median member's,
// and averaged over the last few reviews. But where even the largest load leaves much of the time
// unexplained, equal links set the pace, and more blocks for a quick member would only make the
// others wait for its link. So no member counts as quicker than the links seem to be.
//
// Moving blocks takes time, and a slow spell may pass. So the gang moves them once it has lost as
// much time to its present shares as the move will take, at the rate that the gang has been
// sending.
#pragma once

#include <functional>
#include <vector>

#include "execute/dealing/dealer.h"
#include "plan/weights.h"

namespace harrow {

// Whether the blocks of such a program can change hands between checkpoints.
bool can_be_dealt_again(const Program& program);

// The memory with which a member that begins with `share` has all the room that it would take.
Bytes memory_for_dealing(const Program& program, BlockShare share);

class PaceDealer : public Dealer {
 public:
  struct News {
    std::function<void(const Weights&)> on_deal;
    std::function<void(const std::vector<double>& costs)> on_review;  // On rank 0.
  };

  // The member begins with `share`, and may use `allowance` for a larger one.
  PaceDealer(const Program& program, BlockShare share, Bytes allowance, News news);
  // For a member with `room`, in those units.
  PaceDealer(ShareUnits units, std::uint64_t room) : units_(units), room_(room) {}

  BlockShare room() const override { return {room_, units_.whole}; }
  bool wants_review(const Effort& own) override;
  std::optional<Weights> deal(std::span<const Effort> efforts, const Weights& present,
                              Bytes bytes) override;
  void dealt(const Weights& weights, Seconds took) override;

 private:
  ShareUnits units_;
  std::uint64_t room_ = 0;
  News news_;
  std::vector<Effort> reviewed_;
  std::vector<double> costs_;
  Seconds lost_{};          // To the present shares.
  Seconds last_move_{};     // As the gang's traffic suggested,
  double move_factor_ = 1;  // and how many times as long it took.
};

}  // namespace harrow
