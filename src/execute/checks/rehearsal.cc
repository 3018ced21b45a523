#include "execute/checks/rehearsal.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <unordered_map>

#include "execute/checks/perturbation.h"
#include "execute/checks/small_tensor.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

// One intermediate, as both runs have it.
struct Twin {
  Indices axes;
  std::map<IndexId, std::uint32_t> ends;  // By axis: how many of its leaves have that index.
  std::vector<Complex> plain, perturbed;
};

// Where each choice of some indices lies in the two operands of a step.
using Offsets = std::vector<std::array<std::uint32_t, 2>>;

std::vector<Complex> contract(std::span<const Complex> left, std::span<const Complex> right,
                              const Offsets& kept, const Offsets& summed) {
  std::vector<Complex> result(kept.size());
  for (std::size_t i = 0; i < kept.size(); ++i) {
    Complex sum = 0;
    for (const auto& term : summed) {
      sum += times(left[kept[i][0] + term[0]], right[kept[i][1] + term[1]]);
    }
    result[i] = sum;
  }
  return result;
}

// Brings the elements back to about 1, and returns the runs' relative difference.
double level_and_compare(Twin& twin) {
  double largest = 0, difference = 0;
  for (std::size_t i = 0; i < twin.plain.size(); ++i) {
    largest = std::max({largest, largest_part(twin.plain[i]), largest_part(twin.perturbed[i])});
    difference = std::max(difference, largest_part(twin.plain[i] - twin.perturbed[i]));
  }
  if (!std::isnormal(largest)) return 0;
  const double scale = std::ldexp(1, -std::ilogb(largest));
  for (Complex& value : twin.plain) value *= scale;
  for (Complex& value : twin.perturbed) value *= scale;
  return difference / largest;
}

class Rehearsal {
 public:
  Rehearsal(const Network& network, LeafReader& leaves, double multiply_adds)
      : network_(network), leaves_(leaves), ends_(count_ends(network)), budget_(multiply_adds) {}

  // Returns the relative difference in the step's result, or 0 if the step is left out.
  double step(std::uint32_t left_id, std::uint32_t right_id, std::uint32_t result_id) {
    const bool possible = available(left_id) && available(right_id);
    std::optional<Twin> result = possible ? joined(take(left_id), take(right_id)) : std::nullopt;
    for (std::uint32_t id : {left_id, right_id}) {
      if (held_.contains(id)) take(id);
    }
    if (!result) return 0;
    held_elements_ += result->plain.size();
    return level_and_compare(held_[result_id] = std::move(*result));
  }

 private:
  bool available(std::uint32_t id) const {
    return id < leaves_.tensors() ? leaves_.elements(id) <= kLargestSmallTensor
                                  : held_.contains(id);
  }

  Twin take(std::uint32_t id) {
    if (auto held = held_.extract(id)) {
      held_elements_ -= held.mapped().plain.size();
      return std::move(held.mapped());
    }
    auto [axes, values] = read_small_tensor(network_, leaves_, id);
    Twin twin{.axes = std::move(axes), .plain = values, .perturbed = std::move(values)};
    for (IndexId index : twin.axes) twin.ends[index] = 1;
    perturb(twin.perturbed, seed_of(id));
    return twin;
  }

  std::optional<Twin> joined(const Twin& left, const Twin& right) {
    Twin result{.ends = left.ends};
    for (const auto& [index, ends] : right.ends) result.ends[index] += ends;
    Indices summed;
    for (const auto& [index, ends] : result.ends) {
      (ends == ends_[index] ? summed : result.axes).push_back(index);
    }
    for (IndexId index : summed) result.ends.erase(index);

    const double elements = volume(result.axes), terms = volume(summed);
    if (std::max(elements, terms) > kLargestRehearsedTensor ||
        held_elements_ + elements > kHeldElements || 2 * elements * terms > budget_) {
      return std::nullopt;
    }
    budget_ -= 2 * elements * terms;
    const Offsets kept = offsets(result.axes, left, right), inner = offsets(summed, left, right);
    result.plain = contract(left.plain, right.plain, kept, inner);
    result.perturbed = contract(left.perturbed, right.perturbed, kept, inner);
    return result;
  }

  double volume(const Indices& axes) const {
    double elements = 1;
    for (IndexId index : axes) elements *= network_.sizes[index];
    return elements;
  }

  // 0 for an index that the tensor lacks.
  std::uint32_t stride(const Twin& twin, IndexId wanted) const {
    std::uint32_t stride = 0;
    for (IndexId index : twin.axes) stride = index == wanted ? 1 : stride * network_.sizes[index];
    return stride;
  }

  Offsets offsets(const Indices& axes, const Twin& left, const Twin& right) const {
    Offsets all(1);
    all.reserve(volume(axes));
    for (auto index = axes.rbegin(); index != axes.rend(); ++index) {
      const std::uint32_t in_left = stride(left, *index), in_right = stride(right, *index);
      const std::size_t more = all.size() * (network_.sizes[*index] - 1);
      for (std::size_t i = 0; i < more; ++i) {
        all.push_back({all[i][0] + in_left, all[i][1] + in_right});
      }
    }
    return all;
  }

  const Network& network_;
  LeafReader& leaves_;
  const std::vector<std::uint32_t> ends_;
  double budget_;
  std::unordered_map<std::uint32_t, Twin> held_;
  std::uint64_t held_elements_ = 0;
};

}  // namespace

double rehearse(const Network& network, const SsaPath& path, LeafReader& leaves,
                double multiply_adds) {
  Rehearsal rehearsal(network, leaves, multiply_adds);
  double amplification = 0;
  for (std::uint32_t result = network.inputs.size(); const auto& [left, right] : path) {
    amplification = std::max(amplification, rehearsal.step(left, right, result++) / kPerturbation);
    if (amplification > kSuspectAmplification) break;
  }
  return amplification;
}

}  // namespace harrow
