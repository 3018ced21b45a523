#include "plan/sectors/orders.h"

#include <set>

#include "network/norms/sites.h"
#include "network/tunables.h"
#include "plan/order/sweep.h"

namespace harrow {
namespace {

SsaPath plain_sweep(const Network& network, std::uint64_t seed, std::size_t repairs,
                    const Deadline& deadline) {
  using namespace order;
  const PlanOptions options;
  const Simplified simplified = simplify(Graph(network));
  const Scoring scoring({}, options, network.element);
  Budget budget(options, deadline);
  Effort effort(budget);
  Random random(seed);
  Sweep sweep(simplified.core(), scoring, {scoring.cluster_width()}, random, effort);
  for (std::size_t scale = 1; scale <= repairs && !sweep.is_settled(); ++scale)
    sweep.improve(scale);
  return linearize(simplified.expand(sweep.path()));
}

// `order_sites` gets a network with one tensor for each site.
SsaPath path_by_sites(const Network& network, const Symmetry& symmetry, auto order_sites) {
  const norms::Holders holders = norms::holders_of(network);
  SsaPath path;
  const auto join = [&](std::uint32_t first, std::uint32_t second) -> std::uint32_t {
    path.emplace_back(first, second);
    return network.inputs.size() + path.size() - 1;
  };
  const auto join_layer = [&](const norms::Layer& layer) {
    std::uint32_t top = layer.core;
    for (const auto& absorbed : layer.absorbed) top = join(top, absorbed.tensor);
    return top;
  };
  Network of_sites{.output = network.output, .sizes = network.sizes, .element = network.element};
  std::vector<std::uint32_t> tops;
  for (const norms::Site& site : norms::group_into_sites(
           network, holders, {symmetry.conjugates, symmetry.charges.images}, kMostAbsorbed)) {
    const std::uint32_t ket = join_layer(site.ket);
    tops.push_back(site.bra ? join(ket, join_layer(*site.bra)) : ket);
    std::set<IndexId> indices;
    for (const norms::TensorId tensor : site.tensors())
      indices.insert(network.inputs[tensor].begin(), network.inputs[tensor].end());
    of_sites.inputs.emplace_back(indices.begin(), indices.end());
  }
  for (const auto& [first, second] : order_sites(of_sites))
    tops.push_back(join(tops[first], tops[second]));
  return path;
}

}  // namespace

SectorOrder sweep_for_sectors(const Network& network, const PlanOptions& options, SectorSweep sweep,
                              const Deadline& deadline) {
  const auto path_of = [&](const Network& tensors) {
    return plain_sweep(tensors, options.seed + (sweep.number << 32), sweep.repairs, deadline);
  };
  if (!sweep.by_sites) return {path_of(network)};
  return {path_by_sites(network, *options.symmetry, path_of), true};
}

}  // namespace harrow
