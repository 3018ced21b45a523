#include "plan/layout/lay_out.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/confinement.h"
#include "plan/backward/tunables.h"
#include "plan/checkpoint_places.h"
#include "plan/geometry.h"
#include "plan/krylov/product.h"
#include "plan/layout/backward_sweep.h"
#include "plan/layout/build_program.h"
#include "plan/layout/finish.h"
#include "plan/layout/fit.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/invariants.h"
#include "plan/layout/nearest_miss.h"
#include "plan/layout/placement.h"
#include "plan/layout/reuse.h"
#include "plan/layout/threads.h"
#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"
#include "plan/tunables.h"
#include "tensor/matrix_product.h"

namespace harrow {
namespace layout {
namespace {

struct Candidate {
  Limits limits;
  Rank min_nodes = 1;
  double score = 0;
  std::optional<Rank> aligned_gang;
};

// Where nodes share their hosts' cores, a job whose fewest nodes already fill its share of those
// gets no more, but for the few that align its gang with its blocks. None if that is not so, or if
// no such gang is near.
std::optional<Rank> aligned_gang(const Problem& problem, const Program& program,
                                 const Limits& limits, Rank min_nodes) {
  const double at_once = concurrent_nodes(problem.profile);
  if (!problem.is_crowded() || min_nodes < std::max(2.0, at_once) || problem.fixed_gang ||
      limits.multiplies_matter)
    return std::nullopt;
  const Value& widest = *std::ranges::max_element(program.values, {}, [](const Value& value) {
    return value.blocked() ? elements_of(value.block_modes) * elements_of(value.modes) : 0;
  });
  double size = 1;
  for (auto mode = widest.block_modes.begin(); size < min_nodes; size *= mode++->size) {
    if (mode == widest.block_modes.end()) return std::nullopt;
  }
  if (size > std::min<double>(kMostGrowthToAlign * min_nodes, problem.most_nodes))
    return std::nullopt;
  return static_cast<Rank>(size);
}

// Lower is better: the time of a program shaped for `gang_size`, with a penalty for the nodes that
// it keeps from other jobs.
//
// Judges by two neighbouring gangs, since one size may divide the blocks evenly by luck,
// unless the job will run on an `aligned` one. A multiply sends far less on a gang that matches its
// grid, so there the best gang counts as much.
double score(const Problem& problem, const Program& program, const Limits& limits, Rank gang_size,
             Rank min_nodes, std::optional<Rank> aligned = {}) {
  const ClusterProfile& profile = problem.profile;
  const CostModel model(program, profile, problem.runs);
  const Rank expected = std::clamp(gang_size, min_nodes, problem.most_nodes);
  Rank neighbour = expected > min_nodes ? expected - 1 : expected + 1;
  if (expected == 1) neighbour = 1;
  const auto seconds = [&](Rank size) {
    return job_time(model, profile, size, problem.table.slices()).count();
  };
  double time = aligned ? seconds(*aligned) : (seconds(expected) + seconds(neighbour)) / 2;
  double held = min_nodes;
  if (limits.multiplies_matter && !problem.fixed_gang && expected > 1) {
    const Rank best = best_gang_size(model, profile, min_nodes, problem.table.slices());
    time = (time + seconds(best)) / 2;
    held = (held + best) / 2;
  }
  const double share = held / profile.nodes;
  const Rank spares =
      min_nodes == 1 ? kSpareNodes : std::min(kSpareNodes, profile.nodes - min_nodes);
  const double exponent = limits.multiplies_matter ? kMultiplyNodesExponent : kNodesExponent;
  return time * std::pow(share + kNegligibleShare, exponent) *
         std::pow(kMissingSparePenalty, kSpareNodes - spares);
}

class Search {
 public:
  Search(const Problem& problem, const Deadline& deadline)
      : problem_(problem), deadline_(deadline), miss_(problem) {}

  LayoutOutcome run() {
    if (problem_.tree.hopeless() || problem_.table.slices() > kMostElements) {
      return {.shortfall = miss_.hopeless()};
    }
    try_gangs();
    if (!best_) return {.shortfall = miss_.shortfall()};
    if (best_->min_nodes > gang_size_ && !hurried()) {
      best_->limits.multiplies_matter ? reshape_for_multiplies() : reshape_phases();
    }
    if (gang_size_ > 1 && !hurried()) {
      if (auto program = try_aligned_gang()) return {.plan = finish(std::move(*program))};
      Limits thorough = best_->limits;
      thorough.ways = kThoroughWays;
      Program program = build(thorough);
      if (try_program(program, thorough, 1 / kWorthwhileGain))
        return {.plan = finish(std::move(program))};
    }
    // Building the winner again is what keeps only one program in memory at a time.
    if (best_->min_nodes == 1 && gang_size_ == 1) try_slices_side_by_side();
    Plan plan = finish(build(best_->limits));
    return {.plan = with_reuse(std::move(plan))};
  }

