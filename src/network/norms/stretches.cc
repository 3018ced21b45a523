#include "network/norms/stretches.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "network/norms/small_tensor.h"
#include "network/tunables.h"

namespace harrow::norms {
namespace {

// The indices of a leaf or of a product of leaves.
struct Boundary {
  struct End {
    std::size_t uses = 0;  // Among those leaves.
    TensorId from = 0;     // The first of them that had it.
  };

  std::map<IndexId, End> ends;
  double elements = 1;
};

// A step in which a running tensor absorbs a leaf. Costs are in real multiply-adds.
struct Step {
  TensorId leaf = 0;
  std::vector<std::pair<IndexId, TensorId>> bonds_before;  // Each with the leaf that it came from.
  Indices incoming;
  double elements_before = 0, elements_after = 0;
  double merged_cost = 0;
  double parted_cost = 0;  // Without changes of basis. Infinite if the leaf cannot be parted.
};

double step_cost(double multiply_adds, double input, double output) {
  return multiply_adds + kMovedElementCost * (input + output);
}

// For each element of the running tensor. A factor on the chain has twice the terms.
double dense_change_cost(double size) {
  return step_cost(2 * size, 1, 1);
}

double change_by_class_cost(double size) {
  return step_cost(2 * std::sqrt(size), 1, 1) + step_cost(std::sqrt(size), 1, 1);
}

bool has(const Indices& indices, IndexId index) {
  return std::ranges::count(indices, index) > 0;
}

class Chooser {
 public:
  Chooser(const Network& given, const RealForm& merged, Parting parting)
      : given_(given),
        merged_(merged),
        real_(merged.network),
        parting_(parting),
        absorbed_at_(real_.inputs.size()),
        uses_(real_.sizes.size()),
        is_bond_(real_.sizes.size()) {
    for (const IndexId index : real_.output) ++uses_[index];
    for (TensorId leaf = 0; leaf < real_.inputs.size(); ++leaf) {
      const Indices& axes = real_.inputs[leaf];
      for (const IndexId index : axes) ++uses_[index];
      const std::vector<Leg>& legs = merged.recipes[leaf].legs;
      for (std::size_t leg = 0; leg < legs.size(); ++leg) is_bond_[axes[leg]] = legs[leg].is_bond();
    }
  }

  std::vector<Stretch> follow(const SsaPath& path) {
    const TensorId leaves = real_.inputs.size();
    for (TensorId product = leaves; auto [running, operand] : path) {
      if (running < leaves) std::swap(running, operand);
      Running first = take(running), second = take(operand);
      Boundary joined = join(first.boundary, second.boundary);
      if (operand < leaves) {
        absorbed_at_[operand] = product;
        first.steps.push_back(describe(first.boundary, operand, joined));
      } else {
        choose_among(std::exchange(first.steps, {}));
        choose_among(second.steps);
      }
      live_[product++] = {std::move(joined), std::move(first.steps)};
    }
    for (const auto& [product, last] : live_) choose_among(last.steps);
    return std::move(stretches_);
  }

 private:
  struct Running {
    Boundary boundary;
    std::vector<Step> steps;  // Since it last met another product.
  };

  Running take(TensorId tensor) {
    if (tensor >= real_.inputs.size()) return std::move(live_.extract(tensor).mapped());
    Boundary boundary{.elements = count_elements(real_, real_.inputs[tensor])};
    for (const IndexId index : real_.inputs[tensor]) boundary.ends[index] = {1, tensor};
    return {boundary};
  }

  Boundary join(const Boundary& first, const Boundary& second) const {
    Boundary joined{first.ends};
    for (const auto& [index, end] : second.ends) {
      const auto [entry, is_new] = joined.ends.try_emplace(index, end);
      if (!is_new && (entry->second.uses += end.uses) == uses_[index]) joined.ends.erase(entry);
    }
    for (const auto& [index, end] : joined.ends) joined.elements *= real_.sizes[index];
    return joined;
  }

  Step describe(const Boundary& before, TensorId leaf, const Boundary& after) const {
    Step step{.leaf = leaf, .elements_before = before.elements, .elements_after = after.elements};
    for (const auto& [index, end] : before.ends) {
      if (is_bond_[index] && real_.sizes[index] > 1)
        step.bonds_before.emplace_back(index, end.from);
    }
    const Indices& axes = real_.inputs[leaf];
    std::ranges::copy_if(axes, std::back_inserter(step.incoming),
                         [&](IndexId index) { return before.ends.contains(index); });
    const double entries = count_elements(real_, axes);
    const double multiply_adds = before.elements * entries / count_elements(real_, step.incoming);
    step.merged_cost =
        step_cost(multiply_adds, before.elements, after.elements) + kMergedEntryCost * entries;
    step.parted_cost = parted_cost(step);
    return step;
  }

