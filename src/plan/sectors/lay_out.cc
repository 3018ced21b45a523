#include "plan/sectors/lay_out.h"

#include <sys/resource.h>

#include <bit>

#include "plan/backward/differentiate.h"
#include "plan/backward/gradient_shape.h"
#include "plan/backward/tunables.h"
#include "plan/geometry.h"
#include "plan/layout/backward_sweep.h"
#include "plan/layout/finish.h"
#include "plan/layout/fit.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/placement.h"
#include "plan/layout/threads.h"
#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"
#include "plan/sectors/build_program.h"
#include "plan/sectors/choose_order.h"
#include "plan/sectors/leg_order.h"
#include "plan/sectors/tunables.h"
#include "tensor/sectors/sector_gradient.h"
#include "tensor/sectors/slices.h"
#include "tensor/sectors/trellis.h"
#include "tensor/tunables.h"

namespace harrow {
namespace sectors {
namespace {

// Compiles each of its variants, so that the memory bound rests on no estimate.
void measure(const ChargeTable& charges, SectorPhase& phase, auto needs_of) {
  phase.cost.workspace_elements = phase.thread_elements = phase.table_bytes = phase.block_bytes = 0;
  const auto raise = [](std::uint64_t& most, std::uint64_t own) { most = std::max(most, own); };
  for_each_variant(charges, phase.shape, [&](const SectorRunShape& shape, double) {
    const SectorNeeds needs = needs_of(shape);
    raise(phase.cost.workspace_elements, needs.workspace_elements);
    raise(phase.thread_elements, needs.thread_elements);
    raise(phase.table_bytes, needs.heap_bytes);
    raise(phase.block_bytes, needs.block_bytes);
  });
}

void measure_all(Program& program) {
  const ChargeTable& charges = program.charges;
  for (const Operation& operation : program.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    const auto* gradient = std::get_if<Gradient>(&operation.action);
    if (phase && program.sectors_of(phase->result)) {
      const RunShape stored = run_shape(program, *phase);
      measure(charges, program.sector_phases.at(phase->result),
              [&](const auto& shape) { return sector_run(charges, shape, stored, 1).needs; });
    } else if (gradient && program.sectors_of_gradient(gradient->phase)) {
      const RunShape stored = stored_for_gradient(program, gradient->phase, program.element);
      SectorPhase& own = program.sector_gradients.at(gradient->phase.result);
      measure(charges, own, [&](const auto& shape) {
        return sector_gradient(charges, shape, stored, own.tape, 1).needs;
      });
    }
  }
}

// Giving up may get a job refused for good, so a pause or a busy machine must not use this up.
class Patience {
 public:
  explicit Patience(Seconds processor_time) : end_(used() + processor_time) {}

  bool is_used_up() const { return used() >= end_; }

 private:
  static Seconds used() {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return std::chrono::seconds(usage.ru_utime.tv_sec) +
           std::chrono::microseconds(usage.ru_utime.tv_usec);
  }

  Seconds end_;
};

// The numbers of blocks that seem to fit, the best first.
struct Ranking {
  double score = INFINITY;  // Of the first.
  std::vector<std::uint32_t> blocks;
  std::optional<Schedule> sparing;  // If it is better for the first.
};

class Search {
 public:
  Search(const layout::Problem& problem, const Schedule& schedule, const Patience& patience)
      : problem_(problem), schedule_(schedule), patience_(patience) {}

  std::optional<Plan> run() const { return finish(rank()); }

  // Few blocks pad less, and many fit and balance. Goes up until it has got worse three times, or
  // clearly worse with a block for each thread. Out of patience, it takes the first that fits.
  Ranking rank() const {
    const double widest = schedule_.widest();
    std::vector<std::pair<double, std::uint32_t>> scores;
    const double fewest =
        std::max<double>(3 * kept_share(schedule_.stem.charges) * widest / problem_.pool,
                         problem_.fixed_gang.value_or(1));
    if (fewest > kMostBlocks || !might_fit()) return {};
    for (auto blocks = std::bit_ceil(static_cast<std::uint32_t>(fewest)); blocks <= kMostBlocks;
         blocks *= 2) {
      if (const std::optional<double> own = score(blocks)) scores.emplace_back(*own, blocks);
      if (widest / blocks < 2 * kSmallBlockElements) break;
      if (patience_.is_used_up() && (!scores.empty() || blocks >= kLateGrowthOfBlocks * fewest))
        break;
      if (scores.end() - std::ranges::min_element(scores) > 3) break;
      if (!scores.empty() &&
          blocks > concurrent_nodes(problem_.profile) * problem_.profile.threads &&
          scores.back().first > kClearlyTooManyBlocks * std::ranges::min(scores).first) {
        break;
      }
    }
    if (scores.empty()) return {};
    std::ranges::sort(scores);
    const auto [least, best] = scores.front();
    Ranking ranking{.score = least, .sparing = with_spared_legs(best)};
    if (ranking.sparing) ranking.score = *Search(problem_, *ranking.sparing, patience_).score(best);
    for (const auto& [own, blocks] : scores) ranking.blocks.push_back(blocks);
    return ranking;
  }