 private:
  // The program is shaped for one gang, though it will run on others too. A job that does not fit
  // is last shaped for the gang that its memory asks for, so that the advice to use so many nodes
  // holds when it is followed.
  void try_gangs() {
    if (problem_.fixed_gang) return try_gang(*problem_.fixed_gang);
    const TreeNode& root = problem_.tree[problem_.tree.root()];
    const auto nodes_for = [&](double tensors) {
      return static_cast<Rank>(std::clamp<double>(
          std::ceil(kMemorySlack * tensors * root.peak / problem_.pool), 1, kMostNodes));
    };
    const Rank for_memory =
        nodes_for(problem_.krylov        ? 1 + krylov::basis_elements(problem_) / root.peak
                  : wants_environments() ? backward::kWidestTensorsHeld
                                         : 1);
    const ElementType element = problem_.network.element;
    const double repeats = problem_.krylov ? problem_.krylov->usual_products() : 1;
    const double work =
        repeats * GangRates(problem_.profile, element, 1)
                      .arithmetic(time_per_multiply_add(element) * root.multiply_adds);
    const double nodes =
        std::min<double>(problem_.profile.nodes, concurrent_nodes(problem_.profile));
    // Every gang repeats the invariant work, so where that is most of it, one gang takes all
    // slices.
    const double slices = problem_.table.slices();
    const bool mostly_invariant =
        2 * multiply_adds(problem_.tree, 0) > multiply_adds(problem_.tree, slices);
    const auto for_speed = static_cast<Rank>(
        std::min(mostly_invariant ? nodes : nodes / slices, work / kWorkPerMember.count()));

    const Rank expected = std::min(std::max(for_memory, for_speed), problem_.most_nodes);
    if (expected != for_memory && root.peak / problem_.pool <= problem_.most_nodes) {
      try_gang(expected);
    }
    if (best_) return;
    miss_.start_again();
    try_gang(for_memory);
  }

  // Steps are gathered into stretches that fit a member's share. On a gang that is twice as large,
  // every such stretch of a circuit would need one more exchange.
  void reshape_phases() {
    if (std::bit_ceil(best_->min_nodes) == std::bit_ceil(gang_size_)) return;
    const Rank first_size = std::exchange(gang_size_, best_->min_nodes);
    const Limits limits = best_->limits;
    if (!try_program(build(limits), limits)) gang_size_ = first_size;
  }

  // A program for that gang alone sends more on any other, and so must gain clearly.
  std::optional<Program> try_aligned_gang() {
    if (!alignable_ || alignable_->score > kMostGainOfAligning * best_->score) return std::nullopt;
    Limits limits = alignable_->limits;
    limits.ways = kThoroughWays;
    limits.aligned = true;
    const Rank first_size = std::exchange(gang_size_, alignable_->aligned_gang.value());
    Program program = build(limits);
    if (try_program(program, limits, kLeastGainOfAligning)) return program;
    gang_size_ = first_size;
    return std::nullopt;
  }

  // A multiply needs more nodes than its tensors first suggest, and its grid should be chosen for
  // the memory of the gang that will run it. Grids are cut in halves first, and so suit powers
  // of 2.
  void reshape_for_multiplies() {
    Candidate first = *best_;
    const Rank first_size = gang_size_;
    {
      const Program program = build(first.limits);
      gang_size_ = std::min(problem_.most_nodes, std::bit_ceil(first.min_nodes));
      first.score = score(problem_, program, first.limits, gang_size_, first.min_nodes);
    }
    best_.reset();
    miss_.start_again();
    try_gang(gang_size_);
    if (best_ && best_->score < first.score) return;
    best_ = first;
    gang_size_ = first_size;
  }

