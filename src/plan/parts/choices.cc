#include "plan/parts/choices.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "plan/layout/tunables.h"
#include "plan/parts/tunables.h"

namespace harrow::parts {
namespace {

using layout::ModeTree;

ModeTree tree_of(const Network& network, const order::Candidate& order) {
  return {network, order.path, layout::ModeTable(network, order.slicing)};
}

double most_program_bytes(const ClusterProfile& profile, const PlanOptions& options) {
  const Bytes memory = std::min(*profile.memory, options.search_memory.value_or(*profile.memory));
  return std::min<double>(kMostProgramBytes, kProgramShareOfMemory * memory);
}

// The least room that it fits at little extra work, if that is between the two.
std::optional<double> least_room(const ModeTree& tree, double node, double least, double most,
                                 double most_bytes) {
  const auto fits = [&](double room) {
    const std::optional<Stretches> found = find_stretches(tree, {room, node}, kLeastGain);
    return found && found->program_bytes <= most_bytes;
  };
  if (tree.hopeless() || !fits(most)) return std::nullopt;
  while (least < kLeanerShare * most) {
    const double middle = std::sqrt(least * most);
    (fits(middle) ? most : least) = middle;
  }
  return most;
}

}  // namespace

bool are_possible(const ClusterProfile& profile, const PlanOptions& options) {
  return options.may_use_parts && profile.memory && options.environments.empty() &&
         options.readings.empty() && !options.samples;
}

std::vector<Choice> find_choices(const Network& network, std::span<const order::Candidate> orders,
                                 const ClusterProfile& profile, const PlanOptions& options,
                                 double most_seconds) {
  const Rank nodes = options.gang_size.value_or(profile.nodes);
  const Rank spares = options.gang_size || nodes <= layout::kSpareNodes ? 0 : layout::kSpareNodes;
  const double node = layout::pool_elements(profile, network.element);
  const double ample = node * (nodes - spares) / layout::kMemorySlack;
  std::vector<Choice> choices;
  for (const order::Candidate& order : orders) {
    const double most_growth = std::min(order::kAbsurdOverhead, most_seconds / order.score.seconds);
    if (most_growth <= 1 || std::exp2(order.totals.width) > kMostParts * node * nodes) continue;
    const ModeTree tree = tree_of(network, order);
    if (tree.hopeless()) continue;
    const std::size_t most = choices.size() + kChoicesPerOrder;
    for (double room = kLeanerShare * node * nodes;
         choices.size() < most && room > kLeastShareOfCluster * node * nodes;
         room *= kLeanerShare) {
      std::optional<Stretches> found = find_stretches(tree, {room, node}, most_growth);
      if (!found || found->program_bytes > most_program_bytes(profile, options)) break;
      if (found->all.empty()) continue;
      room = found->peak;
      found->peak += nodes * found->program_bytes / size_of(network.element);
      if (found->peak > node * nodes) continue;
      const double seconds = order.score.seconds * found->growth;
      const bool is_tight = found->peak > ample;
      choices.push_back({&order, std::move(*found), seconds, is_tight});
    }
  }
  std::ranges::sort(choices, {}, [&](const Choice& choice) {
    return choice.seconds * (choice.is_tight ? kTightPenalty : 1);
  });
  return choices;
}

const Choice* Trials::next() {
  if (choices_.empty() || layouts_ == kMostLayouts) return nullptr;
  in_hand_ = std::move(choices_.front());
  choices_.erase(choices_.begin());
  return &in_hand_;
}

// A tight choice that nearly fits shows what any order needs beside its tensors. Other misses may
// be the order's own fault.
void Trials::note(const LayoutOutcome& outcome) {
  ++layouts_;
  const Shortfall& shortfall = outcome.shortfall;
  const bool wants_rival = outcome.plan && !std::exchange(has_fitted_, true) &&
                           outcome.plan->prediction.time >= kLeastTimeForRival;
  std::erase_if(choices_, [&](const Choice& choice) {
    const bool is_same_order = choice.order == in_hand_.order;
    if (outcome.plan)
      return !wants_rival || is_same_order || choice.seconds > kRivalRatio * in_hand_.seconds;
    const double miss = shortfall.node_bytes / static_cast<double>(shortfall.allowance);
    if (miss > kNearMiss)
      return is_same_order && choice.stretches.peak * miss > kNearMiss * in_hand_.stretches.peak;
    return (is_same_order || in_hand_.is_tight) &&
           choice.stretches.peak > kLeanerShare * in_hand_.stretches.peak;
  });
}

std::optional<Rank> nodes_for_parts(const Network& network,
                                    std::span<const order::Candidate> orders,
                                    ClusterProfile profile, const PlanOptions& options, Rank most,
                                    const Deadline& deadline) {
  if (!are_possible(profile, options) || options.gang_size || orders.empty()) return std::nullopt;
  const auto seconds = [](const order::Candidate& order) { return order.score.seconds; };
  const double fastest = seconds(std::ranges::min(orders, {}, seconds));
  const double node = layout::pool_elements(profile, network.element);
  const order::Candidate* leanest = nullptr;
  double room = node * most;
  for (const order::Candidate& order : orders) {
    if (seconds(order) > order::kFinalistRatio * fastest) continue;
    const std::optional<double> least =
        least_room(tree_of(network, order), node, node * profile.nodes, room,
                   most_program_bytes(profile, options));
    if (least && *least < room) std::tie(room, leanest) = std::pair(*least, &order);
  }
  if (!leanest) return std::nullopt;

  const std::optional<Stretches> found =
      find_stretches(tree_of(network, *leanest), {room, node}, kLeastGain);
  if (!found || found->all.empty()) return std::nullopt;
  double nodes = std::max<double>(room / node, profile.nodes);
  for (std::size_t attempt = 0; attempt < kAdviceAttempts && !deadline.passed(); ++attempt) {
    nodes = std::ceil(nodes * kAdviceGrowth);
    if (nodes >= most) break;
    profile.nodes = static_cast<Rank>(nodes);
    if (lay_out(network, leanest->path, leanest->slicing, profile, options, deadline, found->all)
            .plan)
      return profile.nodes;
  }
  return std::nullopt;
}

}  // namespace harrow::parts
