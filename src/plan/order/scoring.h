// What the search minimises: a cheap estimate of a tree's time, or its flops. Only lay_out() knows
// the real cost, so this need only rank trees well enough to pick a few finalists.
#pragma once

#include <algorithm>
#include <cmath>
#include <compare>

#include "plan/order/tunables.h"
#include "plan/plan.h"
#include "tensor/tunables.h"

namespace harrow::order {

// Elements of a step's three tensors.
struct StepSizes {
  double left = 0;
  double right = 0;
  double result = 0;
  double summed = 0;  // Width of the indices that it sums.

  double elements() const { return left + right + result; }
  double operand() const { return std::min(left, right); }
  double running() const { return std::max({left, right, result}); }
  // The running tensor before the step or after it. A stem stores it, or sends it, where it is
  // less.
  double at_rest() const { return std::min(std::max(left, right), result); }
};

// A sliced tree, summed up.
struct Totals {
  double work = 0;          // Of all slices, by Scoring::step_work().
  double squared_work = 0;  // The sum of the squares of the steps' parts of it.
  double exchanging = 0;    // Work besides, if a large gang runs it: by Scoring::step_exchanging().
  double slices = 1;
  double width = 0;                // Of a slice's largest tensor.
  double peak_width = 0;           // log2 of the most elements that are live at once.
  double least_peak_width = 0;     // Likewise, in the leanest layout that there could be.
  bool has_large_operand = false;  // Whether some step's smaller tensor is over kLargeOperand.

  // Whether the search's estimate can be trusted to rank the two. If not, only layouts can.
  bool resembles(const Totals& other) const {
    return std::abs(width - other.width) < kDistinctWidth &&
           has_large_operand == other.has_large_operand;
  }

  // The work of a step, averaged with its own work for a weight.
  double typical_step() const { return squared_work / work; }

  // Whether the work is spread over many steps, as in a sweep of a long network.
  bool is_long() const { return work * work > kLongSteps * squared_work; }
};

struct Score {
  double excess = 0;   // Bits by which the tree is too wide. Fitting comes before all else.
  double seconds = 0;  // When ranking by flops, as if all cores ran at the speed of zgemm.

  auto operator<=>(const Score&) const = default;
};

// Whether slicing has multiplied the work beyond reason, to a job of this `time`.
inline bool is_oversliced(double overhead, Seconds time) {
  return overhead > kAbsurdOverhead && time > kAbsurdOverheadTime;
}

class Scoring {
 public:
  Scoring(const ClusterProfile& profile, const PlanOptions& options,
          ElementType element = ElementType::kComplex128);

  // In multiply-adds of complex doubles: as many as take the time of the step's own, and of moving
  // its elements. When ranking by flops they are a plain count.
  double step_work(double multiply_adds, const StepSizes& sizes) const {
    const double elements = sizes.elements();
    if (objective_ == Objective::kFlops) return multiply_adds + kTieBreakElement * elements;
    return multiply_add_weight_ * multiply_adds + element_weight_ * moving(sizes) * elements +
           kStepOverhead;
  }

  // In multiply-adds too: what sending takes when the step's tensors are spread over a large gang.
  // A distributed index must become local before it is summed, so a stem exchanges its tensor once
  // for every so many summed. A multiply lays out all three tensors anew, and then sends panels.
  double step_exchanging(double multiply_adds, const StepSizes& sizes) const {
    if (sizes.running() <= kLeastShare) return 0;
    const double sent = sizes.operand() <= replicated_
                            ? sizes.at_rest() * std::min(1.0, sizes.summed / kSummedPerExchange)
                            : sizes.elements() + multiply_adds * panel_traffic_;
    return sent * sent_element_;
  }

  // The same scores, but annealing then keeps away from large operands. They need more memory and
  // more traffic than the estimate shows.
  Scoring wary_of_large_operands() const;

  // What annealing multiplies the step's work by.
  double aversion(const StepSizes& sizes) const {
    return std::clamp(sizes.operand() / kLargeOperand, 1.0, most_aversion_);
  }

  // Whether the step needs a gang, and so is sure to pay for that.
  bool must_exchange(const StepSizes& sizes) const { return sizes.running() > node_elements_; }

  // Elements held during the step. A tensor absorbs a replicated operand in place.
  double step_elements(const StepSizes& sizes) const;

  // The same if its running tensor may be far narrower between phases. A multiply's never is.
  double least_step_elements(const StepSizes& sizes) const;

  // How often a step that touches no sliced index runs: once on each gang. If the step needs
  // a gang, the layout can make that as large as the cluster.
  double invariant_repeats(double slices, const StepSizes& sizes) const {
    return must_exchange(sizes) ? 1 : std::min(slices, most_gangs_);
  }

  Score score(const Totals& totals) const;

  // The fewest nodes whose memory holds a slice, or all of them if none do.
  double least_gang(const Totals& totals) const;

  // What a plan's time is multiplied by, for the fewest nodes that it can run on.
  double holding_penalty(double least_gang) const;

  // No further slicing of the tree can bring its score below this.
  double least_seconds(const Totals& totals) const;

  // Whether lay_out() might fit the tree after all: a tensor that lives only inside a phase is
  // never whole.
  bool might_fit(const Totals& totals) const;

  // Whether the tree is as narrow as the user asked.
  bool narrow_enough(const Totals& totals) const {
    return totals.width <= max_width_ + kWidthTolerance;
  }

  // Whether the plan is for real nodes, and so is refused if it takes absurdly long.
  bool limits_time() const { return objective_ == Objective::kTime && std::isfinite(node_width_); }

  // log2 of the most elements that a long stretch of steps should touch: those of one node, if
  // sending them is dear. Otherwise infinite.
  double local_width() const { return local_width_; }

  // log2 of the most elements that surely fit the whole cluster.
  double cluster_width() const { return cluster_width_; }

  // How many times faster the links are taken to be than they are. Every estimate may be so much
  // too low, with no fault of its tree.
  double link_optimism() const { return link_optimism_; }

  double cores() const { return cores_; }

  double min_slices() const { return min_slices_; }

 private:
  // For each element of a step. A large operand leaves its tile little room for other steps, and
  // one that leaves none for its like counts as a panel.
  static double moving(const StepSizes& sizes) {
    const double operand = sizes.operand();
    if (sizes.elements() <= kCachedTensor) return kFusedElement;
    if (2 * operand >= kTileOperandElements) return kPanelElement;
    const double share = operand > kFusedOperand ? operand / kTileOperandElements : 0;
    return kFusedElement + kPassElement * std::clamp(sizes.summed / kSummedPerPass, share, 1.0);
  }

  double run_seconds(const Totals& totals) const;
  double seconds_on(double nodes, double work) const;

  Objective objective_;
  double nodes_;
  double threads_;
  double cores_;
  double multiply_add_weight_;  // These two are 1 for complex doubles.
  double element_weight_;
  double most_gangs_;
  double multiply_adds_per_core_;  // Per second.
  double sweeps_;  // How many times a job does the tree's work: more than once for environments.
  double sent_element_;  // Multiply-adds that sending one costs.
  double link_optimism_;
  bool fixed_gang_;
  double least_gang_;
  double min_slices_;
  double max_width_;
  double node_width_;
  double local_width_;
  double cluster_width_;
  double node_elements_;
  double most_aversion_ = 1;
  double replicated_;     // Elements of the largest replicated operand.
  double panel_traffic_;  // Elements sent for each multiply-add, in square panels that large.
};

}  // namespace harrow::order
