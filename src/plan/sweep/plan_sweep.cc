#include "plan/sweep/plan_sweep.h"

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>

#include "base/confinement.h"
#include "base/error.h"
#include "plan/layout/lay_out.h"
#include "plan/sweep/absorbing.h"
#include "plan/sweep/readings.h"

namespace harrow::sweep {
namespace {

// Gives a path for a part of the sweep. If the part begins with a cut, that is its leaf 0.
using Orderer = std::function<SsaPath(const Network& part, bool has_cut)>;

// Indices are numbered as the leaves meet them, so that parts of one structure are equal.
Network part_of(const Network& network, const Indices* cut, Reading leaves, const Indices& output) {
  Network part{.element = network.element};
  std::map<IndexId, IndexId> numbers;
  const auto renumbered = [&](Indices axes) {
    for (IndexId& index : axes) {
      const auto [place, is_new] = numbers.try_emplace(index, numbers.size());
      if (is_new) part.sizes.push_back(network.sizes[index]);
      index = place->second;
    }
    return axes;
  };
  if (cut) part.inputs.emplace_back();
  for (std::uint32_t leaf = leaves.begin; leaf < leaves.end; ++leaf)
    part.inputs.push_back(renumbered(network.inputs[leaf]));
  if (cut) std::ranges::sort(part.inputs.front() = renumbered(*cut));
  std::ranges::sort(part.output = renumbered(output));
  return part;
}

SsaPath joined_path(const Network& network, std::span<const Reading> readings,
                    const Orderer& order) {
  const std::vector<Indices> cuts = cuts_of(network, readings);
  SsaPath path;
  std::uint32_t running = 0;
  // Returns the node that the part makes.
  const auto append = [&](const Indices* cut, Reading leaves, const Indices& output) {
    heed_confinement();
    std::vector<std::uint32_t> nodes;
    if (cut) nodes.push_back(running);
    for (std::uint32_t leaf = leaves.begin; leaf < leaves.end; ++leaf) nodes.push_back(leaf);
    if (nodes.size() == 1) return nodes.back();
    for (const auto& [first, second] :
         order(part_of(network, cut, leaves, output), cut != nullptr)) {
      path.emplace_back(nodes[first], nodes[second]);
      nodes.push_back(network.inputs.size() + path.size() - 1);
    }
    return nodes.back();
  };
  for (std::size_t i = 0; i < readings.size(); ++i) {
    running = append(i == 0 ? nullptr : &cuts[i - 1], leaves_before(readings, i), cuts[i]);
    if (readings[i].is_quadratic) {
      path.emplace_back(running, readings[i].begin);
    } else {
      append(&cuts[i], readings[i], {});
    }
  }
  return path;
}

SsaPath as_listed(const Network& part, bool /*has_cut*/ = false) {
  const auto leaves = static_cast<std::uint32_t>(part.inputs.size());
  SsaPath path;
  for (std::uint32_t leaf = 1; leaf < leaves; ++leaf)
    path.emplace_back(leaf == 1 ? 0 : leaves + leaf - 2, leaf);
  return path;
}

class Searcher {
 public:
  Searcher(const ClusterProfile& profile, const PlanOptions& options, std::stop_token stop)
      : profile_(profile),
        options_(options),
        stop_(std::move(stop)),
        deadline_(options.ceiling / 2, stop_) {
    options_.readings.clear();
    options_.may_use_parts = false;  // An order that needs them would be of no use here.
    options_.path.reset();           // It is that of an earlier plan of the whole sweep.
    options_.gang_size.reset();
    options_.ceiling /= 4;
    if (options_.budget) *options_.budget /= kUsualStructures;
  }

  SsaPath operator()(const Network& part) const try {
    if (deadline_.passed()) return as_listed(part);
    return make_plan(part, profile_, options_, stop_).path;
  } catch (const Refused&) {
    return as_listed(part);  // Only the whole sweep's layout can say what it needs.
  }

 private:
  static constexpr double kUsualStructures = 3;  // The start, a step and a reading.

  const ClusterProfile& profile_;
  PlanOptions options_;
  std::stop_token stop_;
  Deadline deadline_;
};

// Orders each structure once.
class Memory {
 public:
  explicit Memory(std::function<SsaPath(const Network&)> order) : order_(std::move(order)) {}

  SsaPath operator()(const Network& part) {
    const auto [place, is_new] = known_.try_emplace({part.inputs, part.output, part.sizes});
    if (is_new) place->second = order_(part);
    return place->second;
  }

 private:
  std::function<SsaPath(const Network&)> order_;
  std::map<std::tuple<std::vector<Indices>, Indices, std::vector<std::uint64_t>>, SsaPath> known_;
};

}  // namespace

// A search counts on slicing, which a sweep cannot use. The order of the list is often leaner.
Plan plan_sweep(const Network& network, const ClusterProfile& profile, const PlanOptions& options,
                const std::stop_token& stop) {
  check_readings(network, options.readings);
  const Deadline deadline(options.ceiling, stop);
  const auto laid_out = [&](const Orderer& order) {
    return lay_out(network, joined_path(network, options.readings, order), {}, profile, options,
                   deadline);
  };
  Memory searched(Searcher(profile, options, stop));
  Memory absorbing([](const Network& part) { return absorbing_path(part, 0); });
  LayoutOutcome best = laid_out([&](const Network& part, bool has_cut) {
    return has_cut ? absorbing(part) : searched(part);
  });
  const auto consider = [&](LayoutOutcome other) {
    const bool is_better =
        best.plan ? other.plan && other.plan->prediction.time < best.plan->prediction.time
                  : other.plan || other.shortfall.node_bytes < best.shortfall.node_bytes;
    if (is_better) best = std::move(other);
  };
  consider(laid_out([&](const Network& part, bool) { return searched(part); }));
  if (!best.plan) consider(laid_out(as_listed));
  if (best.plan) return std::move(*best.plan);
  throw Refused("the sweep does not fit: {} (a sweep cannot be sliced)",
                describe(best.shortfall, profile));
}

}  // namespace harrow::sweep
