#include "plan/sectors/lay_out.h"

#include <bit>

#include "plan/geometry.h"
#include "plan/layout/finish.h"
#include "plan/layout/fit.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/placement.h"
#include "plan/layout/threads.h"
#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"
#include "plan/sectors/build_program.h"
#include "plan/sectors/operands.h"
#include "plan/sectors/tunables.h"
#include "tensor/sectors/sector_run.h"
#include "tensor/tunables.h"

namespace harrow {
namespace sectors {
namespace {

struct Schedule {
  double sum(double PlannedPass::*figure) const {
    double total = 0;
    for (const PlannedPass& pass : passes) total += pass.*figure;
    return total;
  }
  double widest() const {
    return std::ranges::max_element(passes, {}, &PlannedPass::elements)->elements;
  }

  const SsaPath* path = nullptr;
  Stem stem;
  std::vector<PlannedPass> passes;
};

void offer_schedules(const layout::Problem& problem, const Symmetry& symmetry,
                     std::optional<Schedule>& best) {
  const std::vector<ModeOrigin> origins = problem.table.empty_program().origins;
  std::size_t last_count = 0;
  bool found = false;
  double leaf = 1;  // With this limit, kets and bras stay apart.
  for (const Indices& axes : problem.network.inputs)
    leaf = std::max(leaf, count_elements(problem.network, axes));
  const std::vector<layout::TreeId> sites = sites_in_turn(problem.tree, problem.table.size(), leaf);
  for (const double most : {kOperandElements, std::min(leaf, kOperandElements),
                            std::min<double>(leaf, kMostTileExtent)}) {
    if (most < std::min(leaf, kOperandElements) && found)
      break;  // The last is only for sums that are too long.
    std::vector<layout::TreeId> operands = operands_of(problem.tree, sites, most);
    if (std::exchange(last_count, operands.size()) == operands.size()) continue;
    std::optional<Stem> stem =
        make_stem(problem.network, symmetry, problem.tree, origins, std::move(operands));
    if (!stem) continue;
    std::optional passes = plan_passes(problem.network, *stem);
    if (!passes) continue;
    found = true;
    Schedule own{&problem.path, std::move(*stem), std::move(*passes)};
    if (!best || own.sum(&PlannedPass::work) < best->sum(&PlannedPass::work)) best = std::move(own);
  }
}

class Search {
 public:
  Search(const layout::Problem& problem, const Schedule& schedule)
      : problem_(problem), schedule_(schedule) {}

  // Few blocks pad less, and many fit and balance. Goes up until it has got worse three times.
  std::optional<Plan> run() {
    const double widest = schedule_.widest();
    std::vector<std::pair<double, std::uint32_t>> scores;
    const double fewest =
        std::max<double>(3 * widest / problem_.pool, problem_.fixed_gang.value_or(1));
    if (fewest > kMostBlocks) return std::nullopt;
    for (auto blocks = std::bit_ceil(static_cast<std::uint32_t>(fewest)); blocks <= kMostBlocks;
         blocks *= 2) {
      if (const std::optional<double> own = score(blocks)) scores.emplace_back(*own, blocks);
      if (widest / blocks < 2 * kSmallBlockElements) break;
      if (scores.end() - std::ranges::min_element(scores) > 3) break;
    }
    std::ranges::sort(scores);
    for (const auto& [own, blocks] : scores) {
      if (std::optional<Plan> plan = finish(blocks)) return plan;
    }
    return std::nullopt;
  }

 private:
  // That a program with so many blocks is shaped for.
  Rank gang_for(std::uint32_t blocks) const {
    if (problem_.fixed_gang) return *problem_.fixed_gang;
    const double for_memory = std::ceil(layout::kMemorySlack * schedule_.widest() / problem_.pool);
    const double useful = std::max(for_memory, concurrent_nodes(problem_.profile));
    return static_cast<Rank>(std::clamp<double>(useful, 1, std::min(blocks, problem_.most_nodes)));
  }

