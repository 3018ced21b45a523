#include "plan/layout/lay_out.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/error.h"
#include "plan/geometry.h"
#include "plan/layout/build_program.h"
#include "plan/layout/pacing.h"
#include "plan/layout/placement.h"
#include "plan/layout/reuse.h"
#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"
#include "plan/tunables.h"

namespace harrow {
namespace layout {
namespace {

// The largest gang that a refusal will suggest.
constexpr Rank kMostNodes = 1 << 24;

// Roughly what the pool of one node can be.
double pool_elements(const ClusterProfile& profile) {
  const std::optional<Bytes> limit = allowance(profile);
  if (!limit) return INFINITY;
  const Bytes fixed = fixed_overhead(profile.threads) + kTypicalPlanBytes;
  return std::max<double>(*limit - std::min(*limit, fixed), kLeastPoolBytes) / sizeof(Complex);
}

// From fitting: the nodes that would be needed, and then the bytes that no number of them saves.
using Distance = std::pair<Rank, Bytes>;

struct Candidate {
  Limits limits;
  Rank min_nodes = 1;
  double score = 0;
};

class Search {
 public:
  Search(const Network& network, const SsaPath& path, const Slicing& slicing,
         const ClusterProfile& profile, const PlanOptions& options, const Deadline& deadline)
      : deadline_(deadline),
        network_(network),
        path_(path),
        profile_(profile),
        fixed_gang_(options.gang_size),
        share_(options.share),
        table_(network, slicing),
        tree_(network, path, table_),
        widest_(tree_[tree_.widest()].elements),
        pool_(pool_elements(profile)) {
    profile_.nodes = std::max(profile.nodes, fixed_gang_.value_or(1));
    most_nodes_ = fixed_gang_.value_or(profile.nodes);
    shortfall_ = {.step = std::max<std::size_t>(tree_.widest(), network.inputs.size()) -
                          network.inputs.size(),
                  .tensor_bytes = widest_ * sizeof(Complex),
                  .node_bytes = INFINITY,
                  .allowance = allowance(profile).value_or(0)};
  }

  LayoutOutcome run() {
    if (tree_.hopeless() || table_.slices() > kMostElements) {
      shortfall_.node_bytes = shortfall_.tensor_bytes / most_nodes_;
      return {.shortfall = shortfall_};
    }
    try_gangs();
    if (!best_) return {.shortfall = shortfall_};
    reshape_for_multiplies();
    if (gang_size_ > 1 && !hurried()) {
      Limits thorough = best_->limits;
      thorough.ways = kThoroughWays;
      Program program = build(thorough);
      if (try_program(program, thorough)) return {.plan = finish(std::move(program))};
    }
    // Building the winner again is what keeps only one program in memory at a time.
    Plan plan = finish(build(best_->limits));
    return {.plan = with_reuse(std::move(plan))};
  }

 private:
  // The program is shaped for one gang, though it will run on others too. A job that does not fit
  // is last shaped for the gang that its memory asks for, so that the advice to use so many nodes
  // holds when it is followed.
  void try_gangs() {
    if (fixed_gang_) return try_gang(*fixed_gang_);
    const TreeNode& root = tree_[tree_.root()];
    const auto for_memory = static_cast<Rank>(
        std::clamp<double>(std::ceil(kMemorySlack * root.peak / pool_), 1, kMostNodes));
    const double work = GangRates(profile_, 1).arithmetic(root.multiply_adds);
    const double nodes = std::min<double>(profile_.nodes, concurrent_nodes(profile_));
    const auto for_speed =
        static_cast<Rank>(std::min(nodes / table_.slices(), work / kWorkPerMember.count()));

    const Rank expected = std::min(std::max(for_memory, for_speed), most_nodes_);
    if (expected != for_memory && root.peak / pool_ <= most_nodes_) try_gang(expected);
    if (best_) return;
    closest_.reset();
    try_gang(for_memory);
  }

  // A multiply needs more nodes than its tensors first suggest, and its grid should be chosen for
  // the memory of the gang that will run it. Grids are cut in halves first, and so suit powers
  // of 2.
  void reshape_for_multiplies() {
    if (best_->min_nodes <= gang_size_ || hurried()) return;
    Candidate first = *best_;
    const Rank first_size = gang_size_;
    if (const Program program = build(first.limits); has_multiply(program)) {
      gang_size_ = std::min(most_nodes_, std::bit_ceil(first.min_nodes));
      first.score = score(program, first.min_nodes);
    } else {
      return;
    }
    best_.reset();
    closest_.reset();
    try_gang(gang_size_);
    if (best_ && best_->score < first.score) return;
    best_ = first;
    gang_size_ = first_size;
  }

