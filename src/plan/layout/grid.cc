#include "plan/layout/grid.h"

#include <algorithm>
#include <ranges>

#include "base/confinement.h"
#include "plan/geometry.h"
#include "plan/layout/tunables.h"
#include "plan/multiply_geometry.h"

namespace harrow::layout {
namespace {

class GridSearch {
 public:
  GridSearch(const Modes& left, const Modes& right, const Modes& result, const Limits& limits,
             Rank gang_size)
      : left_(left),
        right_(right),
        limits_(limits),
        gang_size_(gang_size),
        batch_(shared_with(shared_with(result, left), right)),
        rows_(without(left, right)),
        columns_(without(right, left)),
        inner_(without(left, result)),
        result_elements_(elements_of(result)) {}

  Grid run() {
    cut_result();
    cut_inner();
    // Not nested in the grid's braces: see tools/check_unwinding.py.
    Value left{.block_modes = block_modes_of(left_), .modes = block(rows_, inner_)};
    Value right{.block_modes = block_modes_of(right_), .modes = block(inner_, columns_)};
    Value result{.block_modes = grid_, .modes = block(rows_, columns_)};
    return {.left = std::move(left),
            .right = std::move(right),
            .result = std::move(result),
            .split = split_,
            .blocks_per_group = largest_group(),
            .window_elements = window()};
  }

 private:
  Modes block(const Modes& slow, const Modes& fast) const {
    return followed_by(followed_by(batch_, slow), fast);
  }

  double block_elements(const Modes& slow, const Modes& fast) const {
    return elements_of(batch_) * elements_of(slow) * elements_of(fast);
  }

  double operand_block() const {
    return std::max(block_elements(rows_, inner_), block_elements(inner_, columns_));
  }

  // The grid's modes, with a summed mode standing in for each that the operand lacks, for as long
  // as one has the same size. A member's own blocks are then among those that it needs.
  Modes block_modes_of(const Modes& operand) const {
    Modes leading, unused = summed_;
    for (Mode mode : grid_) {
      if (!contains(operand, mode)) {
        const auto stand_in = std::ranges::find(unused, mode.size, &Mode::size);
        if (stand_in == unused.end()) break;
        mode = *stand_in;
        unused.erase(stand_in);
      }
      leading.push_back(mode);
    }
    return followed_by(followed_by(leading, without(shared_with(grid_, operand), leading)), unused);
  }

  // Small factors first: they keep the patches closest to square.
  static Mode cut(Modes& extent) {
    const auto smallest = std::ranges::min_element(extent, {}, &Mode::size);
    const Mode mode = *smallest;
    extent.erase(smallest);
    return mode;
  }

  // A tie leaves more rows than columns, since a product packs its right operand's whole block.
  Modes& longer_side() { return elements_of(rows_) > elements_of(columns_) ? rows_ : columns_; }

  bool worth_splitting() {
    if (inner_.empty() || elements_of(grid_) >= std::max(2.0, limits_.blocks)) return false;
    if (longer_side().empty()) return true;
    const double ratio = elements_of(grid_) < gang_size_ ? kSplitRatio : kFineSplitRatio;
    const double copies = elements_of(split_) * std::ranges::min(inner_, {}, &Mode::size).size;
    return gang_size_ > 1 && elements_of(inner_) >= ratio * elements_of(longer_side()) &&
           copies * result_elements_ <= limits_.spare;
  }

  void cut_result() {
    while (grid_.empty() || elements_of(grid_) < limits_.blocks ||
           block_elements(rows_, columns_) > limits_.product_block) {
      if (!batch_.empty()) {
        grid_.push_back(cut(batch_));
      } else if (worth_splitting()) {
        split_.push_back(cut(inner_));
        grid_.push_back(split_.back());
      } else if (!longer_side().empty()) {
        grid_.push_back(cut(longer_side()));
      } else {
        return;
      }
    }
  }

  void cut_inner() {
    while (operand_block() > limits_.product_block && !(inner_.empty() && batch_.empty())) {
      if (batch_.empty()) {
        summed_.push_back(cut(inner_));
      } else {
        grid_.push_back(cut(batch_));
      }
    }
    give_block_mode(left_, rows_);
    give_block_mode(right_, columns_);

    // Each operand block should reach a member once, for all of its result blocks.
    const std::uint64_t share = divide_up(volume(grid_), gang_size_) + 1;
    while (!inner_.empty() && !round_fits(share)) {
      const double factor = std::ranges::min(inner_, {}, &Mode::size).size;
      if (elements_of(inner_) / factor < kThinInnerExtent) break;
      summed_.push_back(cut(inner_));
    }
  }

  // Every value of a multiply is blocked, even one that would fit a single block.
  void give_block_mode(const Modes& operand, Modes& own_side) {
    if (!block_modes_of(operand).empty()) return;
    if (!inner_.empty()) {
      summed_.push_back(cut(inner_));
    } else {
      grid_.push_back(cut(own_side.empty() ? batch_ : own_side));
    }
  }

  std::uint32_t largest_group() const {
    const auto groups =
        std::views::iota(2u, std::uint32_t(std::min(elements_of(grid_), kMostGroupBlocks)) + 1);
    return 1 +
           (std::ranges::partition_point(groups, [&](auto group) { return round_fits(group); }) -
            groups.begin());
  }

  std::uint64_t window() const {
    if (gang_size_ == 1) return 0;
    return std::min(limits_.window, elements_of(left_) + elements_of(right_));
  }

  bool round_fits(std::uint64_t group) const {
    const Panel left{most_operand_blocks(grid_, left_, group), volume(block(rows_, inner_))};
    const Panel right{most_operand_blocks(grid_, right_, group), volume(block(inner_, columns_))};
    return least_window(left, right) <= limits_.window;
  }

  const Modes& left_;
  const Modes& right_;
  const Limits& limits_;
  Rank gang_size_ = 1;
  Modes batch_, rows_, columns_, inner_;  // Those not yet cut.
  double result_elements_ = 1;
  Modes grid_;    // The result's block modes.
  Modes split_;   // The inner ones among them.
  Modes summed_;  // The operands' other block modes.
};

}  // namespace

Grid choose_grid(const ModeTree& tree, TreeId step, const Limits& limits, Rank gang_size) {
  heed_confinement();
  const TreeNode& node = tree[step];
  return GridSearch(tree[node.main].modes, tree[node.operand].modes, node.modes, limits, gang_size)
      .run();
}

}  // namespace harrow::layout
