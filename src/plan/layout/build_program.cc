#include "plan/layout/build_program.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <map>

#include "base/confinement.h"
#include "plan/geometry.h"
#include "plan/layout/grid.h"
#include "plan/layout/invariants.h"
#include "plan/layout/observing.h"
#include "plan/layout/route.h"
#include "plan/layout/tunables.h"
#include "plan/parts/unroll.h"

namespace harrow::layout {
namespace {

// No checkpoint can be taken within an Observe.
constexpr std::size_t kMostTermsAtOnce = 64;

// A subtree that has yet to be turned into operations, and the value that they must make.
struct Request {
  TreeId node = 0;
  ValueId value = 0;
  Demand::Kind kind = Demand::Kind::kAny;  // The value already has the modes that are demanded.
  bool makes_pin = false;  // Any other request for a pinned node takes it from that value.
};

// Where a stem begins: at a leaf, a kept value, a multiply, the end of a stretch or a sweep's cut.
struct Foot {
  TreeId node = 0;
  std::optional<Modes> block_modes;  // If the stem has no say in them.
  std::optional<Grid> grid;
};

// Trees can be thousands of stems deep, so the work waits in a list and not on the call stack.
using Task = std::variant<Request, Operation>;
using Tasks = std::deque<Task>;

// By step of a stem: its operand, if that is made before the stem begins.
using EarlyOperands = std::vector<std::optional<ValueId>>;

// A reading shrinks its cut at every step. If it begins with the steps that need no other blocks,
// little is left to move for the rest. Only steps that share no mode pass each other.
void postpone_sums_of(const Modes& block_modes, std::vector<StemStep>& steps) {
  std::vector<StemStep> first, last;
  Modes later;  // Of the steps in `last`.
  for (StemStep& step : steps) {
    const Modes own = followed_by(followed_by(step.summed, step.kept), step.added);
    const bool is_free = step.operand != kNoNode && step.growth() < 1 &&
                         shared_with(step.summed, block_modes).empty() &&
                         shared_with(own, later).empty();
    if (!is_free) later = followed_by(later, without(own, later));
    (is_free ? first : last).push_back(std::move(step));
  }
  std::ranges::move(last, std::back_inserter(first));
  steps = std::move(first);
}

class Builder {
 public:
  Builder(const ModeTable& table, const ModeTree& tree, const Limits& limits,
          const GangRates& rates)
      : tree_(tree),
        limits_(limits),
        rates_(rates),
        kept_(choose_kept(tree, limits.kept)),
        program_(table.empty_program()) {
    // Growing these would hold them twice over; room that is never touched costs nothing.
    program_.values.reserve(2 * tree.size());
    program_.operations.reserve(2 * tree.size());
    program_.readings = tree.readings();
    program_.environments.resize(tree.branches().size());
    for (std::uint32_t number = 0; number < tree.branches().size(); ++number)
      cuts_[tree.branches()[number].cut].branches.push_back(number);
  }

  Program run() {
    program_.result = add_value({});
    carry_out({tree_.root(), program_.result});

    std::vector<Operation>& operations = program_.operations;
    const std::size_t varying = operations.size();
    kept_.assign(kept_.size(), false);
    std::ranges::stable_sort(postponed_, std::greater(),
                             [&](const Request& request) { return excess(request.node); });
    for (const Request& request : postponed_) carry_out(request);
    std::rotate(operations.begin(), operations.begin() + varying, operations.end());
    program_.invariant_operations = static_cast<std::uint32_t>(operations.size() - varying);
    return std::move(program_);
  }

  Program run_with_free_leaf(TreeId leaf) {
    free_leaf_ = leaf;
    return run();
  }

  Program run_from(TreeId leaf, const Modes& of_leaf, const Modes& of_result) {
    cuts_[leaf].value = add_value({of_leaf, without(tree_[leaf].modes, of_leaf)});
    program_.result = add_value({of_result});
    carry_out({tree_.root(), program_.result, Demand::Kind::kBlockModes});
    return std::move(program_);
  }

  Program make_each(std::span<const TreeId> nodes) {
    for (const TreeId node : nodes) add_value({.modes = tree_[node].modes});
    for (ValueId value = 0; value < nodes.size(); ++value)
      carry_out({nodes[value], value, Demand::Kind::kExact});
    return std::move(program_);
  }