  // Keeps fewer slice-invariant values only if they would make the gang larger.
  void try_gang(Rank size) {
    gang_size_ = size;
    for (double kept : {pool_ * size / 2, pool_ / 8, 0.0}) {
      try_block_sizes(kept);
      if (table_.slices() == 1 || (best_ && best_->min_nodes <= size)) break;
    }
  }

  bool hurried() const { return best_ && deadline_.passed(); }

  // Whether even tiny tensors are to be distributed.
  bool forced() const { return fixed_gang_ > 1u; }

  double spare() const { return kSpareShareOfMemory * pool_ * gang_size_; }

  bool restores_slowly() const {
    const double rate = std::min(profile_.rates.disk_bytes_per_node, kMostRestoreRate);
    return !profile_.embedded &&
           Seconds(std::min(widest_, pool_) * sizeof(Complex) / rate) > kSlowRestore;
  }

  Limits limits_for(double block, double kept) const {
    Limits limits{.block = block,
                  .whole = gang_size_ == 1 || forced() ? block : kWholeShareOfBlock * block,
                  .small_block = std::min(block, kSmallBlockElements),
                  .operand = std::min(kOperandBlocks * block, std::max(block, pool_ / 4)),
                  .window = kWindowBlocks * block,
                  .pieces = widest_ / kSmallPieceElements,
                  .spare = std::min(widest_, spare()),
                  .kept = kept,
                  .valleys = restores_slowly()};
    if (gang_size_ > 1) {
      limits.blocks =
          std::clamp<double>(widest_ / block, gang_size_, kBlocksPerMember * gang_size_);
    }
    if (forced()) limits.operand = std::min(limits.operand, std::cbrt(widest_ * widest_));
    return limits;
  }

  double largest_block() const {
    const double lone =
        std::max(kLoneBlockElementsPerThread * profile_.threads, widest_ / kMostBlocks);
    const double useful =
        gang_size_ == 1 ? std::min(2 * widest_, lone) : widest_ / (2 * gang_size_);
    const double least = forced() ? 1 : kSmallBlockElements;
    return std::exp2(std::floor(std::log2(std::max(least, std::min(useful, pool_ / 4)))));
  }

  // Large blocks make long phases, and small ones fit and balance. Goes down until it gets worse.
  void try_block_sizes(double kept) {
    int failures = 0;
    for (double block = largest_block(); block >= 1 && failures < kBlockSizeFailures; block /= 2) {
      failures = try_multiplies(limits_for(block, kept)) ? 0 : failures + 1;
      if (block <= (best_ ? kSmallBlockElements : kLeastBlockElements)) break;
      if (best_ && gang_size_ == 1 && best_->min_nodes == 1 && widest_ <= kCacheElements) break;
    }
  }

