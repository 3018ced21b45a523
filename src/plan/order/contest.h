// The best candidates so far, shared by the search's threads.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "plan/order/effort.h"
#include "plan/order/tree.h"

namespace harrow::order {

// Where a tree came from, before annealing.
enum class Start { kSweep, kGreedy, kBisection, kUser };

struct Candidate {
  SsaPath path;
  Slicing slicing;
  Totals totals;
  Score score;
  Start start = Start::kUser;
  bool gamble = false;  // Seems a little too wide, which its score leaves out.
};

// Thread-safe. Keeps the budget in step with the best candidate.
class Contest {
 public:
  explicit Contest(Budget& budget) : budget_(budget) {}

  // `spent` is the effort of the thread that found the tree.
  void enter(const Tree& tree, const Totals& totals, Start start, Seconds spent);

  // Best first, of different widths, and all with a chance of being the fastest.
  std::vector<Candidate> leaders() const;

  // The same, after those that would be faster still if they turned out to fit.
  std::vector<Candidate> finalists() const;

  // Infinite until some candidate fits.
  double best_seconds() const;

  // Whether a thread that has spent so much should give up hope of progress.
  bool converged(Seconds spent) const;

 private:
  Budget& budget_;
  mutable std::mutex mutex_;
  std::vector<Candidate> candidates_;  // Best first.
  std::vector<Candidate> gambles_;     // Likewise.
  std::optional<Score> last_progress_;
  Seconds spent_at_progress_{};
};

}  // namespace harrow::order
