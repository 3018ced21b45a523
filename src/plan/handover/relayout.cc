#include "plan/handover/relayout.h"

#include <numeric>
#include <ranges>

#include "base/error.h"
#include "plan/geometry.h"
#include "plan/handover/sectors.h"
#include "plan/layout/finish.h"
#include "plan/layout/lay_out.h"
#include "plan/layout/piece_orders.h"
#include "plan/layout/placement.h"
#include "plan/parts/stretches.h"
#include "plan/parts/tunables.h"
#include "plan/sectors/lay_out.h"

namespace harrow {
namespace {

using handover::Lineage;

// A value that took less of a run's time is computed again. That costs about what its exchanges
// into the old layout and back would.
constexpr double kLeastShareToKeep = 0.005;
// A checkpoint in the middle of steps in parts keeps only what came before them. It is of use if
// that is this share of its work.
constexpr double kLeastShareKept = 0.5;

// Beyond this, a fresh plan with another order may well make up for beginning again.
constexpr double kMostGrowthByParts = 4;

bool is_packed(const Program& program, ValueId id) {
  const SectorPhase* phase = program.sectors_of(id);
  return phase && !phase->shape.dense_output;
}

// The modes of a symmetric tensor only count its blocks and pieces.
bool lie_alike(const Program& one, ValueId first, const Program& other, ValueId second) {
  const Value &a = one.values[first], &b = other.values[second];
  if (a.piece_modes != b.piece_modes || is_packed(one, first) != is_packed(other, second))
    return false;
  if (!is_packed(one, first)) return a.block_modes == b.block_modes && a.modes == b.modes;
  const SectorRunShape &x = one.sectors_of(first)->shape, &y = other.sectors_of(second)->shape;
  return std::ranges::equal(a.block_modes, b.block_modes, {}, &Mode::size, &Mode::size) &&
         std::ranges::equal(a.modes, b.modes, {}, &Mode::size, &Mode::size) &&
         x.block_cut == y.block_cut && x.output_cut == y.output_cut &&
         output_of(one.charges.group, x) == output_of(other.charges.group, y);
}

Lineage required_lineage(const Plan& plan) {
  std::optional<Lineage> lineage = handover::lineage_of(plan);
  if (!lineage) throw Refused("its program is of a kind whose work cannot be handed over");
  return std::move(*lineage);
}

// The job is the same, and so are the figures by which its checks were chosen.
Plan with_layout(const Plan& old, Plan layout) {
  Plan plan = old;
  plan.path = std::move(layout.path);
  plan.program = std::move(layout.program);
  plan.min_nodes = layout.min_nodes;
  plan.gang_size = layout.gang_size;
  plan.prediction = layout.prediction;
  for (const auto figure : {&Prediction::flops, &Prediction::unsliced_flops, &Prediction::width,
                            &Prediction::dense_flops, &Prediction::dense_width}) {
    plan.prediction.*figure = old.prediction.*figure;
  }
  return plan;
}

}  // namespace

bool can_hand_over(const Plan& plan) {
  return plan.slices == 1 && !plan.sampling && plan.program.environments.empty() &&
         handover::lineage_of(plan);
}

Relayout::Relayout(const Plan& old) : old_(old), lineage_(required_lineage(old)) {
  HARROW_CHECK(can_hand_over(old));
}

bool Relayout::keep(std::uint32_t operation) {
  std::vector<ValueId> values = whole_tensors_before(operation);
  if (values.empty() || share_of(values) < kLeastShareKept * share_before(operation)) return false;
  kept_[operation] = std::move(values);
  return true;
}

double Relayout::share_before(std::uint32_t operation) const {
  double seconds = 0;
  for (const Operation& one : old_.program.operations | std::views::take(operation))
    seconds += one.seconds;
  return seconds > 0 ? seconds / lineage_.seconds.back() : 0;
}

double Relayout::share_kept(std::uint32_t operation) const {
  return kept_.contains(operation) ? share_of(kept_.at(operation)) : 0;
}

double Relayout::share_of(const std::vector<ValueId>& values) const {
  double seconds = 0;
  for (const ValueId id : values) seconds += lineage_.seconds[lineage_.values[id].node];
  return seconds > 0 ? seconds / lineage_.seconds.back() : 0;
}

// Those that are worth keeping, and of which none is made from another. After a multiply that
// splits its sum, or a Join of terms, a value has modes that the tree's tensor lacks.
std::vector<ValueId> Relayout::whole_tensors_before(std::uint32_t operation) const {
  const Program& program = old_.program;
  const layout::ModeTree tree(old_.network, lineage_.path, layout::ModeTable(old_.network, {}));
  std::map<layout::TreeId, ValueId> found;
  for (const ValueId id : lineage_.live(operation)) {
    const Lineage::Of& of = lineage_.values[id];
    const Value& value = program.values[id];
    const bool is_whole = program.sector_phases.empty()
                              ? of.fixed.empty() && std::ranges::is_permutation(
                                                        followed_by(value.block_modes, value.modes),
                                                        tree[of.node].modes)
                              : is_packed(program, id);
    if (is_whole && !tree[of.node].is_leaf() && of.node != tree.root() &&
        lineage_.seconds[of.node] >= kLeastShareToKeep * lineage_.seconds.back()) {
      found.emplace(of.node, id);
    }
  }
  std::vector<ValueId> values;
  for (std::vector pending{tree.root()}; !pending.empty();) {
    const layout::TreeId node = pending.back();
    pending.pop_back();
    if (found.contains(node)) {
      values.push_back(found.at(node));
    } else if (!tree[node].is_leaf()) {
      pending.insert(pending.end(), {tree[node].main, tree[node].operand});
    }
  }
  return values;
}

std::vector<ValueId> Relayout::kept_values() const {
  std::vector<ValueId> all;
  for (const auto& [operation, values] : kept_) all.insert(all.end(), values.begin(), values.end());
  return all;
}

Plan Relayout::lay_out(const ClusterProfile& profile, const Deadline& deadline) const {
  Plan fresh = old_.program.sector_phases.empty() ? lay_out_densely(profile, deadline)
                                                  : lay_out_in_sectors(profile);
  if (put_kept_work_first(fresh)) {
    const layout::Problem problem(old_.network, lineage_.path, {}, profile, {});
    layout::place_replicated_values(fresh.program);
    const std::optional<Rank> fewest =
        layout::fewest_nodes(fresh.program, profile, most_needed(profile));
    if (!fewest) throw Refused("its steps do not fit in the order in which it has begun them");
    fresh = layout::finish_plan(problem, {}, std::move(fresh.program), *fewest);
  }
  order_other_pieces(fresh);
  // The sums of its finished runs lie like the result.
  if (!lie_alike(old_.program, old_.program.result, fresh.program, fresh.program.result))
    throw Refused("no layout was found that keeps that of its result");
  return with_layout(old_, std::move(fresh));
}

Rank Relayout::most_needed(const ClusterProfile& profile) const {
  if (!most_memory_ || !profile.memory) return profile.nodes;
  return std::clamp<double>(std::round(1.0 * *most_memory_ / *profile.memory), 1, profile.nodes);
}

void Relayout::pin_in(layout::ModeTree& tree) const {
  const Program& program = old_.program;
  const auto pin = [&](ValueId id) { tree.pin(lineage_.values[id].node, program.values[id]); };
  std::ranges::for_each(kept_values(), pin);
  if (!tree[tree.root()].modes.empty()) pin(program.result);
}

// If it does not fit as it is, ever more of its steps run in parts. The clock only makes a layout
// settle for a slower program, and is never the reason why none is found.
Plan Relayout::lay_out_densely(const ClusterProfile& profile, const Deadline& deadline) const {
  const auto attempt = [&](std::span<const layout::Stretch> stretches) {
    layout::Problem problem(old_.network, lineage_.path, {}, profile, {}, stretches);
    problem.most_needed = most_needed(profile);
    pin_in(problem.tree);
    return harrow::lay_out(problem, deadline);
  };
  LayoutOutcome whole = attempt({});
  if (whole.plan) return std::move(*whole.plan);

  layout::ModeTree tree(old_.network, lineage_.path, layout::ModeTable(old_.network, {}));
  pin_in(tree);
  const double node = layout::pool_elements(profile, old_.network.element);
  double room = node * most_needed(profile);
  for (std::size_t layouts = 0; layouts < parts::kMostLayouts && !deadline.stopped();) {
    room *= parts::kLeanerShare;
    if (!profile.memory || room < parts::kLeastShareOfCluster * node * most_needed(profile)) break;
    const auto found = parts::find_stretches(tree, {room, node}, kMostGrowthByParts);
    if (!found || found->program_bytes > parts::kProgramShareOfMemory * *profile.memory) break;
    if (found->all.empty()) continue;
    if (std::optional<Plan> plan = attempt(found->all).plan) return std::move(*plan);
    room = found->peak;
    ++layouts;
  }
  throw Refused("in its present order, {}", describe(whole.shortfall, profile));
}

Plan Relayout::lay_out_in_sectors(const ClusterProfile& profile) const {
  std::optional<Plan> plan;
  if (const auto schedule = handover::schedule_of(old_, lineage_, kept_values()))
    plan = lay_out_schedule(old_.network, *schedule, profile, most_needed(profile));
  if (!plan) throw Refused("in its present order, it does not fit {} nodes", profile.nodes);
  return std::move(*plan);
}

// The layout is not trusted to have done as it was asked.
ValueId Relayout::heir_of(ValueId value, const Plan& fresh, const Lineage& its) const {
  std::optional<ValueId> first;
  for (ValueId id = 0; id < its.values.size(); ++id) {
    if (its.values[id].leaves == lineage_.values[value].leaves && its.values[id].fixed.empty() &&
        lie_alike(old_.program, value, fresh.program, id) &&
        (!first || its.values[id].made_by < its.values[*first].made_by)) {
      first = id;
    }
  }
  if (!first) throw Refused("no layout was found that passes through its checkpoint");
  return *first;
}

// All that the earliest checkpoint holds is made first, then the rest of what the next holds, and
// so on. So nothing else is live at their places. Returns whether any operation has moved.
bool Relayout::put_kept_work_first(Plan& fresh) const {
  const Lineage its = required_lineage(fresh);
  std::vector<Operation>& operations = fresh.program.operations;
  std::vector<std::uint32_t> turns(operations.size(), UINT32_MAX);
  for (const auto& [operation, values] : kept_ | std::views::reverse) {
    for (const ValueId id : values) turns[its.values[heir_of(id, fresh, its)].made_by] = operation;
  }
  for (std::size_t number = operations.size(); number-- > 0;) {
    for (const ValueId input : inputs_of(operations[number])) {
      std::uint32_t& turn = turns[its.values[input].made_by];
      turn = std::min(turn, turns[number]);
    }
  }
  if (std::ranges::is_sorted(turns)) return false;
  std::vector<std::uint32_t> order(operations.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](std::uint32_t number) { return std::pair(turns[number], number); });
  std::vector<Operation> sorted;
  sorted.reserve(order.size());
  for (const std::uint32_t number : order) sorted.push_back(std::move(operations[number]));
  operations = std::move(sorted);
  return true;
}

void Relayout::order_other_pieces(Plan& fresh) const {
  const Lineage its = required_lineage(fresh);
  std::map<ValueId, Modes> pinned;
  for (const ValueId id : kept_values()) {
    const ValueId heir = heir_of(id, fresh, its);
    pinned[heir] = fresh.program.values[heir].modes;
  }
  layout::order_pieces(fresh.program);
  for (const auto& [id, modes] : pinned) fresh.program.values[id].modes = modes;
}

Relayout::Place Relayout::place_in(const Plan& fresh, std::uint32_t operation) const {
  const Lineage its = required_lineage(fresh);
  Place place;
  std::vector<ValueId> given;
  for (const ValueId id : kept_.at(operation)) {
    given.push_back(place.heirs[id] = heir_of(id, fresh, its));
    place.operation = std::max(place.operation, its.values[given.back()].made_by + 1);
  }
  if (!std::ranges::is_permutation(given, its.live(place.operation)))
    throw Refused("no layout was found that needs only what its checkpoint holds");
  return place;
}

}  // namespace harrow
