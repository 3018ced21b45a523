// The contraction tree of one slice, in modes. Nodes are numbered as in an SSA path.
//
// A leaf has lost the modes that nothing else has, since loading sums them. So every mode that a
// step sums is on both of its children.
#pragma once

#include <cmath>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "plan/layout/mode_table.h"

namespace harrow::layout {

using TreeId = std::uint32_t;
inline constexpr TreeId kNoNode = UINT32_MAX;

struct TreeNode {
  Modes modes;  // A leaf's are in its file's order, and a step's in order of id.
  double elements = 1;
  double peak = 1;         // Roughly, the most elements live while its subtree is computed.
  double nested_peak = 1;  // The same if every main child is made first, and waits for its operand.
  double multiply_adds = 0;  // Of its subtree.
  TreeId main = kNoNode;     // The child that absorbs the other: as a rule, the larger.
  TreeId operand = kNoNode;
  std::uint32_t leaves = 1;
  bool varies = false;  // From slice to slice.

  bool is_leaf() const { return main == kNoNode; }
};

// The steps from `bottom` up to `top`, which run once for each choice of some modes that arise in
// them. See parts/stretches.h.
struct Stretch {
  TreeId bottom = kNoNode;
  TreeId top = kNoNode;
  Modes kept;              // The fixed modes that `top` has,
  Modes summed;            // and the others.
  double waiting = 0;      // The most elements that it holds beside a part's running tensor.
  double room = INFINITY;  // For those and that tensor. A wider one must stay inside a phase.

  Modes fixed() const { return followed_by(kept, summed); }
};

class ModeTree {
 public:
  // In a sweep (sweep/readings.h), a cut has several parents, and the root is the last reading.
  ModeTree(const Network& network, const SsaPath& path, const ModeTable& table,
           std::span<const Reading> readings = {});

  // A reading other than the last.
  struct Branch {
    TreeId cut = kNoNode;
    TreeId root = kNoNode;
    Modes rows, columns;  // Of a quadratic one, as in Observe. Its leaf has no modes here.
  };
  const std::vector<Branch>& branches() const { return branches_; }
  const std::vector<Reading>& readings() const { return readings_; }

  const TreeNode& operator[](TreeId id) const { return nodes_[id]; }
  std::size_t size() const { return nodes_.size(); }
  TreeId root() const { return static_cast<TreeId>(nodes_.size() - 1); }
  TreeId widest() const { return widest_; }

  // Of the one step that makes this node; 0 for a leaf.
  double step_multiply_adds(TreeId id) const;

  // The program must make this node in that very layout: see handover/relayout.h.
  void pin(TreeId id, const Value& value) { pins_.emplace(id, value); }
  const Value* pinned(TreeId id) const { return pins_.contains(id) ? &pins_.at(id) : nullptr; }

  // The nodes within them then have the elements of one part, and the multiply-adds of all. The
  // peaks and the widest node leave out what must stay inside a phase.
  void run_in_parts(std::span<const Stretch> stretches);
  bool has_stretches() const { return !stretches_.empty(); }
  // The largest room of any, which is meant for the other steps too. Infinite if there is none.
  double room() const { return room_; }
  const Stretch* stretch_to(TreeId top) const;  // Null if none ends there.

  // Too wide to count in 64 bits. Its nodes then have sizes, but no modes.
  bool hopeless() const;

 private:
  // For each mode of a node, on how many of its leaves the mode is.
  using Uses = std::vector<std::pair<Mode, std::uint32_t>>;

  void add(TreeNode node);
  void set_peaks(TreeNode& node, double waiting = 0) const;
  TreeNode join(TreeId first, TreeId second, const Uses& uses, double multiply_adds) const;

  std::vector<TreeNode> nodes_;
  std::vector<Reading> readings_;
  std::vector<Branch> branches_;
  std::map<TreeId, Stretch> stretches_;  // By top.
  double room_ = INFINITY;
  TreeId widest_ = 0;
  std::map<TreeId, Value> pins_;
};

// Of the whole job, with slice-invariant steps counted once.
double multiply_adds(const ModeTree& tree, double slices);

}  // namespace harrow::layout
