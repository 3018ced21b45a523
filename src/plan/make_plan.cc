// Planning from end to end: simplify, search, then lay out the finalists and keep the fastest.
#include <cmath>
#include <optional>

#include "base/error.h"
#include "plan/checkpoint_places.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/lay_out.h"
#include "plan/order/greedy.h"
#include "plan/order/path.h"
#include "plan/order/search.h"
#include "plan/order/simplify.h"
#include "plan/order/slicing.h"
#include "plan/order/tunables.h"
#include "plan/plan.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

using namespace order;

Slicing required_slicing(const Network& network, const PlanOptions& options) {
  Slicing slicing;
  double slices = 1;
  for (IndexId index : options.sliced) {
    if (index >= network.sizes.size()) {
      throw Refused("cannot slice index {}: the network has {} indices", index,
                    network.sizes.size());
    }
    const bool repeated = std::ranges::count(slicing, index, &SlicedIndex::index) > 0;
    if (repeated || network.sizes[index] == 1) continue;
    slicing.push_back({index, padded_size(network.sizes[index])});
    slices *= slicing.back().factor;
  }
  slices = std::max<double>(slices, options.min_slices);
  if (slices > kMostSlices) {
    throw Refused("{:.3g} slices were asked for, but a job can have at most {:.3g}", slices,
                  kMostSlices);
  }
  return slicing;
}

void check_request(const Network& network, const ClusterProfile& profile,
                   const PlanOptions& options) {
  if (profile.nodes == 0 || profile.threads == 0) {
    throw Refused("cannot plan for {} nodes of {} threads", profile.nodes, profile.threads);
  }
  if (options.gang_size && (*options.gang_size == 0 || *options.gang_size > profile.nodes)) {
    throw Refused("a gang of {} was asked for, but there are {} nodes", *options.gang_size,
                  profile.nodes);
  }
  if (options.max_width && !(*options.max_width >= 0)) {
    throw Refused("max_width is {}, but no tensor has less than 2^0 elements", *options.max_width);
  }
  double most_slices = 1;
  for (std::uint64_t size : network.sizes) most_slices *= padded_size(size);
  if (options.min_slices > most_slices) {
    throw Refused("min_slices is {}, but slicing all the network's indices gives only {} slices",
                  options.min_slices, most_slices);
  }
  if (options.path) check_path(*options.path, network.inputs.size());
}

Seconds longest_search(const PlanOptions& options) {
  return std::max(kSearchShare * options.ceiling, options.budget.value_or(Seconds()));
}

// All of the nodes, for their memory, but only some of the cores.
ClusterProfile share_of(ClusterProfile profile, double share) {
  if (share >= 1) return profile;
  const double cores = profile.cores > 0 ? profile.cores : profile.nodes * profile.threads;
  profile.cores = std::max(profile.threads, static_cast<unsigned>(share * cores));
  return profile;
}

class Planner {
 public:
  Planner(const Network& network, const ClusterProfile& profile, const PlanOptions& options,
          const std::stop_token& stop)
      : search_deadline_(longest_search(options), stop),
        layout_deadline_(longest_search(options) + kLayoutShare * options.ceiling, stop),
        network_(network),
        cluster_(profile),
        profile_(share_of(profile, options.share)),
        options_(options),
        graph_(network),
        scoring_(profile_, options, network.element),
        required_(required_slicing(network, options)),
        random_(options.seed) {}

  Plan plan() {
    std::vector<Candidate> finalists = options_.path ? follow_path() : search();
    if (finalists.empty()) refuse_hopeless(greedy_path(graph_, random_));
    std::optional<Plan> plan = lay_out_best(finalists);
    if (!plan) refuse_too_large(finalists.front().path);
    if (plan->slices < options_.min_slices) {
      throw Refused("min_slices is {}, but the next number that the indices allow is over {:.3g}",
                    options_.min_slices, kMostSlices);
    }
    if (options_.share < 1) size_for_whole_cluster(*plan);
    check_not_absurd(*plan, finalists.front().path);
    return std::move(*plan);
  }

