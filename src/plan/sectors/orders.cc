#include "plan/sectors/orders.h"

#include <set>

#include "network/norms/sites.h"
#include "plan/order/sweep.h"
#include "plan/sectors/tunables.h"

namespace harrow {
namespace {

std::vector<SsaPath> plain_sweeps(const Network& network, std::uint64_t seed, std::size_t repairs,
                                  const Deadline& deadline) {
  using namespace order;
  const PlanOptions options;
  const Simplified simplified = simplify(Graph(network));
  const Scoring scoring({}, options, network.element);
  Budget budget(options, deadline);
  Effort effort(budget);
  Random random(seed);
  Sweep sweep(simplified.core(), scoring, {scoring.cluster_width()}, random, effort);
  const SsaPath drawn = linearize(simplified.expand(sweep.path()));
  for (std::size_t scale = 1; scale <= repairs && !sweep.is_settled(); ++scale)
    sweep.improve(scale);
  const SsaPath repaired = linearize(simplified.expand(sweep.path()));
  if (repaired == drawn) return {drawn};
  return {repaired, drawn};
}

// `order_sites` gets a network with one tensor for each site.
std::vector<SsaPath> paths_by_sites(const Network& network, const Symmetry& symmetry,
                                    auto order_sites) {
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
  for (const norms::Site& site :
       norms::group_into_sites(network, holders, {symmetry.conjugates, symmetry.charges.images},
                               sectors::kMostMatricesOfKet)) {
    const std::uint32_t ket = join_layer(site.ket);
    tops.push_back(site.bra ? join(ket, join_layer(*site.bra)) : ket);
    std::set<IndexId> indices;
    for (const norms::TensorId tensor : site.tensors())
      indices.insert(network.inputs[tensor].begin(), network.inputs[tensor].end());
    of_sites.inputs.emplace_back(indices.begin(), indices.end());
  }
  const std::size_t steps_within_sites = path.size();
  std::vector<SsaPath> paths;
  for (const SsaPath& order : order_sites(of_sites)) {
    path.resize(steps_within_sites);
    tops.resize(of_sites.inputs.size());
    for (const auto& [first, second] : order) tops.push_back(join(tops[first], tops[second]));
    paths.push_back(path);
  }
  return paths;
}

}  // namespace

std::vector<SsaPath> sweeps_for_sectors(const Network& network, const PlanOptions& options,
                                        SectorSweep sweep, const Deadline& deadline) {
  const auto paths_of = [&](const Network& tensors) {
    return plain_sweeps(tensors, options.seed + (sweep.number << 32), sweep.repairs, deadline);
  };
  return sweep.by_sites ? paths_by_sites(network, *options.symmetry, paths_of) : paths_of(network);
}

}  // namespace harrow