  // Keeps fewer slice-invariant values only if they would make the gang larger, or its blocks tiny.
  void try_gang(Rank size) {
    gang_size_ = size;
    if (wants_environments() || problem_.is_sample) return try_block_sizes(0);
    const double all = invariant_elements(problem_.tree);
    double last = INFINITY;
    for (double most : {problem_.pool * size, problem_.pool * size / 2, problem_.pool / 8, 0.0}) {
      const double kept = std::min(most, all);
      if (kept < std::exchange(last, kept)) try_block_sizes(kept);
      if (best_ && best_->min_nodes <= size && best_->limits.block > kSmallBlockElements) break;
    }
  }

  // Slices then share no work, since even what they have in common has an adjoint for each.
  bool wants_environments() const { return !problem_.environments.empty(); }

  // Slices side by side stop for a checkpoint only when all of them have ended, so they must be
  // short. Their layout is the one that suits a node of so few threads.
  void try_slices_side_by_side() {
    if (wants_environments()) return;  // Each would add to the range's sum all along.
    const Limits for_all_threads = best_->limits;
    for (const unsigned threads : threads_for_small_slices(problem_)) {
      if (hurried()) return;
      Limits limits = for_all_threads;
      limits.threads = threads;
      limits.block = limits.whole = std::min(limits.block, kLoneBlockElementsPerThread * threads);
      limits.product_block = limits.block;
      limits.blocks = std::min(limits.blocks, threads == 1 ? 1 : kBlocksPerThread * threads);
      const Program program = build(limits);
      const GangRates rates(problem_.profile, program.element, 1);
      const Seconds slice =
          program.slices_at_once * CostModel(program, problem_.profile).program(rates).slice.time;
      if (program.slices_at_once > 1 && slice <= kLongRange) try_program(program, limits);
    }
  }

  bool hurried() const { return best_ && (deadline_.passed() || has_outlasted_its_worth()); }

  // A tensor that outweighs the whole gang may still fit, if it exists only within a phase. But if
  // the programs so far miss by far too, a further search only sharpens the refusal's figures.
  bool is_late_and_in_vain() const {
    const std::optional<Bytes> each = allowance(problem_.profile);
    const double widest = problem_.widest * size_of(problem_.network.element);
    return !best_ && each && widest > 1.0 * *each * problem_.most_nodes &&
           is_far(miss_.shortfall()) && deadline_.passed();
  }

  // Tuning the multiplies of a long program takes a hundred builds, which may outlast a short job.
  // The score is about its time, on its share of the cores.
  bool has_outlasted_its_worth() const {
    const Seconds spent = builds_ * problem_.network.inputs.size() * kBuildTimePerTensor;
    return builds_ > kOrdinaryBuilds && spent > kBuildShareOfRun * Seconds(best_->score);
  }

  // Large blocks make long phases, and small ones fit and balance. Goes down until it gets worse,
  // but at least until each thread could have a block of its own.
  void try_block_sizes(double kept) {
    int failures = 0;
    for (double block = largest_block(problem_, gang_size_);
         block >= 1 && failures < kBlockSizeFailures; block /= 2) {
      failures = try_multiplies(limits_for(problem_, gang_size_, block, kept)) ? 0 : failures + 1;
      if (is_late_and_in_vain()) break;
      if (best_ && !suits_a_thread(block, problem_)) {
        failures = 0;
      } else if (failures > 0 && is_past_the_best_size()) {
        break;
      }
      if (block <= (best_ ? kSmallBlockElements : kLeastBlockElements)) break;
      if (best_ && gang_size_ == 1 && best_->min_nodes == 1 && problem_.widest <= kCacheElements) {
        break;
      }
    }
  }

  // Slices and grids make the score jump from one size to the next. Without them it has one valley.
  bool is_past_the_best_size() const {
    return best_ && problem_.table.slices() == 1 && !best_->limits.multiplies_matter &&
           last_score_ > kClearLoss * best_->score;
  }

  // A multiply can trade memory for time: by copies of its result, and by the size of its window.
  bool try_multiplies(Limits limits) {
    if (hurried()) return false;
    if (!limits.multiplies_matter || gang_size_ == 1) return try_program(build(limits), limits);
    bool improved = false;
    if (!best_) {  // If the thinnest window does not fit, no other will.
      Limits leanest = limits;
      leanest.window = kLeastWindowBlocks * limits.block;
      improved = try_program(build(leanest), leanest);
      if (!best_ || hurried()) return improved;
    }
    improved |= try_program(build(limits), limits);
    improved |= try_thinner_windows(limits);
    const double most_spare =
        std::min(spare_elements(problem_, gang_size_), problem_.widest * std::cbrt(gang_size_));
    while ((limits.spare *= 2) <= most_spare) {
      improved |= try_program(build(limits), limits);
      improved |= try_thinner_windows(limits);
    }
    return improved;
  }

