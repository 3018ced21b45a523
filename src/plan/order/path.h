// Making and checking paths.
#pragma once

#include <cstddef>

#include "plan/order/graph.h"

namespace harrow::order {

// Throws Refused, naming the pair at fault, unless `path` joins all the tensors into one.
void check_path(const SsaPath& path, std::size_t tensors);

// The path of a tree whose steps are in any order but for the root, which is last. It finishes one
// subtree at a time, the larger first, so that few tensors wait.
SsaPath linearize(const SsaPath& steps);

// Writes a path step by step. It keeps the legs of unused tensors only, so it needs little memory
// however bad the path is.
class PathBuilder {
 public:
  struct WidestStep {
    std::size_t step = 0;
    double width = 0;  // Of its result.
  };

  explicit PathBuilder(const Graph& graph);

  TensorId join(TensorId left, TensorId right);

  // Joins whatever is still unused, smallest first.
  void finish();

  const Legs& legs(TensorId tensor) const { return legs_[tensor]; }
  double width(TensorId tensor) const { return width_of(legs_[tensor], widths_); }
  Overlap overlap(TensorId left, TensorId right) {
    return joiner_.overlap(legs_[left], legs_[right], widths_);
  }
  bool used(TensorId tensor) const { return used_[tensor]; }
  Tensors unused() const;

  const SsaPath& path() const { return path_; }
  WidestStep widest() const { return widest_; }

 private:
  const Widths& widths_;
  Joiner joiner_;
  std::vector<Legs> legs_;
  std::vector<bool> used_;
  SsaPath path_;
  WidestStep widest_;
};

PathBuilder::WidestStep widest_step(const Graph& graph, const SsaPath& path);

}  // namespace harrow::order