 private:
  // The trunk asks for it as for any value. Its branches then take it as it lies.
  struct Cut {
    std::vector<std::uint32_t> branches;
    std::optional<ValueId> value;
  };

  void carry_out(const Request& first) {
    heed_confinement();
    Tasks waiting{first};
    while (!waiting.empty()) {
      Task task = std::move(waiting.front());
      waiting.pop_front();
      if (auto* operation = std::get_if<Operation>(&task)) {
        program_.operations.push_back(std::move(*operation));
      } else if (const Request& request = std::get<Request>(task); kept_[request.node]) {
        postponed_.push_back(request);
      } else {
        expand(request);
        if (request.makes_pin && request.kind == Demand::Kind::kExact)
          program_.values[request.value].piece_modes = tree_.pinned(request.node)->piece_modes;
        add_branches(request);
        for (; !expansion_.empty(); expansion_.pop_back()) {
          waiting.push_front(std::move(expansion_.back()));
        }
      }
    }
  }

  void add_branches(const Request& request) {
    const auto cut = cuts_.find(request.node);
    if (cut == cuts_.end() || cut->second.value) return;
    cut->second.value = request.value;
    std::vector<std::uint32_t> quadratic;
    for (const std::uint32_t number : cut->second.branches) {
      if (tree_.readings()[number].is_quadratic) {
        quadratic.push_back(number);
        continue;
      }
      const ValueId reading = add_value({});
      expansion_.push_back(Request{tree_.branches()[number].root, reading});
      expansion_.push_back(Operation{Collect{reading, number}});
    }
    const Modes block_modes = program_.values[request.value].block_modes;
    for (const ObservedLayout& layout : layouts_to_observe(tree_, quadratic, block_modes)) {
      ValueId input = request.value;
      if (layout.block_modes != block_modes) {
        input = add_value({layout.block_modes});
        expansion_.push_back(Request{request.node, input, Demand::Kind::kBlockModes});
      }
      for (std::span rest(layout.branches); !rest.empty();) {
        const std::size_t count = std::min(rest.size(), kMostTermsAtOnce);
        observe(input, rest.first(count));
        rest = rest.subspan(count);
      }
    }
  }

  void observe(ValueId input, std::span<const std::uint32_t> branches) {
    Observe observe{input};
    for (const std::uint32_t number : branches) {
      const ModeTree::Branch& branch = tree_.branches()[number];
      const ValueId matrix =
          add_value({.modes = followed_by(branch.rows, without(branch.columns, branch.rows))});
      expansion_.push_back(Operation{Load{tree_.readings()[number].begin, matrix}});
      observe.terms.push_back({matrix, branch.rows, branch.columns, add_value({})});
    }
    expansion_.push_back(Operation{observe, static_cast<std::uint32_t>(branches.size())});
    for (std::size_t i = 0; i < branches.size(); ++i)
      expansion_.push_back(Operation{Collect{observe.terms[i].result, branches[i]}});
  }

  std::optional<ValueId> made_cut(TreeId id) const {
    const auto cut = cuts_.find(id);
    return cut == cuts_.end() ? std::nullopt : cut->second.value;
  }

  // An exchange cannot gather a value in any given order, so a last phase arranges it.
  void make_pin(TreeId node, ValueId value) {
    program_.values[value] = *tree_.pinned(node);
    const bool blocked = program_.values[value].blocked();
    const ValueId made = blocked ? value : add_value({});
    expansion_.push_back(
        Request{node, made, blocked ? Demand::Kind::kExact : Demand::Kind::kBlockModes, true});
    if (!blocked) expansion_.push_back(Operation{Phase{.input = made, .result = value}});
  }

  // The stem begins with a value that exists, or else is that `pin`, and must leave it as it is.
  void expand_from(ValueId input, Stem stem, const Request& request, TreeId pin = kNoNode) {
    const Value cut = program_.values[input];
    const Value& asked = program_.values[request.value];
    if (!program_.readings.empty() && tree_[request.node].modes.empty())
      postpone_sums_of(cut.block_modes, stem.steps);
    // Any phase can cut a replicated value into its own blocks.
    const bool is_free = !cut.blocked() && !stem.steps.empty();
    Route route = find_route(stem, is_free ? std::nullopt : std::optional(cut.block_modes),
                             {request.kind, asked.block_modes, asked.modes}, limits_, rates_);
    if (route.segments.empty()) {
      route.segments.push_back({0, 0, cut.block_modes});
      route.results.push_back({cut.block_modes, cut.modes});
    }
    const EarlyOperands early = request_early_operands(stem);
    if (pin != kNoNode) make_pin(pin, input);
    add_phases(stem, std::move(route), early, input, request.value);
  }