  bool try_thinner_windows(const Limits& limits) {
    bool improved = false;
    for (Limits thin = limits; (thin.window /= 2) >= kLeastWindowBlocks * limits.block;) {
      improved |= try_program(build(thin), thin);
    }
    return improved;
  }

  // Returns whether this is the best so far, or while none fits, the closest.
  bool try_program(const Program& program, const Limits& limits,
                   double least_gain = kWorthwhileGain) {
    if (best_) ++builds_;
    const std::optional<Rank> min_nodes =
        fewest_nodes(program, problem_.profile, problem_.most_needed);
    if (!min_nodes) return !best_ && miss_.note(program);
    const std::optional<Rank> aligned = aligned_gang(problem_, program, limits, *min_nodes);
    const Candidate candidate{limits, *min_nodes,
                              score(problem_, program, limits, gang_size_, *min_nodes,
                                    limits.aligned ? aligned : std::nullopt),
                              aligned};
    last_score_ = candidate.score;
    if (aligned && (!alignable_ || candidate.score < alignable_->score)) alignable_ = candidate;
    if (best_ && best_->score <= candidate.score * least_gain) return false;
    best_ = candidate;
    return true;
  }

  Program build(const Limits& limits) const {
    heed_confinement();
    const Rank size = gang_size_;
    const GangRates rates(problem_.profile, problem_.network.element, size,
                          count_gangs(problem_.profile, size, problem_.table.slices()));
    Program program = problem_.krylov ? krylov::build_search(problem_, limits, rates)
                                      : build_program(problem_.table, problem_.tree, limits, rates);
    program.element = problem_.network.element;
    assign_threads(program, limits.threads, problem_, size);
    assign_memory(program);
    if (wants_environments()) return with_backward_sweep(std::move(program), problem_, gang_size_);
    fill_with_slices(program, problem_);
    return program;
  }

  void assign_memory(Program& program) const {
    program.workspace_elements = needed_workspace(program, problem_.runs);
    place_replicated_values(program);
  }

  // Periods are no longer than the ranges would have been anyway, and must cost no node more.
  Plan with_reuse(Plan plan) const {
    if (wants_environments() || problem_.tree.has_stretches()) return plan;
    const Seconds plain_time = plan.prediction.time;
    const std::uint64_t most_period = plan.slices_per_range / plan.program.slices_at_once;
    if (!reuse_between_slices(plan.program, problem_.network, most_period)) return plan;
    assign_memory(plan.program);
    fill_with_slices(plan.program, problem_);
    if (fewest_nodes(plan.program, problem_.profile, best_->min_nodes)) {
      plan = finish(std::move(plan.program));
      if (plan.prediction.time < plain_time) return plan;
    }
    plan = {};
    return finish(build(best_->limits));
  }

  Plan finish(Program program) const {
    return finish_plan(problem_, best_->limits, std::move(program), best_->min_nodes);
  }

  const Problem& problem_;
  const Deadline& deadline_;
  Rank gang_size_ = 1;  // That programs are being shaped for.
  std::optional<Candidate> best_;
  std::optional<Candidate> alignable_;  // The best of those with an aligned gang.
  std::size_t builds_ = 0;              // Since the first that fitted.
  double last_score_ = 0;               // Of the last program that fitted.
  NearestMiss miss_;
};

}  // namespace
}  // namespace layout

LayoutOutcome lay_out(const layout::Problem& problem, const Deadline& deadline) {
  return layout::Search(problem, deadline).run();
}

LayoutOutcome lay_out(const Network& network, const SsaPath& path, const Slicing& slicing,
                      const ClusterProfile& profile, const PlanOptions& options,
                      const Deadline& deadline, std::span<const layout::Stretch> stretches) {
  LayoutOutcome result =
      layout::Search({network, path, slicing, profile, options, stretches}, deadline).run();
  if (!result.plan) return result;
  Prediction& prediction = result.plan->prediction;
  prediction.unsliced_flops = prediction.flops;
  if (result.plan->slices > 1 || !stretches.empty()) {
    const layout::ModeTree whole(network, path, layout::ModeTable(network, {}));
    prediction.unsliced_flops =
        flops_per_multiply_add(network.element) * whole[whole.root()].multiply_adds;
  }
  return result;
}

}  // namespace harrow
