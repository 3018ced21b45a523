// The best candidates so far, shared by the search's threads.
//
// The search knows a tree's memory only roughly: a tensor that lives inside one phase is never
// whole, and a multiply needs room besides its tensors. So it keeps *leaders*, which seem sure to
// fit, and also *gambles*, which seem a little too wide but would be faster if they did fit.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "plan/order/effort.h"
#include "plan/order/tree.h"

namespace harrow::order {

// Where a tree came from, before annealing. A sweep is cut open at a seam (seam.h), and a plain one
// has not been annealed at all.
enum class Start { kSweep, kCutOpenSweep, kPlainSweep, kGreedy, kBisection, kUser };

struct Candidate {
  SsaPath path;
  Slicing slicing;
  Totals totals;
  Score score;
  Start start = Start::kUser;
  bool gamble = false;  // Seems a little too wide, which its score leaves out.
};

struct Findings {
  // In the order in which to lay them out. They may be too wide, and there is none if every tree
  // was hopeless.
  std::vector<Candidate> finalists;
  // The one to describe in a refusal: of the least memory times work.
  std::optional<Candidate> nearest;
  // A few of different kinds that are sliced no more than was asked, and may not fit unless some of
  // their steps run in parts.
  std::vector<Candidate> too_wide;
  // The least of any tree that is sliced as the user asked, whether it fits or not.
  double least_work = INFINITY;
  double least_seconds = INFINITY;
  double leader_seconds = INFINITY;  // Of the best tree that seemed sure to fit.
  double long_seconds = INFINITY;    // Of the best such tree that is long.
  // Whether every tree was far beyond the cluster's memory, or beyond a year of its time.
  bool hopeless = true;
  bool is_large = false;  // Whether the network is beyond what annealing can rearrange.
  Seconds spent{};        // By the first thread.

  // Whether it is long, or little faster than a tree that is.
  bool counts_as_long(const Candidate& candidate) const;

  // Takes in the figures of an earlier search.
  void include(Findings earlier);
};

// Thread-safe. Keeps the budget in step with the best candidate.
class Contest {
 public:
  explicit Contest(Budget& budget) : budget_(budget) { budget.set_hopeless(true); }

  // `spent` is the effort of the thread that found the tree.
  void enter(const Tree& tree, const Totals& totals, Start start, Seconds spent);

  // Best first, unlike each other, and all with a chance of being the fastest.
  std::vector<Candidate> leaders() const;

  // Its finalists are first the gambles, which would beat the leaders if they turned out to fit;
  // then the leaders; then long gambles that seem nearly as fast; and then a plain sweep, in case
  // memory is so short that none of those fits.
  Findings findings() const;

  // Infinite until some candidate fits.
  double best_seconds() const;

  // Whether a few steps have most of the work of the best tree, and of all that are nearly as fast.
  // A short strip is not compact just because its cheapest tree has a large step at each end.
  bool is_compact() const;

  // Whether a thread that has spent so much should give up hope of progress.
  bool converged(Seconds spent) const;

 private:
  void note(const Candidate& entrant, const Tree& tree);
  void set_budget(const Tree& tree);

  Budget& budget_;
  mutable std::mutex mutex_;
  std::vector<Candidate> candidates_;  // Best first.
  std::vector<Candidate> gambles_;     // Fastest first, and each needs less memory than the last.
  std::optional<Candidate> plain_;  // Of the plain sweeps that seem sure to fit, the likeliest to.
  double fewest_slices_ = INFINITY;
  Findings findings_;  // But for the finalists.
  std::optional<Score> last_progress_;
  Seconds spent_at_progress_{};
  Seconds least_search_{};  // That the job's length justifies, even without progress.
};

}  // namespace harrow::order