  // Appends the tasks for one stem to `expansion_`, in the order in which they are to be done.
  void expand(const Request& request) {
    if (tree_[request.node].is_leaf() && !needs_file_order(request.node) &&
        !made_cut(request.node)) {
      return load_as_asked(request);
    }
    const Stretch* stretch = tree_.stretch_to(request.node);
    if (stretch && !takes_pin(request, request.node)) return expand(request, *stretch);
    const Foot foot = find_foot(request);
    Stem stem = stem_between(foot, request.node);
    if (takes_pin(request, foot.node)) {
      if (foot.node == tree_.root()) return make_pin(foot.node, request.value);
      return expand_from(add_value(*tree_.pinned(foot.node)), std::move(stem), request, foot.node);
    }
    if (const auto cut = made_cut(foot.node)) return expand_from(*cut, std::move(stem), request);
    const Value& asked = program_.values[request.value];
    Route route = find_route(stem, foot.block_modes, {request.kind, asked.block_modes, asked.modes},
                             limits_, rates_);

    const EarlyOperands early = request_early_operands(stem);
    const ValueId input = route.segments.empty() ? request.value : add_value({});
    program_.values[input].block_modes = route.start_block_modes;
    if (foot.grid) {
      multiply(foot.node, *foot.grid, input);
    } else if (foot.block_modes) {
      load(foot.node, input);
    } else {
      expansion_.push_back(Request{foot.node, input, Demand::Kind::kBlockModes});
    }
    add_phases(stem, std::move(route), early, input, request.value);
  }

  // A Join cannot make a fixed mode a block mode, nor a block of one piece. Further phases do.
  void expand(const Request& request, const Stretch& stretch) {
    const Demand demand{request.kind, program_.values[request.value].block_modes,
                        program_.values[request.value].modes};
    Modes joinable = without(demand.block_modes, stretch.kept);
    if (demand.kind != Demand::Kind::kExact && joinable == demand.block_modes)
      return run_in_parts(stretch, demand, request.value);
    Stem stem{.start = tree_[request.node].modes};
    for (const Mode mode : without(without(stem.start, stretch.kept), joinable)) {
      if (elements_of(joinable) < elements_of(demand.block_modes)) joinable.push_back(mode);
    }
    const ValueId joined = add_value({});
    run_in_parts(stretch, {Demand::Kind::kBlockModes, joinable}, joined);
    add_phases(stem, find_route(stem, joinable, demand, limits_, rates_), {}, joined,
               request.value);
  }

  void run_in_parts(const Stretch& stretch, const Demand& demand, ValueId result) {
    Stem stem = parts::stem_of_part(tree_, stretch);
    stem.joined = joined_at(stretch.bottom);
    Route route = find_route(stem, std::nullopt, demand, limits_, rates_);
    parts::merge_tiny_pieces(route);
    const EarlyOperands early = request_early_operands(stem);
    parts::StretchValues values{.input = add_value({route.start_block_modes}), .result = result};
    expansion_.push_back(Request{stretch.bottom, values.input, Demand::Kind::kBlockModes});
    for (std::size_t i = 0; i < stem.steps.size(); ++i)
      values.operands.push_back(early[i] ? *early[i] : request_operand(stem.steps[i].operand));
    std::ranges::move(parts::unroll(program_, tree_, stretch, stem, route, values),
                      std::back_inserter(expansion_));
  }

  Modes joined_at(TreeId id) const {
    const Stretch* stretch = tree_.stretch_to(id);
    return stretch ? stretch->kept : Modes();
  }

  bool takes_pin(const Request& request, TreeId id) const {
    return tree_.pinned(id) && !(request.makes_pin && id == request.node);
  }

