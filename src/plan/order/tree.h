// A contraction tree with its slicing, which rotations change a little at a time.
//
// Nodes are numbered as in the path that the tree was built from, and keep their numbers. The
// figures of every node are always up to date.
#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "plan/index_factors.h"
#include "plan/order/graph.h"
#include "plan/order/scoring.h"

namespace harrow::order {

class Tree {
 public:
  // Of a tensor in one slice, and of the step that makes it.
  struct Figures {
    double width = 0;
    double elements = 1;
    double summed = 0;      // Width of the indices that the step sums.
    double work = 0;        // Over all slices.
    double exchanging = 0;  // Likewise, if a gang runs it.
    double cost = 0;        // What annealing lowers: the work, and exchanging that is certain.
    double repeats = 1;     // How often the step is run.
    bool varies = false;    // From slice to slice.
  };

  struct Node {
    Legs legs;
    std::array<TensorId, 2> children{};
    Figures figures;
  };

  // Turns ((kept, lifted), lowered) into ((kept, lowered), lifted), below `parent`.
  struct Rotation {
    TensorId parent = 0;
    TensorId middle = 0;
    TensorId kept = 0;
    TensorId lifted = 0;
    TensorId lowered = 0;
    Figures new_parent;
    Figures new_middle;
  };

  // The graph and the scoring must outlive the tree.
  Tree(const Graph& graph, const Scoring& scoring, const SsaPath& path, Slicing slicing);

  const Graph& graph() const { return *graph_; }
  const Scoring& scoring() const { return *scoring_; }
  const std::vector<Node>& nodes() const { return nodes_; }
  bool is_leaf(TensorId node) const { return node < graph_->size(); }
  unsigned side_of(TensorId step, TensorId child) const {
    return nodes_[step].children[1] == child;
  }
  const Slicing& slicing() const { return slicing_; }
  double slices() const { return slices_; }

  void reslice(Slicing slicing);

  // The middle node is child `side` of `parent`, and must not be a leaf. Its child `kept_side`
  // stays.
  Rotation consider(TensorId parent, unsigned side, unsigned kept_side);
  void rotate(const Rotation& rotation);

  // Joins `operands` by `path`, in place of the `steps` that now join them. The last of those must
  // be the topmost.
  void replace_steps(const Tensors& steps, Tensors operands, const SsaPath& path);

  Totals totals() const;

  SsaPath path() const;

 private:
  Tensors steps_bottom_up() const;
  void work_out_figures(Node& node);
  double peak_elements(const Tensors& steps) const;
  Figures step_figures(const Figures& left, const Figures& right, double width,
                       double summed) const;

  const Graph* graph_;
  const Scoring* scoring_;
  Joiner joiner_;
  std::vector<Node> nodes_;  // The root is last.
  Legs scratch_;
  Slicing slicing_;
  Widths widths_;  // In one slice.
  double slices_ = 1;
};

}  // namespace harrow::order
