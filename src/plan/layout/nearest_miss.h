// Of the programs that do not fit, the one that comes nearest. It steers the search until one fits,
// and has the figures for a refusal if none does.
#pragma once

#include <optional>
#include <utility>

#include "plan/layout/fit.h"
#include "plan/layout/problem.h"

namespace harrow::layout {

class NearestMiss {
 public:
  explicit NearestMiss(const Problem& problem);

  // Returns whether this one is the nearest. That does not depend on the nodes at hand, so more
  // nodes see the same search.
  bool note(const Program& program);

  // The next program will count as the nearest.
  void start_again() { nearest_.reset(); }

  const Shortfall& shortfall() const { return shortfall_; }

  // For a tree that is too large to build any program for.
  Shortfall hopeless() const;

 private:
  // From fitting: the nodes that would be needed, and then the bytes that no number of them saves.
  using Distance = std::pair<Rank, Bytes>;

  const Problem& problem_;
  std::optional<Distance> nearest_;
  Shortfall shortfall_;
};

}  // namespace harrow::layout