  std::optional<Program> build(std::uint32_t blocks) const {
    const ElementType element = problem_.network.element;
    const GangRates rates(problem_.profile, element, gang_for(blocks));
    const bool shared = rates.gang_size() * problem_.profile.threads > 1;
    const double small_block = problem_.fixed_gang > 1u
                                   ? std::min(kSmallBlockElements, schedule_.widest() / blocks)
                               : shared ? kSmallBlockElements
                                        : INFINITY;
    std::optional phases =
        plan_phases(schedule_.stem, schedule_.passes, {blocks, small_block}, element, rates);
    if (!phases) return std::nullopt;
    Program program = build_program(problem_, schedule_.stem, std::move(*phases), rates);
    layout::assign_threads(program, problem_.profile.threads, problem_, rates.gang_size());
    layout::place_replicated_values(program);
    program.workspace_elements = needed_workspace(program, problem_.runs);
    return program;
  }

  // The time, with a penalty for the nodes and the memory that it keeps from other jobs. None if it
  // does not fit.
  std::optional<double> score(std::uint32_t blocks) const {
    const std::optional<Program> program = build(blocks);
    if (!program) return std::nullopt;
    const ClusterProfile& profile = problem_.profile;
    const std::optional<Rank> fewest = layout::fewest_nodes(*program, profile, problem_.most_nodes);
    if (!fewest) return std::nullopt;
    const CostModel model(*program, profile, problem_.runs);
    const Rank gang = problem_.fixed_gang ? *problem_.fixed_gang
                                          : layout::best_gang_size(model, profile, *fewest, 1);
    return layout::job_time(model, profile, gang, 1).count() *
           std::pow(1.0 * *fewest / profile.nodes + layout::kNegligibleShare,
                    layout::kNodesExponent) *
           std::pow(bound_memory(*program, 1).total(), kMemoryExponent);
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
  }

  // Compiles each phase once, so that the memory bound rests on no estimate.
  std::optional<Plan> finish(std::uint32_t blocks) const {
    std::optional<Program> program = build(blocks);
    if (!program) return std::nullopt;
    double multiply_adds = 0;
    for (const Operation& operation : program->operations) {
      const auto found = program->sector_phases.find(result_of(operation));
      if (found == program->sector_phases.end()) continue;
      SectorPhase& phase = found->second;
      const SectorRun compiled = sector_run(
          program->charges, phase.shape, run_shape(*program, std::get<Phase>(operation.action)), 1);
      phase.cost.workspace_elements = compiled.workspace_elements;
      phase.thread_elements = compiled.thread_elements;
      phase.table_bytes = compiled.heap_bytes;
      phase.block_bytes = compiled.block_bytes;
      multiply_adds += phase.cost.multiply_adds * phase.shape.block_cut.parts;
    }
    for (const layout::TreeId id : schedule_.stem.operands)
      multiply_adds += problem_.tree[id].multiply_adds;
    program->workspace_elements = needed_workspace(*program, problem_.runs);
    const std::optional<Rank> fewest =
        layout::fewest_nodes(*program, problem_.profile, problem_.most_nodes);
    if (!fewest) return std::nullopt;
    Plan plan = layout::finish_plan(problem_, {}, std::move(*program), *fewest);
    Prediction& prediction = plan.prediction;
    prediction.flops = flops_per_multiply_add(plan.program.element) * multiply_adds;
    prediction.width = std::log2(schedule_.widest());
    count_as_dense(prediction);
    prediction.unsliced_flops = prediction.flops;
    return plan;
  }

  const layout::Problem& problem_;
  const Schedule& schedule_;
};

}  // namespace
}  // namespace sectors

std::optional<Plan> lay_out_in_sectors(const Network& network, std::span<const SsaPath> paths,
                                       const ClusterProfile& profile,
                                       const PlanOptions& options) try {
  if (!options.symmetry || count_elements(network, network.output) > sectors::kMostResultElements)
    return std::nullopt;
  std::optional<sectors::Schedule> best;
  for (const SsaPath& path : paths) {
    const layout::Problem problem(network, path, {}, profile, options);
    if (!problem.tree.hopeless()) sectors::offer_schedules(problem, *options.symmetry, best);
  }
  if (!best) return std::nullopt;
  return sectors::Search({network, *best->path, {}, profile, options}, *best).run();
} catch (const TooWideForTiles&) {
  return std::nullopt;
}

}  // namespace harrow