  Foot find_foot(const Request& request) const {
    const TreeId top = request.node;
    const auto is_apart = [&](TreeId id) {
      return kept_[id] || takes_pin(request, id) || tree_.stretch_to(id) ||
             (cuts_.contains(id) && (id != top || made_cut(id)));
    };
    TreeId id = top;
    while (!tree_[id].is_leaf() && !is_apart(id) && !is_fat(id)) id = tree_[id].main;
    if (is_apart(id)) return {id};
    if (is_fat(id)) {
      const Grid grid = choose_grid(tree_, id, limits_, rates_.gang_size());
      return {id, grid.result.block_modes, grid};
    }
    if (needs_file_order(id)) return {id, leading_modes(tree_[id].modes)};
    return {id};
  }

  Stem stem_between(const Foot& foot, TreeId top) const {
    Stem stem{
        .start = tree_[foot.node].modes, .joined = joined_at(foot.node), .room = tree_.room()};
    for (; top != foot.node; top = tree_[top].main) stem.steps.push_back(step_to(tree_, top));
    if (foot.grid && !foot.grid->split.empty()) {
      stem.start = followed_by(stem.start, foot.grid->split);
      stem.steps.push_back({.summed = foot.grid->split});
    }
    std::ranges::reverse(stem.steps);
    return stem;
  }

  bool is_fat(TreeId id) const {
    const TreeNode& node = tree_[id];
    return !node.is_leaf() &&
           std::min(tree_[node.main].elements, tree_[node.operand].elements) > limits_.operand;
  }

  bool needs_file_order(TreeId leaf) const {
    return leaf != free_leaf_ &&
           tree_[leaf].elements > std::max(limits_.operand, kSmallLeafElements);
  }

  // The block modes that make each block one stretch of the leaf's file.
  Modes leading_modes(Modes modes) const {
    const double elements = elements_of(modes);
    const double blocks = std::max(
        {2.0, elements / limits_.block, std::min(limits_.blocks, elements / limits_.small_block)});
    while (elements_of(modes) / modes.back().size >= blocks) modes.pop_back();
    return modes;
  }

  void load_as_asked(const Request& request) {
    const TreeNode& leaf = tree_[request.node];
    if (request.kind == Demand::Kind::kAny && leaf.elements > limits_.block) {
      program_.values[request.value].block_modes = leading_modes(leaf.modes);
    }
    if (request.kind != Demand::Kind::kExact) return load(request.node, request.value);
    expansion_.push_back(Operation{Load{request.node, request.value}});
  }

  void load(TreeId leaf, ValueId result) {
    Value& value = program_.values[result];
    value.modes = without(tree_[leaf].modes, value.block_modes);
    expansion_.push_back(Operation{Load{leaf, result}});
  }

  void multiply(TreeId id, Grid grid, ValueId result) {
    Request left{tree_[id].main, add_value(std::move(grid.left)), Demand::Kind::kExact};
    Request right{tree_[id].operand, add_value(std::move(grid.right)), Demand::Kind::kExact};
    program_.values[result] = std::move(grid.result);
    // Stretches were chosen for the side with more leaves to go first.
    const auto claim = [&](TreeId side) {
      return std::pair(tree_.has_stretches() ? 0 : excess(side), tree_[side].leaves);
    };
    const bool left_first = claim(left.node) >= claim(right.node);
    expansion_.push_back(left_first ? left : right);
    expansion_.push_back(left_first ? right : left);
    expansion_.push_back(Operation{
        Multiply{left.value, right.value, result, grid.blocks_per_group, grid.window_elements}, 1});
  }

  // Memory that a subtree needs only while it is computed. The one with more should go first.
  double excess(TreeId id) const { return tree_[id].peak - tree_[id].elements; }

  // In a vector times a chain of matrices, each matrix absorbs the vector that the earlier ones
  // have made. No step needs much, but if each matrix came first, all of them would be waiting at
  // once.
  bool nests_deeply(TreeId id) const {
    return tree_[id].nested_peak > std::max(limits_.operand, kDeepNesting * tree_[id].peak);
  }