  std::optional<Plan> finish(const Ranking& ranking) const {
    if (ranking.sparing) {
      if (auto plan = Search(problem_, *ranking.sparing, patience_).finish(ranking.blocks.front()))
        return plan;
    }
    for (const std::uint32_t blocks : ranking.blocks) {
      if (std::optional<Plan> plan = finish(blocks)) return plan;
      if (patience_.is_used_up()) break;
    }
    return std::nullopt;
  }

 private:
  // The gang must at least hold the widest tensor, and a backward sweep its adjoint too.
  bool might_fit() const {
    const double tensors = wants_environments() ? 2 : kept_share(schedule_.stem.charges);
    return tensors * schedule_.widest() <= 1.0 * problem_.pool * problem_.most_nodes;
  }

  // None unless it is better so.
  std::optional<Schedule> with_spared_legs(std::uint32_t blocks) const {
    const auto is_pinned = [](const PlannedPass& pass) { return pass.pin.has_value(); };
    if (blocks == 1 || schedule_.order.by_sites || std::ranges::any_of(schedule_.passes, is_pinned))
      return std::nullopt;
    std::optional<Schedule> best;
    double least = score(blocks, kTrafficExponent).value_or(INFINITY);
    // Fewer states give longer phases, but more padding.
    for (const Sparing way :
         {Sparing{1.0 * blocks}, Sparing{2.0 * blocks}, Sparing{1.0 * blocks, true}}) {
      if (patience_.is_used_up()) break;
      auto passes = plan_passes(problem_.network, schedule_.stem, way, schedule_.tile_states);
      if (!passes) continue;
      Schedule sparing{schedule_.order, schedule_.slicing, schedule_.stem, std::move(*passes)};
      const double own =
          Search(problem_, sparing, patience_).score(blocks, kTrafficExponent).value_or(INFINITY);
      if (own >= least) continue;
      least = own;
      best = std::move(sparing);
    }
    return best;
  }

  // That a program with so many blocks is shaped for.
  Rank gang_for(std::uint32_t blocks) const {
    if (problem_.fixed_gang) return *problem_.fixed_gang;
    const double tensors = wants_environments() ? backward::kWidestTensorsHeld : 1;
    const double for_memory =
        std::ceil(layout::kMemorySlack * tensors * kept_share(schedule_.stem.charges) *
                  schedule_.widest() / problem_.pool);
    const double useful =
        std::max(for_memory, concurrent_nodes(problem_.profile) / schedule_.slices());
    return static_cast<Rank>(std::clamp<double>(useful, 1, std::min(blocks, problem_.most_nodes)));
  }

  // A program that is only scored is spared the choice of its legs' order.
  enum class Use { kScored, kRun };

  std::optional<Program> build(std::uint32_t blocks, Use use) const {
    const ElementType element = problem_.network.element;
    const GangRates rates(problem_.profile, element, gang_for(blocks));
    const bool shared = rates.gang_size() * problem_.profile.threads > 1;
    const double small_block = problem_.fixed_gang > 1u
                                   ? std::min(kSmallBlockElements, schedule_.widest() / blocks)
                               : shared ? kSmallBlockElements
                                        : INFINITY;
    std::optional phases = plan_phases(schedule_.stem, schedule_.passes,
                                       {blocks, small_block, wants_environments()}, element, rates);
    if (!phases) return std::nullopt;
    if (use == Use::kRun && !wants_environments()) {
      order_legs(schedule_.stem.charges, *phases);
      fill_small_tiles(schedule_.stem.charges, *phases);
    }
    Program program = build_program(problem_, schedule_.stem, std::move(*phases), rates);
    layout::assign_threads(program, problem_.profile.threads, problem_, rates.gang_size());
    layout::place_replicated_values(program);
    program.workspace_elements = needed_workspace(program, problem_.runs);
    if (!wants_environments()) return program;
    return layout::with_backward_sweep(std::move(program), problem_, rates.gang_size());
  }

  bool wants_environments() const { return !problem_.environments.empty(); }

