#include "plan/layout/fit.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"

namespace harrow {

bool is_far(const Shortfall& shortfall) {
  return shortfall.node_bytes > layout::kFarShortfall * static_cast<double>(shortfall.allowance);
}

std::string describe(const Shortfall& shortfall, const ClusterProfile& profile) {
  const std::string need = fmt::format("step {} makes a tensor of {}", shortfall.step,
                                       format_bytes(shortfall.tensor_bytes));
  if (!profile.memory) return need + ", which no machine could hold";
  const std::string remedy = shortfall.nodes
                                 ? format_count(*shortfall.nodes, "such node") + " would fit it"
                                 : "more such nodes would not fit this order";
  return fmt::format("{}, so on {} of {} each would need {} but can give a job {}; {}", need,
                     format_count(profile.nodes, "node"), format_bytes(*profile.memory),
                     format_bytes(shortfall.node_bytes), format_bytes(shortfall.allowance), remedy);
}

std::string describe_overhead(double overhead, const Shortfall& shortfall,
                              const ClusterProfile& profile) {
  const std::string remedy = shortfall.nodes
                                 ? format_count(*shortfall.nodes, "such node") + " would avoid that"
                                 : "only far more memory would avoid that";
  return fmt::format("to fit {} of {} it is sliced, and so takes {:.0f} times the flops; {}",
                     format_count(profile.nodes, "node"), format_bytes(profile.memory.value()),
                     overhead, remedy);
}

double widest_fitting(const ClusterProfile& profile, ElementType element, Rank nodes) {
  const double elements = layout::pool_elements(profile, element) * nodes / layout::kMemorySlack;
  return std::log2(elements);
}

namespace layout {

std::optional<Bytes> allowance(const ClusterProfile& profile) {
  if (!profile.memory || profile.embedded) return profile.memory;
  return gang_allowance(*profile.memory);
}

std::optional<Rank> fewest_nodes(const Program& program, const ClusterProfile& profile, Rank most) {
  const std::optional<Bytes> limit = allowance(profile);
  const auto fits = [&](Rank size) {
    return !limit || bound_memory(program, size).total() <= *limit;
  };
  if (fits(1)) return 1;
  if (!fits(most)) return std::nullopt;
  Rank too_few = 1;
  while (too_few + 1 < most) {
    const Rank middle = too_few + (most - too_few) / 2;
    (fits(middle) ? most : too_few) = middle;
  }
  return most;
}

double pool_elements(const ClusterProfile& profile, ElementType element) {
  const std::optional<Bytes> limit = allowance(profile);
  if (!limit) return INFINITY;
  const Bytes fixed = fixed_overhead(profile.threads) + kTypicalPlanBytes;
  return std::max<double>(*limit - std::min(*limit, fixed), kLeastPoolBytes) / size_of(element);
}

}  // namespace layout
}  // namespace harrow
