#include "plan/krylov/plan_krylov.h"

#include <algorithm>

#include "base/error.h"
#include "plan/krylov/product.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/lay_out.h"
#include "plan/sweep/absorbing.h"

namespace harrow::krylov {
namespace {

// A larger basis takes fewer products, but longer to orthogonalise each: see
// journal/decisions/eigenvalues.md.
constexpr std::uint32_t kSpareVectors = 6, kSpareSmallVectors = 24;
constexpr double kSmallVectorElements = 1 << 14;
constexpr double kMostHeld = 0x1p56;  // Elements, where memory sets no bound.
constexpr std::uint32_t kProductsInAnyCase = 1000, kProductsPerEigenvalue = 250;
// A stochastic row needs thousands, since its gap closes with its width. Up to this size so many
// times more take only minutes.
constexpr double kCheapVectorElements = 1 << 18, kMostPatience = 4;

std::uint32_t default_products(std::uint32_t eigenvalues, double elements) {
  const double least = kProductsInAnyCase + kProductsPerEigenvalue * eigenvalues;
  const double most = std::min<double>(kMostPatience * least, kMostProducts);
  return static_cast<std::uint32_t>(
      elements <= kCheapVectorElements ? std::clamp(elements, least, most) : least);
}

// The vector takes the row's tensors one by one.
SsaPath as_listed(const Network& product) {
  const auto vector = static_cast<std::uint32_t>(product.inputs.size() - 1);
  SsaPath path;
  for (std::uint32_t leaf = 0; leaf < vector; ++leaf) path.emplace_back(vector + leaf, leaf);
  return path;
}

// A search counts on slicing, which cannot be used here. The order of the list is often leaner.
std::vector<SsaPath> orders_of(const Network& product, const ClusterProfile& profile,
                               PlanOptions options, const std::stop_token& stop) try {
  options.krylov.reset();
  options.path.reset();
  options.gang_size.reset();
  options.ceiling /= 2;
  options.may_use_parts = false;  // An order that needs them would be of no use here.
  return {make_plan(product, profile, options, stop).path, as_listed(product)};
} catch (const Refused&) {
  return {as_listed(product)};
}

// From the layout of one product.
Plan repeated(Plan plan, const Network& row, const ClusterProfile& profile, bool is_gang_fixed) {
  plan.network.inputs.pop_back();
  plan.network.output = row.output;
  plan.slices = plan.slices_per_range = plan.program.krylov.value().most_products;
  const auto products = static_cast<double>(plan.usual_slices());
  const CostModel model(plan.program, profile);
  if (!is_gang_fixed)
    plan.gang_size = layout::best_gang_size(model, profile, plan.min_nodes, products);
  layout::predict_all(plan, model, profile);
  plan.prediction.unsliced_flops = plan.prediction.flops *= products;
  return plan;
}

}  // namespace

Plan plan_krylov(const Network& row, const ClusterProfile& profile, PlanOptions options,
                 const std::stop_token& stop) {
  if (!row.output.empty() || row.sample_index)
    throw Refused("a row's output must be empty, since `before` and `after` name its open indices");
  options.may_use_parts = false;
  Krylov& krylov = options.krylov.value();
  const std::uint32_t least = least_vectors(krylov.eigenvalues);
  std::vector<std::uint32_t> bases{krylov.vectors};
  const double elements = count_elements(row, krylov.before);
  const std::uint32_t spare = elements <= kSmallVectorElements ? kSpareSmallVectors : kSpareVectors;
  if (krylov.vectors == 0) bases = {least + spare, least + kSpareVectors / 2, least};
  krylov.vectors = bases.front();
  if (krylov.most_products == 0)
    krylov.most_products = default_products(krylov.eigenvalues, elements);
  check_row(row, krylov);
  // With the next vector and the product.
  const auto held = [&](std::uint32_t vectors) { return (vectors + 2) * elements; };
  const Rank nodes = options.gang_size.value_or(profile.nodes);
  const double room = std::min(layout::pool_elements(profile, row.element) * nodes, kMostHeld);
  if (held(bases.back()) > room) {
    const auto size = static_cast<double>(size_of(row.element));
    throw Refused(
        "the search for eigenvalues does not fit: it holds at least {} vectors of {:.3g} bytes, "
        "but {} can give it {:.3g} bytes",
        bases.back() + 2, elements * size, format_count(nodes, "node"), room * size);
  }
  std::erase_if(bases, [&](std::uint32_t vectors) { return held(vectors) > room; });

  const Deadline deadline(options.ceiling, stop);
  std::vector<SsaPath> orders = orders_of(product_network(row, krylov), profile, options, stop);
  orders.push_back(sweep::absorbing_path(product_network(row, krylov), row.inputs.size()));
  const Network own = with_own_indices(row, krylov), product = product_network(own, krylov);
  std::optional<Shortfall> least_short;
  std::optional<Plan> leanest;
  for (const std::uint32_t vectors : bases) {
    krylov.vectors = vectors;
    std::optional<Plan> best;
    for (const SsaPath& path : orders) {
      LayoutOutcome outcome = lay_out(product, path, {}, profile, options, deadline);
      if (outcome.plan) {
        Plan plan = repeated(std::move(*outcome.plan), own, profile, options.gang_size.has_value());
        if (!best || plan.prediction.time < best->prediction.time) best = std::move(plan);
      } else if (!least_short || outcome.shortfall.node_bytes < least_short->node_bytes) {
        least_short = outcome.shortfall;
      }
    }
    if (!best) continue;
    leanest = std::move(best);
    // A larger basis is not worth a pause after every failure.
    if (options.gang_size ||
        leanest->min_nodes <= std::max<Rank>(1, layout::nodes_without_spares(profile)))
      break;
  }
  if (leanest) return std::move(*leanest);
  throw Refused("the search for eigenvalues does not fit, with its {} vectors: {}",
                krylov.vectors + 2, describe(least_short.value(), profile));
}

}  // namespace harrow::krylov