  // An operand is made just before its phase, unless making it takes so much memory that it is
  // better done while the running tensor does not yet exist.
  EarlyOperands request_early_operands(const Stem& stem) {
    const std::vector<double> sizes = sizes_along(elements_of(stem.start), stem.steps);
    const double widest = std::ranges::max(sizes);
    std::vector<std::size_t> heavy;
    for (std::size_t i = 0; i < stem.steps.size(); ++i) {
      const TreeId operand = stem.steps[i].operand;
      if (operand != kNoNode && nests_deeply(operand)) heavy.push_back(i);
      if (operand == kNoNode || nests_deeply(operand) || tree_[operand].peak <= limits_.operand) {
        continue;
      }
      const bool smaller = tree_[operand].elements < std::min(sizes[i], excess(operand));
      if (smaller && sizes[i] + tree_[operand].peak > widest) heavy.push_back(i);
    }
    std::ranges::stable_sort(heavy, std::greater(), [&](std::size_t i) {
      const TreeId operand = stem.steps[i].operand;
      return sizes[i] + (nests_deeply(operand) ? tree_[operand].nested_peak : excess(operand));
    });

    EarlyOperands early(stem.steps.size());
    double held = 0;
    for (std::size_t i : heavy) {
      if (held >= limits_.operand) break;
      held += tree_[stem.steps[i].operand].elements;
      early[i] = request_operand(stem.steps[i].operand);
    }
    return early;
  }

  ValueId request_operand(TreeId id) {
    const ValueId value = add_value({});
    expansion_.push_back(Request{id, value, Demand::Kind::kBlockModes});
    return value;
  }

  // Adds the route's phases, each after the requests for its operands. Nothing comes between the
  // two sides of a valley, so that they can run as one: see runs_with_next().
  void add_phases(Stem& stem, Route route, const EarlyOperands& early, ValueId input,
                  ValueId output) {
    ValueId running = input;
    std::vector<Operation> held;
    for (std::size_t i = 0; i < route.segments.size(); ++i) {
      Segment& segment = route.segments[i];
      Phase phase{.input = running, .block_modes = std::move(segment.block_modes)};
      phase.steps.reserve(segment.end - segment.begin);
      for (std::size_t place = segment.begin; place < segment.end; ++place) {
        StemStep& step = stem.steps[place];
        if (step.operand == kNoNode) {
          phase.summed_first = std::move(step.summed);
        } else {
          const ValueId operand = early[place] ? *early[place] : request_operand(step.operand);
          phase.steps.push_back({operand, std::move(step.summed)});
        }
      }
      running = phase.result = i + 1 < route.segments.size() ? add_value({}) : output;
      program_.values[running] = std::move(route.results[i]);
      const auto steps = static_cast<std::uint32_t>(phase.steps.size());
      held.push_back({std::move(phase), steps});
      if (segment.ends_in_valley) continue;
      std::ranges::move(held, std::back_inserter(expansion_));
      held.clear();
    }
  }

  ValueId add_value(Value value) {
    program_.values.push_back(std::move(value));
    return static_cast<ValueId>(program_.values.size() - 1);
  }

  const ModeTree& tree_;
  const Limits& limits_;
  const GangRates& rates_;
  std::vector<bool> kept_;
  Program program_;
  std::map<TreeId, Cut> cuts_;
  TreeId free_leaf_ = kNoNode;  // It lies in no file.
  Tasks expansion_;
  std::vector<Request> postponed_;  // For kept values.
};

}  // namespace

Program build_program(const ModeTable& table, const ModeTree& tree, const Limits& limits,
                      const GangRates& rates) {
  return Builder(table, tree, limits, rates).run();
}

Program build_with_free_leaf(const ModeTable& table, const ModeTree& tree, const Limits& limits,
                             const GangRates& rates, TreeId leaf) {
  return Builder(table, tree, limits, rates).run_with_free_leaf(leaf);
}

Program build_from_value(const ModeTable& table, const ModeTree& tree, const Limits& limits,
                         const GangRates& rates, TreeId leaf, const Modes& of_leaf,
                         const Modes& of_result) {
  return Builder(table, tree, limits, rates).run_from(leaf, of_leaf, of_result);
}

Program build_small_values(const ModeTable& table, const ModeTree& tree,
                           std::span<const TreeId> nodes, const GangRates& rates) {
  const double any = kMostElements;
  const Limits limits{
      .block = any, .whole = any, .small_block = any, .operand = any, .pieces = any};
  return Builder(table, tree, limits, rates).make_each(nodes);
}

}  // namespace harrow::layout