  // Each layer multiplies the work by its new indices, and by 2 for being complex.
  double parted_cost(const Step& step) const {
    const Recipe& recipe = merged_.recipes[step.leaf];
    if (!recipe.site || recipe.link != Link::kNone) return INFINITY;
    if (parting_ == Parting::kLevelSites && step.elements_before != step.elements_after)
      return INFINITY;
    Indices present;
    for (std::size_t leg = 0; leg < recipe.legs.size(); ++leg) {
      if (!has(step.incoming, real_.inputs[step.leaf][leg])) continue;
      present.insert(present.end(), {recipe.legs[leg].index, recipe.legs[leg].image});
    }
    Indices fresh, summed;
    for (const IndexId index : axes_of(given_, recipe.site->ket)) {
      (has(present, index) ? summed : fresh).push_back(index);
    }
    const double terms = step.elements_before * count_elements(given_, fresh);
    if (!recipe.site->bra) return step_cost(2 * terms, step.elements_before, step.elements_after);

    const double between = terms / count_elements(given_, summed);
    Indices bra_fresh = axes_of(given_, *recipe.site->bra);
    std::erase_if(bra_fresh,
                  [&](IndexId index) { return has(present, index) || has(fresh, index); });
    return step_cost(2 * terms, step.elements_before, between) +
           step_cost(2 * between * count_elements(given_, bra_fresh), between, step.elements_after);
  }

  double change_of_basis_cost(IndexId bond, double elements) const {
    const double size = real_.sizes[bond];
    return elements * std::min(dense_change_cost(size), change_by_class_cost(size));
  }

  // The shortest path. least[end] is the cost of the steps before `end`, whose last edge is from
  // begins[end] if it is a stretch.
  void choose_among(const std::vector<Step>& steps) {
    std::vector<double> least(steps.size() + 1, INFINITY);
    std::vector<std::optional<std::size_t>> begins(steps.size() + 1);
    least[0] = 0;
    for (std::size_t begin = 0; begin < steps.size(); ++begin) {
      const auto offer = [&](std::size_t end, double cost, std::optional<std::size_t> from) {
        if (least[begin] + cost >= least[end]) return;
        least[end] = least[begin] + cost;
        begins[end] = from;
      };
      offer(begin + 1, steps[begin].merged_cost, std::nullopt);
      const std::vector<double> costs = stretch_costs(std::span(steps).subspan(begin));
      for (std::size_t last = 0; last < costs.size(); ++last) {
        offer(begin + last + 1, costs[last], begin);
      }
    }
    const std::size_t earlier = stretches_.size();
    for (std::size_t end = steps.size(); end > 0; end = begins[end].value_or(end - 1)) {
      if (begins[end]) add_stretch(std::span(steps).subspan(*begins[end], end - *begins[end]));
    }
    std::reverse(stretches_.begin() + earlier, stretches_.end());
  }

  // Of the stretches of 1, 2, ... of the first `steps`, as far as they can be parted.
  std::vector<double> stretch_costs(std::span<const Step> steps) const {
    auto idle = steps.front().bonds_before;
    std::map<IndexId, double> changes_back;  // Of the bonds that have come out so far.
    std::vector<double> costs;
    double cost = 0;
    for (const Step& step : steps.first(std::min(steps.size(), kLongestStretch))) {
      std::erase_if(idle, [&](const auto& bond) { return has(step.incoming, bond.first); });
      if (std::isinf(step.parted_cost)) break;
      cost += step.parted_cost;
      for (const IndexId index : real_.inputs[step.leaf]) {
        if (!is_bond_[index]) continue;
        if (!has(step.incoming, index)) {
          cost += changes_back[index] = change_of_basis_cost(index, step.elements_after);
        } else if (changes_back.contains(index)) {
          cost -= changes_back[index];
        } else {
          cost += change_of_basis_cost(index, step.elements_before);
        }
      }
      costs.push_back(idle.empty() ? 2 * cost : cost);
    }
    return costs;
  }

  void add_stretch(std::span<const Step> steps) {
    Stretch& stretch = stretches_.emplace_back();
    auto idle = steps.front().bonds_before;
    for (const Step& step : steps) {
      stretch.steps.push_back({step.leaf, step.incoming});
      std::erase_if(idle, [&](const auto& bond) { return has(step.incoming, bond.first); });
    }
    if (idle.empty()) return;
    // A bond of odd size must be padded, and the largest loses least by that. Parts fix the
    // newest bonds, so they can best spare the oldest.
    const auto padding = [&](const auto& bond) {
      return std::pair(real_.sizes[bond.first] % 2 / static_cast<double>(real_.sizes[bond.first]),
                       parting_ == Parting::kLevelSites ? absorbed_at_[bond.second] : 0);
    };
    std::tie(stretch.idle_bond, stretch.idle_bond_from) = std::ranges::min(idle, {}, padding);
  }

  const Network& given_;
  const RealForm& merged_;
  const Network& real_;
  const Parting parting_;
  std::vector<TensorId> absorbed_at_;  // By leaf: the product that it went into.
  std::vector<std::size_t> uses_;      // By index: its axes, and the output's.
  std::vector<bool> is_bond_;
  std::map<TensorId, Running> live_;
  std::vector<Stretch> stretches_;
};

}  // namespace

bool is_changed_by_class(std::uint64_t size) {
  return change_by_class_cost(size) < dense_change_cost(size);
}

std::vector<Stretch> choose_stretches(const Network& given, const RealForm& merged,
                                      const SsaPath& path, Parting parting) {
  return Chooser(given, merged, parting).follow(path);
}

}  // namespace harrow::norms
