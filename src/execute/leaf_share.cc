#include "execute/leaf_share.h"

#include <algorithm>

#include "execute/array_map.h"

namespace harrow {
namespace {

constexpr Bytes kLargestCopiedFile = 32 * kLeafChunkBytes;
constexpr double kLeastCopiedShare = 0.6;

// The number of ways in which the samples fill this leaf.
double count_versions(const Plan& plan, const Indices& axes) {
  double versions = 1;
  for (std::size_t i = 0; plan.sampling && i < plan.sampling->samples.indices.size(); ++i) {
    const Samples& samples = plan.sampling->samples;
    if (std::ranges::count(axes, samples.indices[i]) > 0) versions *= samples.shape[i];
  }
  return versions;
}

double count_all_elements(const Plan& plan) {
  double elements = 0;
  for (const Indices& axes : plan.network.inputs) {
    elements += count_elements(plan.network, axes) * count_versions(plan, axes);
  }
  return elements;
}

}  // namespace

double share_of_leaves(const Plan& plan) {
  const Program& program = plan.program;
  const ModesByIndex modes_by_index(program);
  double read = 0;
  for (const Operation& operation : program.operations) {
    const auto* load = std::get_if<Load>(&operation.action);
    if (!load) continue;
    const Indices& axes = plan.network.inputs[load->leaf];
    const double elements = count_elements(plan.network, axes);
    if (count_versions(plan, axes) > 1) continue;

    // A member's blocks are consecutive, so only the leading block modes keep them together.
    double stretches = 1;
    if (const Value& value = program.values[load->result]; value.blocked()) {
      const ArrayMap map(plan, modes_by_index, axes);
      for (const Mode mode : value.block_modes) {
        if (map.stride(mode) * size_of(in_double(program.element)) < kLeafChunkBytes) break;
        stretches *= mode.size;
      }
    }
    read += elements / std::min<double>(stretches, plan.gang_size);
  }
  return read / count_all_elements(plan);
}

bool fetches_leaves_in_parts(const Plan& plan) {
  return count_all_elements(plan) * size_of(in_double(plan.program.element)) > kLargestCopiedFile &&
         share_of_leaves(plan) < kLeastCopiedShare;
}

}  // namespace harrow