  // The time, with a penalty for the nodes and the memory that it keeps from other jobs. None if it
  // does not fit.
  std::optional<double> score(std::uint32_t blocks, double traffic_exponent = 0) const {
    const std::optional<Program> program = build(blocks, Use::kScored);
    if (!program) return std::nullopt;
    const ClusterProfile& profile = problem_.profile;
    const std::optional<Rank> fewest =
        layout::fewest_nodes(*program, profile, problem_.most_needed);
    if (!fewest) return std::nullopt;
    const CostModel model(*program, profile, problem_.runs);
    const Rank gang = problem_.fixed_gang ? *problem_.fixed_gang
                                          : layout::best_gang_size(model, profile, *fewest, 1);
    return layout::job_time(model, profile, gang, 1).count() *
           std::pow(1.0 * *fewest / profile.nodes + layout::kNegligibleShare,
                    layout::kNodesExponent) *
           std::pow(bound_memory(*program, 1).total(), kMemoryExponent) *
           std::pow(1 + traffic_of(model, blocks), traffic_exponent) * idling(*fewest, blocks);
  }

  // If each block had a member of its own.
  double traffic_of(const CostModel& model, std::uint32_t blocks) const {
    return model.program(GangRates(problem_.profile, model.element(), blocks)).slice.bytes_sent;
  }

  // On a busy cluster the allocator chooses the gang, and its size seldom divides the blocks. All
  // members then wait for those that have one block more, unless other nodes can use their cores.
  double idling(Rank fewest, std::uint32_t blocks) const {
    if (fewest == 1 || problem_.share >= 1 || problem_.fixed_gang || problem_.is_crowded())
      return 1;
    return 1 + kUsualGangOverFewest * fewest / blocks / 2;
  }

  double flops_of_sweep() const {
    double multiply_adds = schedule_.sum(&PlannedPass::multiply_adds);
    for (const layout::TreeId id : schedule_.stem.operands)
      multiply_adds += problem_.tree[id].multiply_adds;
    return flops_per_multiply_add(problem_.network.element) * multiply_adds;
  }

  // The same steps, and the same tensors between passes.
  void count_as_dense(Prediction& prediction) const {
    const Network& network = problem_.network;
    std::vector<bool> met(network.sizes.size());
    double elements = 1;
    for (const PlannedPass& pass : schedule_.passes) {
      for (const std::uint32_t step : pass.steps) {
        double summed = 1;
        for (const OperandLeg& leg : schedule_.stem.steps[step].operand) {
          if (!met[leg.index]) elements *= network.sizes[leg.index];
          if (leg.after == OperandLeg::kSummed) summed *= network.sizes[leg.index];
          met[leg.index] = true;
        }
        prediction.dense_flops += flops_per_multiply_add(network.element) * elements;
        elements /= summed;
      }
      prediction.dense_width = std::max(prediction.dense_width, std::log2(elements));
    }
    prediction.dense_flops *=
        wants_environments() ? prediction.flops / flops_of_sweep() : schedule_.slices();
  }

  std::optional<Plan> finish(std::uint32_t blocks) const {
    std::optional<Program> program = build(blocks, Use::kRun);
    if (!program) return std::nullopt;
    measure_all(*program);
    program->workspace_elements = needed_workspace(*program, problem_.runs);
    const std::optional<Rank> fewest =
        layout::fewest_nodes(*program, problem_.profile, problem_.most_needed);
    if (!fewest) return std::nullopt;
    Plan plan = layout::finish_plan(problem_, {}, std::move(*program), *fewest);
    Prediction& prediction = plan.prediction;
    prediction.flops = flops_per_multiply_add(plan.program.element) * plan.slices *
                       backward::count_multiply_adds(plan.program);
    prediction.width =
        std::max(0.0, std::log2(kept_share(plan.program.charges) * schedule_.widest()));
    count_as_dense(prediction);
    return plan;
  }