  RoughPlan rough_plan() const {
    std::vector<Candidate> finalists = options_.path ? follow_path() : search();
    if (finalists.empty()) return {};
    for (Candidate& finalist : finalists) {
      const double excess = finalist.gamble ? scoring_.score(finalist.totals).excess : 0;
      finalist.score.seconds *= std::pow(kGamblePenalty, excess);
    }
    Candidate& best = *std::ranges::min_element(finalists, {}, &Candidate::score);
    return {std::move(best.path), flops_per_multiply_add(network_.element) * best.totals.work,
            best.score.excess, Seconds(best.score.seconds)};
  }

 private:
  std::vector<Candidate> follow_path() const {
    const SsaPath& path = *options_.path;
    if (widest_step(graph_, path).width > kHopelessWidth) refuse_hopeless(path);
    auto finalists =
        search_slicings({graph_, scoring_, required_, options_}, path, search_deadline_);
    for (Candidate& finalist : finalists) finalist.path = path;
    return finalists;
  }

  std::vector<Candidate> search() const {
    const Simplified simplified = simplify(graph_);
    auto finalists =
        search_orders({simplified.core(), scoring_, required_, options_}, search_deadline_);
    for (Candidate& finalist : finalists) {
      finalist.path = linearize(simplified.expand(finalist.path));
    }
    return finalists;
  }

  // Two plans are much memory, so only one exists at a time and the winner may be laid out twice.
  std::optional<Plan> lay_out_best(std::vector<Candidate>& finalists) {
    std::optional<Plan> plan;
    const Candidate* best = nullptr;
    double least_cost = 0;
    for (Candidate& finalist : finalists) {
      if (best && (layout_deadline_.passed() || !worth_trying(finalist, *best))) break;
      plan.reset();
      // Slicing further than the search meant to is a last resort.
      plan = best || finalist.gamble ? lay_out_as_it_is(finalist) : slice_until_it_fits(finalist);
      if (!plan) continue;
      const double cost = plan->prediction.time.count() * scoring_.holding_penalty(plan->min_nodes);
      if (best && cost >= least_cost) {
        plan.reset();
        continue;
      }
      best = &finalist;
      least_cost = cost;
    }
    if (plan || !best) return plan;
    return lay_out(network_, best->path, best->slicing, profile_, options_, layout_deadline_).plan;
  }

  // The others may end, and the job then grows as far as its program allows.
  void size_for_whole_cluster(Plan& plan) const {
    const CostModel model(plan.program, cluster_);
    if (!options_.gang_size) {
      plan.gang_size = layout::best_gang_size(model, cluster_, plan.min_nodes, plan.slices);
    }
    layout::predict_all(plan, model, cluster_);
  }

  bool worth_trying(const Candidate& finalist, const Candidate& best) const {
    const Seconds budget = options_.budget.value_or(kBudgetShare * Seconds(best.score.seconds));
    return options_.objective == Objective::kTime &&
           budget > kLayoutTimePerTensor * graph_.size() &&
           finalist.score.seconds < kFinalistRatio * best.score.seconds;
  }

  std::optional<Plan> lay_out_as_it_is(Candidate& finalist) {
    if (!slice_as_asked(finalist, 0)) return std::nullopt;
    return lay_out(network_, finalist.path, finalist.slicing, profile_, options_, layout_deadline_)
        .plan;
  }

  // Each attempt takes a layout, so when time is short the strides double.
  std::optional<Plan> slice_until_it_fits(Candidate& finalist) {
    for (double bits = 1;; bits *= layout_deadline_.passed() ? 2 : 1) {
      if (std::optional<Plan> plan = lay_out_as_it_is(finalist)) return plan;
      if (!slice_as_asked(finalist, bits)) return std::nullopt;
    }
  }

  // The search did not see the tensors and indices that simplifying hid.
  bool slice_as_asked(Candidate& finalist, double narrowing) {
    Tree tree(graph_, scoring_, finalist.path, finalist.slicing);
    slice_to_count(tree, options_.min_slices, random_);
    const double width =
        std::min(options_.max_width.value_or(kHopelessWidth), tree.totals().width - narrowing);
    const bool narrow = slice_to_width(tree, width, random_);
    finalist.slicing = tree.slicing();
    finalist.score.seconds = scoring_.score(tree.totals()).seconds;
    return narrow;
  }

