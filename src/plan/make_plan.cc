// Planning from end to end. The order search (order/search.h) proposes a few finalists, each an
// order with a slicing. Each is laid out (layout/lay_out.h), which tells its real time and memory,
// and the fastest is kept. If none fits, or memory has made the best much slower than it could be,
// orders that are too wide are tried in parts (parts/choices.h). If that does not help,
// the search begins again with more effort, for as long as the budget lasts.
#include <cmath>
#include <optional>

#include "base/codec.h"
#include "base/confinement.h"
#include "base/error.h"
#include "plan/backward/tunables.h"
#include "plan/checkpoint_places.h"
#include "plan/geometry.h"
#include "plan/krylov/plan_krylov.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/lay_out.h"
#include "plan/layout/piece_orders.h"
#include "plan/layout/tunables.h"
#include "plan/order/path.h"
#include "plan/order/search.h"
#include "plan/order/simplify.h"
#include "plan/order/slicing.h"
#include "plan/order/tunables.h"
#include "plan/parts/choices.h"
#include "plan/parts/tunables.h"
#include "plan/plan.h"
#include "plan/sectors/lay_out.h"
#include "plan/sectors/tunables.h"
#include "plan/sweep/plan_sweep.h"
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

// A job has several forms of its network, and what was found for one means nothing for another.
void check_that_they_belong_to(const Network& network, const PlanOptions& options) {
  const std::size_t tensors = network.inputs.size();
  HARROW_CHECK(!options.symmetry || options.symmetry->tensors.size() == tensors);
  HARROW_CHECK(options.environments.empty() || options.environments.size() == tensors);
  for (const std::uint32_t leaf : options.outer_products) HARROW_CHECK(leaf < tensors);
  for (std::size_t leaf = 0; leaf < tensors; ++leaf) {
    const Indices& axes = network.inputs[leaf];
    if (!options.environments.empty())
      HARROW_CHECK(std::ranges::is_permutation(options.environments[leaf], axes));
    if (!options.symmetry) continue;
    for (const auto& [index, basis] : options.symmetry->tensors[leaf].axes)
      HARROW_CHECK(std::ranges::find(axes, index) != axes.end());
  }
}