  const layout::Problem& problem_;
  const Schedule& schedule_;
  const Patience& patience_;
};

// None if its passes are the same.
std::optional<Schedule> with_tiles(const Network& network, const Schedule& usual, double states) {
  std::optional passes = plan_passes(network, usual.stem, {}, states);
  const auto steps = &PlannedPass::steps;
  if (!passes || std::ranges::equal(*passes, usual.passes, {}, steps, steps)) return std::nullopt;
  return Schedule{usual.order,        usual.slicing,     usual.stem,
                  std::move(*passes), usual.sweeps_back, states};
}

bool tiles_stay_in_cache(const Schedule& schedule) {
  double rows = 0;
  for (const PlannedPass& pass : schedule.passes) {
    if (pass.most_rows > kMostRowsOfLargeTile) return false;
    rows += pass.work * pass.mean_rows;
  }
  return rows <= kTileRows * schedule.sum(&PlannedPass::work);
}

std::optional<Schedule> with_large_tiles(const Network& network, const Schedule& usual) {
  std::optional<Schedule> best;
  for (const double states : kLargeTileStates) {
    std::optional<Schedule> own = with_tiles(network, usual, states);
    if (own && !tiles_stay_in_cache(*own)) break;
    if (own && (!best || own->work() < best->work())) best = std::move(own);
  }
  return best;
}

// The limit on a tile counts its dense states, of which the charges may allow very few. Larger
// tiles then save passes. But no cut can have a leg of the next pass, so smaller ones may give
// better blocks. None unless it beats `score`. See journal/decisions/sector-kernels.md.
std::optional<Plan> with_other_tiles(const layout::Problem& problem, const Schedule& usual,
                                     double score, const Patience& patience) try {
  std::optional<Schedule> best;
  Ranking of_best{.score = score / kClearlyCheaper};
  const auto offer = [&](std::optional<Schedule> own, double most_work) {
    if (!own || own->work() > most_work * usual.work() || patience.is_used_up()) return;
    if (Ranking ranking = Search(problem, *own, patience).rank(); ranking.score < of_best.score) {
      best = std::move(own);
      of_best = std::move(ranking);
    }
  };
  offer(with_large_tiles(problem.network, usual), 1 / kClearlyCheaper);
  offer(with_tiles(problem.network, usual, kSmallTileStates), kMostWorkOfSmallTiles);
  return best ? Search(problem, *best, patience).finish(of_best) : std::nullopt;
} catch (const TooWideForTiles&) {
  return std::nullopt;
}

std::optional<Plan> with_best_tiles(const layout::Problem& problem, const Schedule& usual,
                                    const Patience& patience) {
  const Search search(problem, usual, patience);
  const Ranking ranking = search.rank();
  if (!usual.slicing.empty()) return search.finish(ranking);
  if (!usual.sweeps_back && usual.work() > kWorkToTryTiles && !ranking.blocks.empty()) {
    if (auto plan = with_other_tiles(problem, usual, ranking.score, patience)) return plan;
  }
  if (std::optional<Plan> plan = search.finish(ranking)) return plan;
  const std::optional small = with_tiles(problem.network, usual, kSmallTileStates);
  return small ? Search(problem, *small, patience).run() : std::nullopt;
}

}  // namespace
}  // namespace sectors

std::optional<Plan> lay_out_schedule(const Network& network, const sectors::Schedule& schedule,
                                     const ClusterProfile& profile, Rank most_needed) try {
  const sectors::Patience patience(sectors::kPatienceOfOneSchedule);
  layout::Problem problem(network, schedule.order.path, schedule.slicing, profile, {});
  problem.most_needed = most_needed;
  return sectors::Search(problem, schedule, patience).run();
} catch (const TooWideForTiles&) {
  return std::nullopt;
}

std::optional<SectorPlan> lay_out_in_sectors(const Network& network, const SsaPath& dense_order,
                                             const ClusterProfile& profile,
                                             const PlanOptions& options, const Deadline& deadline,
                                             Seconds processor_time) try {
  if (!options.symmetry || count_elements(network, network.output) > sectors::kMostResultElements)
    return std::nullopt;
  using namespace sectors;
  const Patience patience(processor_time);
  std::optional<Schedule> best = choose_order(network, dense_order, options, deadline);
  if (!best) return std::nullopt;
  const double work_as_asked = best->work();
  double unsliced_work = work_as_asked;
  if (!best->slicing.empty()) {
    if (const auto whole = make_schedule(network, best->order, {}, options))
      unsliced_work = whole->work();
  }
  for (; best && best->work() <= kMostSlicingOverhead * work_as_asked;
       best = sliced_further(network, *best, SlicingAim::kWidth, options)) {
    const layout::Problem problem(network, best->order.path, best->slicing, profile, options);
    std::optional<Plan> plan = with_best_tiles(problem, *best, patience);
    if (!plan && patience.is_used_up()) break;
    if (!plan) continue;
    plan->prediction.unsliced_flops = plan->prediction.flops * (unsliced_work / best->work());
    const bool even = is_even(*best);
    return SectorPlan{std::move(*plan), even};
  }
  return std::nullopt;
} catch (const TooWideForTiles&) {
  return std::nullopt;
}

}  // namespace harrow