  [[noreturn]] void refuse_hopeless(const SsaPath& path) const {
    const auto [step, width] = widest_step(graph_, path);
    throw Refused(
        "step {} of {} makes a tensor of 2^{:.0f} elements, which no cluster can hold{}", step,
        options_.path ? "the path" : "a greedy order", width,
        options_.path ? "" : fmt::format(", and no order was found below 2^{}", kHopelessWidth));
  }

  // Says what the job would need without slicing.
  [[noreturn]] void refuse_too_large(const SsaPath& path) const {
    const LayoutOutcome whole =
        lay_out(network_, path, required_, profile_, options_, layout_deadline_);
    if (!whole.plan) throw Refused("{}", describe(whole.shortfall, profile_));
    throw Refused("slicing this network from a width of {:.1f} to {:.1f} takes over {:.3g} slices",
                  whole.plan->prediction.width, options_.max_width.value_or(0), kMostSlices);
  }

  void check_not_absurd(const Plan& plan, const SsaPath& cheapest) const {
    if (options_.objective == Objective::kFlops || !profile_.memory) return;
    const Prediction& prediction = plan.prediction;
    const double overhead = prediction.flops / prediction.unsliced_flops;
    const bool oversliced = overhead > kAbsurdOverhead && prediction.time > kAbsurdOverheadTime;
    if (!oversliced && prediction.time <= kAbsurdTime) return;

    const std::string cost = fmt::format(
        "{:.3g} flops in {} slices would take {:.3g} hours on {} nodes", prediction.flops,
        plan.slices, prediction.time / std::chrono::hours(1), profile_.nodes);
    if (!oversliced) throw Refused("the job is too much work: {}", cost);
    const LayoutOutcome whole =
        lay_out(network_, cheapest, required_, profile_, options_, layout_deadline_);
    if (!whole.plan) {
      throw Refused("{} (slicing is no help: {})", describe(whole.shortfall, profile_), cost);
    }
  }

  const Deadline search_deadline_;
  const Deadline layout_deadline_;
  const Network& network_;
  const ClusterProfile& cluster_;
  const ClusterProfile profile_;  // The job's share of it.
  const PlanOptions& options_;
  const Graph graph_;
  const Scoring scoring_;
  const Slicing required_;
  Random random_;
};

}  // namespace

Plan make_plan(const Network& network, const ClusterProfile& profile, const PlanOptions& options,
               std::stop_token stop) {
  check_request(network, profile, options);
  return Planner(network, profile, options, stop).plan();
}

RoughPlan rough_plan(const Network& network, const ClusterProfile& profile, PlanOptions options,
                     std::stop_token stop) try {
  options.budget = Seconds();
  check_request(network, profile, options);
  return Planner(network, profile, options, stop).rough_plan();
} catch (const Refused&) {
  return {};
}

void keep_resume_promise(Plan& plan, const ClusterProfile& profile) {
  layout::leave_time_to_resume(plan, CostModel(plan.program, profile), profile, profile.nodes);
  plan.gang_size = std::max(plan.gang_size, plan.min_nodes);
}

void retime(Plan& plan, const ClusterProfile& profile) {
  const CostModel model(plan.program, profile);
  time_operations(plan.program, model, GangRates(profile, model.element(), plan.gang_size));
  layout::predict_times(plan, model, profile, plan.slices);
  if (plan.checks.first_runs > 1) {
    // With gangs to spare, the check runs beside the answer. Otherwise the same gangs do it after
    // the answer, its invariant operations included.
    const Prediction once = plan.prediction;
    const double slices = 2.0 * plan.slices;
    if (layout::count_gangs(profile, plan.gang_size, slices) == slices) {
      layout::predict_times(plan, model, profile, slices);
    } else {
      plan.prediction.time *= 2;
    }
    plan.prediction.time = once.time + work_of_run(plan, 1) * (plan.prediction.time - once.time);
    plan.prediction.work = (1 + work_of_run(plan, 1)) * once.work;
  }
  plan.prediction.time += kJobTime;
}

}  // namespace harrow