void check_request(const Network& network, const ClusterProfile& profile,
                   const PlanOptions& options) {
  check_that_they_belong_to(network, options);
  if (profile.nodes == 0 || profile.threads == 0) {
    throw Refused("cannot plan for {} nodes of {} threads", profile.nodes, profile.threads);
  }
  if (options.gang_size && (*options.gang_size == 0 || *options.gang_size > profile.nodes)) {
    throw Refused("a gang of {} was asked for, but the cluster has {}", *options.gang_size,
                  format_count(profile.nodes, "node"));
  }
  if (!options.environments.empty() && !network.output.empty()) {
    throw Refused("environments are derivatives of a number, but the network has {} open indices",
                  network.output.size());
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

// What a job can expect of a busy cluster: the memory of any nodes, but only a share of the
// cores.
ClusterProfile share_of(ClusterProfile profile, double share) {
  if (share >= 1) return profile;
  const double cores = profile.cores > 0 ? profile.cores : profile.nodes * profile.threads;
  profile.cores = std::max(profile.threads, static_cast<unsigned>(share * cores));
  return profile;
}

// For an order that is to be laid out in sectors.
PlanOptions without_parts(PlanOptions options) {
  options.may_use_parts = false;
  return options;
}

class Planner {
 public:
  Planner(const Network& network, const ClusterProfile& profile, const PlanOptions& options,
          const std::stop_token& stop)
      : search_deadline_(ordinary_search_time(options), stop),
        stop_(stop),
        network_(network),
        cluster_(profile),
        profile_(share_of(profile, options.share / options.samples.value_or(1))),
        options_(options),
        graph_(network),
        scoring_(profile_, options, network.element),
        required_(required_slicing(network, options)),
        random_(options.seed) {}

  Plan plan() {
    std::size_t searches = 0;
    do {
      put_plan_aside();
      ++searches_without_gain_;
      take_in(options_.path ? follow_path() : search(searches));
      lay_out_finalists();
      lay_out_in_parts();
    } while (!options_.path && ++searches < kMostSearches && worth_searching_again(searches));
    if (!found_.nearest) {
      throw Refused("{}: each made a tensor of over 2^{} elements, which no cluster can hold",
                    what_failed("fit"), kHopelessWidth);
    }
    Plan plan = best_plan();
    if (plan.slices < options_.min_slices) {
      throw Refused(
          "min_slices is {}, but no plan with between that and {:.3g} slices was found to fit; "
          "one "
          "with {} does, so lower it",
          options_.min_slices, kMostSlices, plan.slices);
    }
    if (options_.share < 1) size_for_whole_cluster(plan);
    check_not_absurd(plan);
    warn_if_memory_is_dear(plan);
    return plan;
  }

  // The faster of a plan in sectors and a dense one.
  Plan plan_with_symmetry() {
    RoughPlan rough = harrow::rough_plan(network_, cluster_, without_parts(options_), stop_);
    if (rough.flops < sectors::kLeastDenseFlops && !options_.insists_on_symmetry) return plan();
    std::optional<Plan> sparse = plan_in_sectors(rough);
    if (!sparse) return plan_densely_or_advise(rough.path);
    warn_if_sectors_are_dear(*sparse, rough.path);
    const Seconds time = sparse->prediction.time;
    if (options_.share < 1) size_for_whole_cluster(*sparse);
    if (options_.insists_on_symmetry) return std::move(*sparse);
    const double needed_gain = rough.flops > sectors::kClearGainInFlops * sparse->prediction.flops
                                   ? 1
                                   : sectors::kClearGain;
    // Dense slices share work, and these do not.
    const bool may_lose_by_slices =
        sparse->slices > 1 && rough.flops < sectors::kClearGainOfSlices * sparse->prediction.flops;
    const double cost = cost_of(*sparse);
    const std::string encoded = encode(*std::exchange(sparse, std::nullopt));
    try {
      if (may_lose_by_slices || (rough.excess == 0 && rough.time < needed_gain * time)) {
        if (Plan dense = plan(); cost_of(dense) < cost) return dense;
      }
    } catch (const Refused&) {
      // It fits only in sectors.
    }
    return decode<Plan>(encoded);
  }

  RoughPlan rough_plan() const {
    Findings found = options_.path ? follow_path() : search(0);
    std::vector<Candidate>& finalists = found.finalists;
    if (finalists.empty()) return {};
    for (Candidate& finalist : finalists) {
      const double excess = finalist.gamble ? scoring_.score(finalist.totals).excess : 0;
      finalist.score.seconds *= std::pow(kGamblePenalty, excess);
    }
    Candidate& best = *std::ranges::min_element(finalists, {}, &Candidate::score);
    const double to_beat = best.score.excess > 0 ? INFINITY : best.score.seconds;
    const std::vector<parts::Choice> in_parts = choices_in_parts(found, to_beat);
    if (!in_parts.empty()) best = candidate_of(in_parts.front());
    return {std::move(best.path),
            flops_per_multiply_add(network_.element) * best.totals.work,
            best.score.excess,
            Seconds(best.score.seconds),
            static_cast<Rank>(std::ceil(scoring_.least_gang(best.totals))),
            !in_parts.empty()};
  }

 private:
  std::optional<SectorPlan> sectors_along(const SsaPath& dense_order) const {
    return lay_out_in_sectors(network_, dense_order, profile_, options_, search_deadline_,
                              ordinary_search_time(options_));
  }

  // It may replace `rough` by a better one: that of a compact network can be a hundred times off.
  std::optional<Plan> plan_in_sectors(RoughPlan& rough) const {
    std::optional<SectorPlan> found = sectors_along(rough.path);
    if (!found) return std::nullopt;
    const Seconds time = found->plan.prediction.time;
    if (!found->is_even && !options_.path && !rough.path.empty() &&
        time > sectors::kLeastTimeToSearch) {
      const std::string first = encode(std::exchange(found, std::nullopt)->plan);
      RoughPlan other = searched_as_if_faster(std::max(1.0, rough.time / time));
      if (!other.path.empty()) found = sectors_along(other.path);
      if (!found || found->plan.prediction.time > time) found.emplace().plan = decode<Plan>(first);
      if (std::tie(other.excess, other.time) < std::tie(rough.excess, rough.time))
        rough = std::move(other);
    }
    if (scoring_.limits_time() && found->plan.prediction.time > kAbsurdTime) return std::nullopt;
    return std::move(found->plan);
  }

  // A whole search, but with the budget of a run that takes so many times less.
  RoughPlan searched_as_if_faster(double gain) const {
    ClusterProfile faster = cluster_;
    faster.rates.flops_per_core *= gain;
    faster.rates.network_bytes_per_node *= gain;
    RoughPlan found = Planner(network_, faster, without_parts(options_), stop_).rough_plan();
    found.time *= gain;
    return found;
  }

  // The same as warn_if_memory_is_dear(), unless the user asked for slices.
  void warn_if_sectors_are_dear(Plan& plan, const SsaPath& dense_order) const {
    const Prediction dear = plan.prediction;
    const double overhead = dear.flops / dear.unsliced_flops;
    const bool is_asked_for = !required_.empty() || options_.min_slices > 1 || options_.max_width;
    if (!options_.may_use_parts || !profile_.memory || is_asked_for ||
        overhead <= parts::kWarnedOverhead)
      return;
    const std::string encoded = encode(std::exchange(plan, {}));
    Shortfall shortfall;
    if (const auto roomy = sectors_on(sectors::kMostAdvisedGrowth * profile_.nodes, dense_order);
        roomy && roomy->plan.min_nodes > profile_.nodes)
      shortfall.nodes = roomy->plan.min_nodes;
    plan = decode<Plan>(encoded);
    plan.prediction.memory_warning = describe_overhead(overhead, shortfall, profile_);
  }

  // For advice on the number of nodes.
  std::optional<SectorPlan> sectors_on(Rank nodes, const SsaPath& dense_order) const {
    ClusterProfile larger = profile_;
    larger.nodes = nodes;
    larger.cores = static_cast<unsigned>(scoring_.cores());  // Or it would be shaped for speed.
    return lay_out_in_sectors(network_, dense_order, larger, options_,
                              Deadline(kHopelessBudget, stop_), kHopelessBudget);
  }

  // A dense refusal counts dense sizes, and so would ask for far too many nodes.
  Plan plan_densely_or_advise(const SsaPath& dense_order) try {
    return plan();
  } catch (const Refused& refusal) {
    if (!profile_.memory || options_.gang_size || stop_.stop_requested() ||
        layout_deadline_.passed())
      throw;
    const auto fewest_of = [&](Rank nodes) {
      const auto plan = sectors_on(nodes, dense_order);
      return plan ? plan->plan.min_nodes : 0;
    };
    const Rank nodes = fewest_of(sectors::kMostAdvisedGrowth * profile_.nodes);
    if (nodes <= profile_.nodes || layout_deadline_.passed() || fewest_of(nodes) == 0) throw;
    throw Refused("with its symmetry, {} nodes of {} would fit it. Without, {}", nodes,
                  format_bytes(*profile_.memory), refusal.what());
  }

  Findings follow_path() const {
    const SsaPath& path = *options_.path;
    if (const auto [step, width] = widest_step(graph_, path); width > kHopelessWidth) {
      throw Refused("{}: step {} makes a tensor of 2^{:.0f} elements, which no cluster can hold",
                    what_failed("fit"), step, width);
    }
    Findings found =
        search_slicings({graph_, scoring_, required_, options_}, path, search_deadline_);
    for (Candidate& finalist : found.finalists) finalist.path = path;
    for (Candidate& order : found.too_wide) order.path = path;
    found.nearest->path = path;
    return found;
  }

  Findings search(std::size_t attempt) const {
    std::optional<Simplified> grouped;
    if (!options_.outer_products.empty()) grouped = join_around(graph_, options_.outer_products);
    const Simplified simplified = simplify(grouped ? grouped->core() : graph_);
    Findings found = search_orders({simplified.core(), scoring_, required_, options_},
                                   search_deadline_, attempt);
    const auto expand = [&](Candidate& one) {
      const SsaPath path = simplified.expand(one.path);
      one.path = linearize(grouped ? grouped->expand(path) : path);
    };
    std::ranges::for_each(found.finalists, expand);
    std::ranges::for_each(found.too_wide, expand);
    if (found.nearest) expand(*found.nearest);
    return found;
  }

  void take_in(Findings latest) {
    latest.include(std::move(found_));
    found_ = std::move(latest);
    const Seconds searched = std::max(search_deadline_.elapsed(), ordinary_search_time(options_));
    layout_deadline_ =
        search_deadline_.moved_to(searched + kLayoutShare * kOrdinaryShare * options_.ceiling);
  }

  // A slightly leaner order could spare a refusal, or the slicing of a long network. Only a
  // layout tells whether one fits, so the search cannot know when it has to go on.
  bool worth_searching_again(std::size_t searches) const {
    if (search_deadline_.passed()) return false;
    if (found_.hopeless) return search_deadline_.elapsed() < kHopelessBudget / 2;
    const bool acceptable =
        best_ && !(scoring_.limits_time() && Seconds(best_->score.seconds) > kAbsurdTime);
    if (acceptable && !is_disappointing(*best_)) return false;
    if (!best_ && searches < kLeastSearchesToRefuse) return true;
    if (options_.budget) return search_deadline_.elapsed() < *options_.budget;
    const Seconds run_time((best_ ? best_ : found_.nearest)->score.seconds);
    const Seconds budget = kBudgetShare * options_.share * run_time;
    // The next search looks for orders of another kind, and may mend what was lost. Once one has
    // failed to, that is worth only the job's own share of the time.
    if (acceptable) {
      const double lost_share = 1 - expected_seconds() / best_->score.seconds;
      const Seconds worth = searches_without_gain_ == 0
                                ? worth_of_run(best_time_, scoring_.cores(), options_)
                                : options_.share * best_time_;
      if (found_.spent < lost_share * worth) return true;
    }
    return found_.spent < (acceptable ? budget : std::max(budget, kLeastBudgetToRefuse));
  }

  // A small, compact network is always sliced at some cost, and its one search has allowed for
  // that. So there only slicing that the search did not foresee counts.
  double expected_seconds() const {
    return found_.is_large || found_.nearest->totals.is_long() ? found_.least_seconds
                                                               : found_.leader_seconds;
  }

  bool is_disappointing(const Candidate& best) const {
    return searches_without_gain_ < kFutileSearches &&
           best.score.seconds > kDisappointment * expected_seconds();
  }

  // A small node has memory for only one whole plan at a time.
  void put_plan_aside() {
    if (plan_) encoded_plan_ = encode(*plan_);
    plan_.reset();
  }

  void lay_out_finalists() {
    for (Candidate& finalist : found_.finalists) {
      if (best_ && !worth_trying(finalist)) continue;
      put_plan_aside();
      // Slicing further than the search meant to is a last resort.
      plan_ = best_ || finalist.gamble ? lay_out_as_it_is(finalist)
                                       : slice_until_it_fits(finalist, kAbsurdOverhead);
      keep_if_best(finalist);
    }
  }

  // The plan in hand, if there is one, is that of `candidate`.
  void keep_if_best(const Candidate& candidate, double least_gain = 1) {
    if (!plan_ || cost_of(*plan_) * least_gain >= least_cost_) return plan_.reset();
    if (cost_of(*plan_) * kProgress < least_cost_) searches_without_gain_ = 0;
    best_ = candidate;
    least_cost_ = cost_of(*plan_);
    best_time_ = plan_->prediction.time;
    best_is_in_parts_ = has_parts(plan_->program);
    // Where the estimate was far too low, other finalists and other searches may do better.
    if (options_.objective == Objective::kTime) {
      const double excused = kWorstEstimate * scoring_.link_optimism();
      best_->score.seconds = std::max(best_->score.seconds, least_cost_ / excused);
    }
  }

  // Those that promise to be clearly faster than an order of so many seconds.
  std::vector<parts::Choice> choices_in_parts(const Findings& found, double to_beat) const {
    if (!parts::are_possible(profile_, options_)) return {};
    return parts::find_choices(network_, found.too_wide, profile_, options_,
                               to_beat / parts::kLeastGain);
  }

  Candidate candidate_of(const parts::Choice& choice) const {
    Candidate candidate = *choice.order;
    candidate.totals.work *= choice.stretches.growth;
    candidate.totals.peak_width = std::log2(choice.stretches.peak);
    candidate.score = {0, choice.seconds};
    return candidate;
  }

  void lay_out_in_parts() {
    if (best_ && best_->totals.work < parts::kLeastGain * found_.least_work) return;
    parts::Trials trials(choices_in_parts(found_, best_ ? best_->score.seconds : INFINITY));
    while (const parts::Choice* choice = trials.next()) {
      if (best_is_in_parts_ && layout_deadline_.passed()) return;
      // The search saw only the simplified network, and so may have sliced less than was asked.
      Candidate order = *choice->order;
      if (!slice_as_asked(order, 0) || order.totals.slices != choice->order->totals.slices)
        continue;
      put_plan_aside();
      LayoutOutcome outcome = lay_out(network_, order.path, choice->order->slicing, profile_,
                                      options_, layout_deadline_, choice->stretches.all);
      trials.note(outcome);
      if (!outcome.plan) found_.spent += kFailedLayoutTimePerTensor * graph_.size();
      plan_ = std::move(outcome.plan);
      keep_if_best(candidate_of(*choice), best_is_in_parts_ ? 1 : parts::kLeastGain);
    }
  }

  // With parts, fewer nodes may do than its layout asks for.
  Shortfall with_least_nodes(Shortfall shortfall) const {
    if (const auto fewer =
            parts::nodes_for_parts(network_, found_.too_wide, profile_, options_,
                                   shortfall.nodes.value_or(layout::kMostNodes), layout_deadline_))
      shortfall.nodes = fewer;
    return shortfall;
  }

  void warn_if_memory_is_dear(Plan& plan) const {
    if (!options_.may_use_parts || found_.too_wide.empty() || stop_.stop_requested()) return;
    const Candidate& roomy = *std::ranges::min_element(
        found_.too_wide, {}, [](const Candidate& one) { return one.totals.work; });
    if (plan.prediction.flops <= parts::kWarnedOverhead * plan.prediction.unsliced_flops &&
        (!best_ || best_->totals.work < parts::kLeastGain * roomy.totals.work))
      return;
    const layout::ModeTable table(network_, roomy.slicing);
    const double sweeps = options_.environments.empty() ? 1 : backward::kTypicalGrowth;
    const double overhead =
        plan.prediction.flops / flops_per_multiply_add(network_.element) / sweeps /
        multiply_adds(layout::ModeTree(network_, roomy.path, table), table.slices());
    if (overhead <= parts::kWarnedOverhead) return;

    const std::string encoded = encode(std::exchange(plan, {}));  // To leave the layout its memory.
    std::string warning;
    if (LayoutOutcome whole = lay_out_candidate(roomy); !whole.plan)
      warning = describe_overhead(overhead, with_least_nodes(whole.shortfall), profile_);
    plan = decode<Plan>(encoded);
    plan.prediction.memory_warning = std::move(warning);
  }

  double cost_of(const Plan& plan) const {
    if (options_.objective == Objective::kFlops) return plan.prediction.flops;
    const double overhead = plan.prediction.flops / std::max(1.0, plan.prediction.unsliced_flops);
    return plan.prediction.time.count() * scoring_.holding_penalty(plan.min_nodes) *
           std::pow(std::max(1.0, overhead), kBusyNodesExponent);
  }

  Plan best_plan() {
    if (best_ && !plan_) plan_ = decode<Plan>(encoded_plan_);
    // A user who ranks by flops, or sets no memory cap, gets a plan however long it would take to
    // run.
    if (!plan_ && !scoring_.limits_time()) {
      plan_ = slice_until_it_fits(found_.finalists.back(), INFINITY);
    }
    if (plan_) return std::move(*plan_);
    Plan whole = whole_plan_or_refusal("slicing is no help");
    if (whole.prediction.width > options_.max_width.value_or(INFINITY) + kWidthTolerance) {
      throw Refused(
          "slicing this network from a width of {:.1f} to {:.1f} takes over {:.3g} slices",
          whole.prediction.width, *options_.max_width, kMostSlices);
    }
    return whole;
  }

  // The plan was shaped for a share of a busy cluster. But the other jobs may end, so its gang
  // and its prediction are for the whole cluster.
  void size_for_whole_cluster(Plan& plan) const {
    const CostModel model(plan.program, cluster_);
    if (!options_.gang_size) {
      plan.gang_size = layout::best_gang_size(model, cluster_, plan.min_nodes,
                                              1.0 * plan.slices * options_.samples.value_or(1));
    }
    layout::predict_all(plan, model, cluster_);
  }

  bool worth_trying(const Candidate& finalist) const {
    const double ratio = finalist.score.seconds / best_->score.seconds;
    if (layout_deadline_.passed()) return false;
    if (ratio * kDisappointment < 1) return finalist.score.excess == 0;
    // Estimates rank long trees well, unless the best one's layout has just belied its own.
    const bool belied =
        least_cost_ > kFinalistRatio * scoring_.link_optimism() * best_->score.seconds;
    const double gain =
        found_.counts_as_long(*best_) && !belied ? kPolishGain : kDoubtfulFinalistGain;
    const Seconds worth = worth_of_run(best_time_, scoring_.cores(), options_);
    return options_.objective == Objective::kTime && ratio < kFinalistRatio &&
           gain * worth > kLayoutTimePerTensor * graph_.size() &&
           !finalist.totals.resembles(best_->totals);
  }

  LayoutOutcome lay_out_candidate(const Candidate& candidate) const {
    return lay_out(network_, candidate.path, candidate.slicing, profile_, options_,
                   layout_deadline_);
  }

  std::optional<Plan> lay_out_as_it_is(Candidate& finalist) {
    if (!slice_as_asked(finalist, 0) || !scoring_.might_fit(finalist.totals)) return std::nullopt;
    if (is_over_budget_and_in_vain(finalist.totals)) return std::nullopt;
    LayoutOutcome outcome = lay_out_candidate(finalist);
    if (outcome.plan) return std::move(outcome.plan);
    found_.spent += kFailedLayoutTimePerTensor * graph_.size();
    misses_.emplace_back(finalist.totals, outcome.shortfall);
    return std::nullopt;
  }

  // Until some order fits, planning outlasts the user's budget. But then it lays out none that
  // would miss by far, to judge by one that has missed and by how much narrower this one is.
  bool is_over_budget_and_in_vain(const Totals& totals) const {
    if (!options_.budget || found_.spent < *options_.budget || !profile_.memory) return false;
    return std::ranges::any_of(misses_, [&](const auto& miss) {
      auto [missed, shortfall] = miss;
      shortfall.node_bytes /= std::exp2(
          std::max({0.0, missed.width - totals.width, missed.peak_width - totals.peak_width,
                    missed.least_peak_width - totals.least_peak_width}));
      return totals.has_large_operand >= missed.has_large_operand && is_far(shortfall);
    });
  }

  // Slices one bit more at a time until a layout fits. After the deadline it takes 2, 4, 8 bits
  // at once, to need fewer layouts. Gives up once slicing multiplies the work by over
  // `most_overhead`, unless the job would still be short.
  std::optional<Plan> slice_until_it_fits(Candidate& finalist, double most_overhead) {
    if (finalist.score.excess > 0 && !slice_as_asked(finalist, 1)) return std::nullopt;
    for (double bits = 1;; bits *= layout_deadline_.passed() ? 2 : 1) {
      if (finalist.totals.work / found_.least_work > most_overhead &&
          Seconds(finalist.score.seconds) > kAbsurdOverheadTime) {
        return std::nullopt;
      }
      if (std::optional<Plan> plan = lay_out_as_it_is(finalist)) return plan;
      if (!slice_as_asked(finalist, bits)) return std::nullopt;
    }
  }

  // Slices until the user's min_slices and max_width hold, and the tree is `narrowing` bits
  // narrower. The search could not ensure the first two, since it saw only the simplified
  // network.
  bool slice_as_asked(Candidate& finalist, double narrowing) {
    heed_confinement();
    Tree tree(graph_, scoring_, finalist.path, finalist.slicing);
    slice_to_count(tree, options_.min_slices, random_);
    const double width =
        std::min(options_.max_width.value_or(kHopelessWidth), tree.totals().width - narrowing);
    const bool narrow = slice_to_width(tree, width, random_);
    finalist.slicing = tree.slicing();
    finalist.totals = tree.totals();
    finalist.score.seconds = scoring_.score(finalist.totals).seconds;
    return narrow;
  }

  // A search proves nothing about the orders that it did not see, and a refusal says so.
  std::string what_failed(std::string_view demand) const {
    // The path is the user's, or the one for which a norm was parted (norms/parted_form.h).
    if (options_.path) return fmt::format("the chosen order does not {}", demand);
    return fmt::format("a search of {:.2g} s found no order that would {}",
                       search_deadline_.elapsed().count(), demand);
  }

  // The nearest order without slicing. The refusal says what that would need.
  Plan whole_plan_or_refusal(std::string_view cost_if_sliced) const {
    LayoutOutcome whole = lay_out_candidate({found_.nearest->path, required_});
    if (whole.plan) return std::move(*whole.plan);
    throw Refused("{}: {}{} ({})", what_failed("fit"), options_.path ? "" : "in the best one, ",
                  describe(with_least_nodes(whole.shortfall), profile_), cost_if_sliced);
  }

  void check_not_absurd(const Plan& plan) const {
    if (!scoring_.limits_time()) return;
    const Prediction& prediction = plan.prediction;
    const std::string cost = fmt::format(
        "{:.3g} flops in {} slices would take {:.3g} hours on {}", prediction.flops, plan.slices,
        prediction.time / std::chrono::hours(1), format_count(profile_.nodes, "node"));
    if (is_oversliced(prediction.flops / prediction.unsliced_flops, prediction.time)) {
      // Throws, unless the job fits unsliced. The user then asked for these slices, and gets
      // them.
      whole_plan_or_refusal("slicing is no help: " + cost);
    } else if (prediction.time > kAbsurdTime) {
      throw Refused("{}: it is too much work, since {}", what_failed("end within a year"), cost);
    }
  }

  const Deadline search_deadline_;  // For an ordinary job.
  const std::stop_token stop_;
  Deadline layout_deadline_;
  const Network& network_;
  const ClusterProfile& cluster_;
  const ClusterProfile profile_;  // The job's share of it.
  const PlanOptions& options_;
  const Graph graph_;
  const Scoring scoring_;
  const Slicing required_;
  Random random_;

  Findings found_;                 // The last search's finalists, and the figures of all searches.
  std::optional<Candidate> best_;  // Of those that were laid out and fit.
  double least_cost_ = INFINITY;   // By cost_of().
  Seconds best_time_{};            // By its layout.
  bool best_is_in_parts_ = false;
  std::size_t searches_without_gain_ = 0;
  std::vector<std::pair<Totals, Shortfall>> misses_;  // The layouts that did not fit.
  std::optional<Plan> plan_;                          // Its plan, unless that was put aside,
  std::string encoded_plan_;                          // to here.
};

}  // namespace

Plan make_plan(const Network& network, const ClusterProfile& profile, const PlanOptions& options,
               std::stop_token stop) {
  check_request(network, profile, options);
  Plan plan = [&] {
    if (!options.readings.empty()) return sweep::plan_sweep(network, profile, options, stop);
    if (options.krylov) return krylov::plan_krylov(network, profile, options, stop);
    ClusterProfile left = profile;
    if (left.memory) *left.memory -= std::min(options.reserved_bytes, *left.memory / 2);
    Planner planner(network, left, options, stop);
    return options.symmetry ? planner.plan_with_symmetry() : planner.plan();
  }();
  layout::order_pieces(plan.program);
  return plan;
}

RoughPlan rough_plan(const Network& network, const ClusterProfile& profile, PlanOptions options,
                     std::stop_token stop) try {
  if (!options.readings.empty() || options.krylov) return {};
  options.budget = Seconds();
  check_request(network, profile, options);
  return Planner(network, profile, options, stop).rough_plan();
} catch (const Refused&) {
  return {};
}

Seconds time_if_laid_out(const Network& network, const ClusterProfile& profile, PlanOptions options,
                         std::stop_token stop) try {
  const ClusterProfile own = share_of(profile, std::exchange(options.share, 1));
  options.budget = Seconds();
  return make_plan(network, own, options, stop).prediction.time;
} catch (const Refused&) {
  return Seconds(INFINITY);
}

void keep_resume_promise(Plan& plan, const ClusterProfile& profile) {
  layout::leave_time_to_resume(plan, CostModel(plan.program, profile), profile, profile.nodes);
  plan.gang_size = std::max(plan.gang_size, plan.min_nodes);
}

ClusterProfile slowed_by(double pace, ClusterProfile profile) {
  profile.rates.run_flops_per_core /= pace;
  profile.rates.memory_bytes_per_core /= pace;
  return profile;
}

void retime(Plan& plan, const ClusterProfile& cluster) {
  const ClusterProfile profile = slowed_by(pace_of(plan), cluster);
  const CostModel model(plan.program, profile);
  time_operations(plan.program, model, GangRates(profile, model.element(), plan.gang_size));
  layout::predict_times(plan, model, profile, plan.usual_slices());
  if (plan.checks.first_runs > 1) {
    // With gangs to spare, the checks run beside the answer. Otherwise the same gangs do them
    // after the answer, their invariant operations included.
    const Prediction once = plan.prediction;
    const double runs = plan.checks.first_runs, slices = runs * plan.usual_slices();
    if (layout::count_gangs(profile, plan.gang_size, slices) == slices) {
      layout::predict_times(plan, model, profile, slices);
    } else {
      plan.prediction.time *= runs;
    }
    plan.prediction.work = runs * once.work;
  }
  plan.prediction.time += kJobTime;
}

}  // namespace harrow
