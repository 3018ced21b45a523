#include "plan/order/scoring.h"

#include <cmath>

#include "plan/backward/tunables.h"
#include "plan/layout/fit.h"
#include "plan/layout/tunables.h"
#include "tensor/matrix_product.h"

namespace harrow::order {
namespace {

// The search's count of bytes is rough. Weighed by a slower link than this, it chose orders that
// were slower on that very link: see journal/decisions/rates.md.
double weighed_network_rate(const ClusterProfile& profile) {
  return std::max(profile.rates.network_bytes_per_node, kNominalRates.network_bytes_per_node);
}

}  // namespace

Scoring::Scoring(const ClusterProfile& profile, const PlanOptions& options, ElementType element)
    : objective_(options.objective),
      nodes_(profile.nodes),
      threads_(profile.threads),
      cores_(profile.cores > 0 ? profile.cores : nodes_ * threads_),
      multiply_add_weight_(time_per_multiply_add(element)),
      element_weight_(static_cast<double>(size_of(element)) / sizeof(Complex)),
      // Where nodes share cores, only about as many are put to work as there are cores for.
      most_gangs_(objective_ == Objective::kFlops ? 1
                                                  : std::min(nodes_, std::ceil(cores_ / threads_))),
      multiply_adds_per_core_(profile.rates.flops_per_core / kFlopsPerMultiplyAdd),
      sweeps_(options.environments.empty() ? 1 : backward::kTypicalGrowth),
      sent_element_(objective_ == Objective::kFlops ? 0
                                                    : size_of(element) * multiply_adds_per_core_ *
                                                          threads_ / weighed_network_rate(profile)),
      link_optimism_(weighed_network_rate(profile) / profile.rates.network_bytes_per_node),
      fixed_gang_(options.gang_size.has_value()),
      least_gang_(options.gang_size.value_or(1)),
      min_slices_(options.min_slices),
      max_width_(options.max_width.value_or(kHopelessWidth)),
      node_width_(widest_fitting(profile, element, 1)),
      local_width_(sent_element_ * link_optimism_ >= kDearElement ? node_width_ : INFINITY),
      cluster_width_(widest_fitting(profile, element, options.gang_size.value_or(profile.nodes))),
      node_elements_(std::exp2(node_width_)),
      replicated_(std::exp2(node_width_ - kReplicatedMargin)),
      panel_traffic_(2 / std::sqrt(replicated_)) {}

Scoring Scoring::wary_of_large_operands() const {
  Scoring wary = *this;
  wary.most_aversion_ = kMostAversion;
  return wary;
}

double Scoring::step_elements(const StepSizes& sizes) const {
  const auto [operand, running] = std::minmax(sizes.left, sizes.right);
  if (operand > replicated_) return operand + running + sizes.result;
  const double widest = std::max(running, sizes.result);
  const double members = std::max(1.0, widest / node_elements_);  // Each has the whole operand.
  return widest + members * operand;
}

double Scoring::least_step_elements(const StepSizes& sizes) const {
  const bool multiplies = sizes.operand() > node_elements_ * std::exp2(-kLeastReplicatedMargin);
  return multiplies ? sizes.elements() : 0;
}

double Scoring::seconds_on(double nodes, double work) const {
  return sweeps_ * work / (multiply_adds_per_core_ * std::min(cores_, nodes * threads_));
}

double Scoring::least_seconds(const Totals& totals) const {
  const double slices = std::max(totals.slices, min_slices_);
  const double overhead = objective_ == Objective::kTime ? kSliceOverhead * slices : 0;
  return seconds_on(nodes_, totals.work + overhead);
}

double Scoring::least_gang(const Totals& totals) const {
  const double fitting = std::ceil(std::exp2(totals.peak_width - node_width_));
  return std::min(std::max(fitting, least_gang_), nodes_);
}

// The better of the smallest gangs that fit and of gangs large enough to use idle nodes.
double Scoring::run_seconds(const Totals& totals) const {
  if (objective_ == Objective::kFlops) return least_seconds(totals);
  const auto with_gangs_of = [&](double gang) {
    const double gangs = std::min(totals.slices, std::floor(nodes_ / gang));
    const double rounding = std::ceil(totals.slices / gangs) * gangs / totals.slices;
    const double exchanging = kExchangeOverhead * totals.exchanging * (1 - 1 / gang);
    const double work = totals.work + exchanging + kSliceOverhead * totals.slices * gang;
    const double busy_share = std::min(1.0, gangs * gang / std::min(nodes_, cores_ / threads_));
    return seconds_on(gangs * gang, work * rounding) * std::pow(busy_share, kBusyNodesExponent);
  };
  if (fixed_gang_) return with_gangs_of(least_gang_);
  const double least = least_gang(totals);
  const double useful = std::min(nodes_ / std::min(totals.slices, std::floor(nodes_ / least)),
                                 std::exp2(totals.width) / kLeastShare);
  return std::min(with_gangs_of(least), with_gangs_of(std::max(least, std::floor(useful))));
}

double Scoring::holding_penalty(double least_gang) const {
  const bool tight = least_gang > 1 && least_gang > kTightShare * nodes_;
  return (1 + kGangDoublingPenalty * std::log2(least_gang)) * (tight ? kTightPenalty : 1);
}

bool Scoring::might_fit(const Totals& totals) const {
  return narrow_enough(totals) && totals.peak_width <= cluster_width_ + kTransientWidth &&
         totals.least_peak_width <= cluster_width_ + std::log2(layout::kMemorySlack);
}

Score Scoring::score(const Totals& totals) const {
  const double excess = std::max(totals.width - max_width_, totals.peak_width - cluster_width_);
  const double penalty = objective_ == Objective::kTime ? holding_penalty(least_gang(totals)) : 1;
  return {.excess = excess > kWidthTolerance ? excess : 0,
          .seconds = penalty * run_seconds(totals)};
}

}  // namespace harrow::order