  // A multiply can trade memory for time: by copies of its result, and by the size of its window.
  bool try_multiplies(Limits limits) {
    if (hurried()) return false;
    Program program = build(limits);
    bool improved = try_program(program, limits);
    if (!has_multiply(program) || gang_size_ == 1 || hurried()) return improved;
    program = {};
    improved |= try_thinner_windows(limits);
    while ((limits.spare *= 2) <= std::min(spare(), widest_ * std::cbrt(gang_size_))) {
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
  bool try_program(const Program& program, const Limits& limits) {
    const std::optional<Rank> min_nodes = fewest_nodes(program, profile_, most_nodes_);
    if (!min_nodes) return !best_ && note_shortfall(program);
    const Candidate candidate{limits, *min_nodes, score(program, *min_nodes)};
    if (best_ && best_->score <= candidate.score * kWorthwhileGain) return false;
    best_ = candidate;
    return true;
  }

  // What counts as closer does not depend on the nodes at hand, so more nodes see the same search.
  bool note_shortfall(const Program& program) {
    shortfall_.node_bytes =
        std::min<double>(shortfall_.node_bytes, bound_memory(program, most_nodes_).total());
    const std::optional<Rank> nodes = fewest_nodes(program, profile_, kMostNodes);
    const Distance distance{nodes.value_or(kMostNodes), bound_memory(program, kMostNodes).total()};
    if (closest_ && *closest_ <= distance) return false;
    closest_ = distance;
    shortfall_.nodes = nodes;
    return true;
  }

  // Judges by two neighbouring gangs, since one size may divide the blocks evenly by luck. A
  // multiply sends far less on a gang that matches its grid, so there the best gang counts as much.
  double score(const Program& program, Rank min_nodes) const {
    const CostModel model(program, profile_);
    const Rank expected = std::clamp(gang_size_, min_nodes, most_nodes_);
    Rank neighbour = expected > min_nodes ? expected - 1 : expected + 1;
    if (expected == 1) neighbour = 1;
    const auto seconds = [&](Rank size) {
      return job_time(model, profile_, size, table_.slices()).count();
    };
    double time = (seconds(expected) + seconds(neighbour)) / 2;
    double held = min_nodes;
    if (has_multiply(program) && !fixed_gang_ && expected > 1) {
      const Rank best = best_gang_size(model, profile_, min_nodes, table_.slices());
      time = (time + seconds(best)) / 2;
      held = (held + best) / 2;
    }
    const double share = held / profile_.nodes;
    const Rank spares =
        min_nodes == 1 ? kSpareNodes : std::min(kSpareNodes, profile_.nodes - min_nodes);
    const double exponent = has_multiply(program) ? kMultiplyNodesExponent : kNodesExponent;
    return time * std::pow(share + kNegligibleShare, exponent) *
           std::pow(kMissingSparePenalty, kSpareNodes - spares);
  }

  Program build(const Limits& limits) const {
    const Rank size = gang_size_;
    const GangRates rates(profile_, size, count_gangs(profile_, size, table_.slices()));
    Program program = build_program(table_, tree_, limits, rates);
    program.threads = profile_.threads;
    assign_memory(program);
    return program;
  }

  static void assign_memory(Program& program) {
    program.workspace_elements = needed_workspace(program);
    place_replicated_values(program);
  }

  // Periods are no longer than the ranges would have been anyway, and must cost no node more.
  Plan with_reuse(Plan plan) const {
    const Seconds plain_time = plan.prediction.time;
    if (!reuse_between_slices(plan.program, network_, plan.slices_per_range)) return plan;
    assign_memory(plan.program);
    if (fewest_nodes(plan.program, profile_, best_->min_nodes)) {
      plan = finish(std::move(plan.program));
      if (plan.prediction.time < plain_time) return plan;
    }
    plan = {};
    return finish(build(best_->limits));
  }

  Plan finish(Program program) const {
    Plan plan{.program = std::move(program),
              .slices = volume(table_.sliced()),
              .min_nodes = best_->min_nodes};
    plan.network = {network_.inputs, network_.output, network_.sizes};
    plan.path = path_;
    const CostModel model(plan.program, profile_);
    const auto choose_gang = [&] {
      return fixed_gang_ ? *fixed_gang_
                         : best_gang_size(model, profile_, plan.min_nodes, table_.slices());
    };
    mark_checkpoints(plan.program, model, GangRates(profile_, choose_gang()));
    // On only its share of the cores, no larger gang would seem to resume any sooner.
    ClusterProfile whole = profile_;
    whole.cores /= share_;
    leave_time_to_resume(plan, model, whole, most_nodes_);
    plan.gang_size = choose_gang();
    widen_windows(plan, profile_);
    pace(plan, model, table_, profile_);
    plan.prediction.width = std::log2(widest_);
    plan.prediction.flops = 8 * multiply_adds(tree_, table_.slices());
    return plan;
  }

  const Deadline& deadline_;
  const Network& network_;
  const SsaPath& path_;
  ClusterProfile profile_;
  std::optional<Rank> fixed_gang_;
  const double share_;  // Of the cluster's cores, which is all that `profile_` has.
  ModeTable table_;
  ModeTree tree_;
  double widest_ = 1;
  double pool_ = 0;
  Rank most_nodes_ = 1;
  Rank gang_size_ = 1;
  std::optional<Candidate> best_;
  std::optional<Distance> closest_;
  Shortfall shortfall_;
};

}  // namespace
}  // namespace layout

LayoutOutcome lay_out(const Network& network, const SsaPath& path, const Slicing& slicing,
                      const ClusterProfile& profile, const PlanOptions& options,
                      const Deadline& deadline) {
  LayoutOutcome result = layout::Search(network, path, slicing, profile, options, deadline).run();
  if (!result.plan) return result;
  Prediction& prediction = result.plan->prediction;
  prediction.unsliced_flops = prediction.flops;
  if (result.plan->slices > 1) {
    const layout::ModeTree whole(network, path, layout::ModeTable(network, {}));
    prediction.unsliced_flops = 8 * whole[whole.root()].multiply_adds;
  }
  return result;
}

std::string describe(const Shortfall& shortfall, const ClusterProfile& profile) {
  const std::string need = fmt::format("step {} makes a tensor of {}", shortfall.step,
                                       format_bytes(shortfall.tensor_bytes));
  if (!profile.memory) return need + ", which no machine could hold";
  const std::string remedy = shortfall.nodes
                                 ? fmt::format("{} such nodes would fit it", *shortfall.nodes)
                                 : "no number of such nodes would fit it";
  return fmt::format("{}, so on {} node{} of {} each would need {} but can give a job {}; {}", need,
                     profile.nodes, profile.nodes == 1 ? "" : "s", format_bytes(*profile.memory),
                     format_bytes(shortfall.node_bytes), format_bytes(shortfall.allowance), remedy);
}

double widest_fitting(const ClusterProfile& profile, Rank nodes) {
  const double elements = layout::pool_elements(profile) * nodes / layout::kMemorySlack;
  return std::log2(elements);
}

}  // namespace harrow
