#include "plan/sectors/orders.h"

#include <set>

#include "network/norms/sites.h"
#include "network/tunables.h"
#include "plan/order/sweep.h"
#include "plan/sectors/tunables.h"

namespace harrow {
namespace {

std::vector<SsaPath> plain_sweeps(const Network& network, std::uint64_t seed,
                                  const Deadline& deadline) {
  using namespace order;
  const PlanOptions options;
  const Simplified simplified = simplify(Graph(network));
  const Scoring scoring({}, options, network.element);
  Budget budget(options, deadline);
  Effort effort(budget);
  Random random(seed);
  std::vector<SsaPath> paths;
  while (paths.size() < sectors::kSweeps) {
    Sweep sweep(simplified.core(), scoring, {scoring.cluster_width()}, random, effort);
    for (std::size_t scale = 1; scale <= sectors::kRepairsOfSweep && !sweep.is_settled(); ++scale)
      sweep.improve(scale);
    paths.push_back(linearize(simplified.expand(sweep.path())));
  }
  return paths;
}

std::vector<SsaPath> sweeps_by_sites(const Network& network, const Symmetry& symmetry,
                                     std::uint64_t seed, const Deadline& deadline) {
  const norms::Holders holders = norms::holders_of(network);
  SsaPath within;
  const auto join = [&](SsaPath& path, std::uint32_t first, std::uint32_t second) -> std::uint32_t {
    path.emplace_back(first, second);
    return network.inputs.size() + path.size() - 1;
  };
  const auto join_layer = [&](const norms::Layer& layer) {
    std::uint32_t top = layer.core;
    for (const auto& absorbed : layer.absorbed) top = join(within, top, absorbed.tensor);
    return top;
  };
  Network of_sites{.output = network.output, .sizes = network.sizes, .element = network.element};
  std::vector<std::uint32_t> tops;
  for (const norms::Site& site : norms::group_into_sites(
           network, holders, {symmetry.conjugates, symmetry.charges.images}, kMostAbsorbed)) {
    const std::uint32_t ket = join_layer(site.ket);
    tops.push_back(site.bra ? join(within, ket, join_layer(*site.bra)) : ket);
    std::set<IndexId> indices;
    for (const norms::TensorId tensor : site.tensors())
      indices.insert(network.inputs[tensor].begin(), network.inputs[tensor].end());
    of_sites.inputs.emplace_back(indices.begin(), indices.end());
  }
  std::vector<SsaPath> paths = plain_sweeps(of_sites, seed, deadline);
  for (SsaPath& path : paths) {
    std::vector<std::uint32_t> ids = tops;
    for (const auto& [first, second] : std::exchange(path, within))
      ids.push_back(join(path, ids[first], ids[second]));
  }
  return paths;
}

}  // namespace

std::vector<SectorOrder> sweeps_for_sectors(const Network& network, const PlanOptions& options,
                                            const Deadline& deadline) {
  const bool is_norm = !options.symmetry->conjugates.empty();
  std::vector<SectorOrder> orders;
  if (options.path) {
    orders.push_back({*options.path});
    if (is_norm) orders.push_back({*options.path, true});
    return orders;
  }
  for (SsaPath& path : plain_sweeps(network, options.seed, deadline))
    orders.push_back({std::move(path)});
  if (!is_norm) return orders;
  for (SsaPath& path : sweeps_by_sites(network, *options.symmetry, options.seed, deadline))
    orders.push_back({std::move(path), true});
  return orders;
}

}  // namespace harrow
