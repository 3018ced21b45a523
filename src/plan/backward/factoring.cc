#include "plan/backward/factoring.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>

#include "network/tunables.h"
#include "plan/geometry.h"

namespace harrow::backward {
namespace {

// A site with its side of the outer product.
struct Factor {
  Load site;
  Modes link;  // Between those two.
  Modes modes;
  Modes summed;  // When it is absorbed.
};

struct Factors {
  std::uint32_t outer_product = 0;
  std::vector<Factor> in_turn;
};

Modes joined(const Modes& first, const Modes& second) {
  return followed_by(first, without(second, first));
}

class Factorer {
 public:
  Factorer(Program forward, const std::vector<std::uint32_t>& outer_products)
      : outer_products_(outer_products),
        result_{std::move(forward)},
        values_(result_.program.values),
        makers_(values_.size()) {}

  // An operand's factors follow its own operations, and so never part the two sides of a valley.
  Factored run() {
    std::vector<Operation>& operations = result_.program.operations;
    for (std::uint32_t number = 0; number < operations.size(); ++number) {
      makers_[result_of(operations[number])] = number;
      if (auto* phase = std::get_if<Phase>(&operations[number].action)) {
        factor_steps(*phase);
        operations[number].steps = phase->steps.size();
      }
    }
    std::vector<Operation> all;
    all.reserve(operations.size() + added_.size());
    auto next = added_.begin();
    for (std::uint32_t number = 0; number < operations.size(); ++number) {
      all.push_back(std::move(operations[number]));
      result_.makes_factor.push_back(false);
      for (; next != added_.end() && next->first == number; ++next) {
        all.push_back(std::move(next->second));
        result_.makes_factor.push_back(true);
      }
    }
    operations = std::move(all);
    return std::move(result_);
  }

 private:
  void factor_steps(Phase& phase) {
    const Value& input = values_[phase.input];
    Modes running = without(followed_by(input.block_modes, input.modes), phase.summed_first);
    for (const Absorb& step : std::exchange(phase.steps, {})) {
      if (const std::optional<Factors> factors = find_factors(running, step)) {
        const std::uint32_t after = makers_[step.operand];
        for (const Factor& factor : factors->in_turn) {
          const bool is_first = &factor == &factors->in_turn.front();
          const ValueId id =
              add_factor(factor, {.leaf = factors->outer_product, .scaled = is_first}, after);
          if (is_first) result_.merged[id] = {step.operand, factors->in_turn.size()};
          phase.steps.push_back({id, factor.summed, &factor != &factors->in_turn.back()});
        }
      } else {
        phase.steps.push_back(step);
      }
      running = without(joined(running, values_[step.operand].modes), step.summed);
    }
  }

  std::optional<Factors> find_factors(const Modes& running, const Absorb& step) const {
    std::vector<Load> loads = few_leaves_of(step.operand);
    const auto middle = std::ranges::find_if(loads, [&](const Load& load) {
      return std::ranges::binary_search(outer_products_, load.leaf);
    });
    if (middle == loads.end()) return std::nullopt;
    Factors factors{middle->leaf};
    const Modes links = values_[middle->result].modes;
    loads.erase(middle);

    const Modes& merged = values_[step.operand].modes;
    Modes unlinked = links;
    for (const Load& load : loads) {
      const Modes& modes = values_[load.result].modes;
      const Modes link = shared_with(modes, links);
      if (!is_whole_index(link) || !without(link, unlinked).empty()) return std::nullopt;
      unlinked = without(unlinked, link);
      factors.in_turn.push_back({load, link, without(modes, links)});
    }
    if (!shared_with(links, merged).empty() || !unlinked.empty()) return std::nullopt;

    const Modes all = joined(running, merged), after = without(all, step.summed);
    const auto site_of = [](const Factor& factor) { return factor.site.result; };
    std::ranges::sort(factors.in_turn, {}, site_of);
    double least = volume(all);  // Multiply-adds.
    std::optional<Factors> best;
    do {
      if (const double work = absorb_in_turn(factors.in_turn, running, after); work < least) {
        least = work;
        best = factors;
      }
    } while (std::ranges::next_permutation(factors.in_turn, {}, site_of).found);
    return best;
  }

  // Sets what each sums, and returns the multiply-adds. They are infinite if this order is
  // impossible, or makes the running tensor wider than it is before and after.
  static double absorb_in_turn(std::span<Factor> factors, Modes running, const Modes& after) {
    const double widest = std::max(volume(running), volume(after));
    double work = 0;
    for (std::size_t i = 0; i < factors.size(); ++i) {
      Factor& factor = factors[i];
      factor.summed = without(factor.modes, after);
      for (const Factor& later : factors.subspan(i + 1)) {
        factor.summed = without(factor.summed, later.modes);
      }
      if (!without(factor.summed, running).empty()) return INFINITY;
      running = joined(running, factor.modes);
      work += volume(running);
      running = without(running, factor.summed);
      if (volume(running) > widest) return INFINITY;
    }
    return work;
  }

  // Empty unless the value is made of replicated leaves, as many as an outer product and its sites.
  std::vector<Load> few_leaves_of(ValueId value) const {
    std::vector<Load> loads;
    for (std::vector<ValueId> wanted{value}; !wanted.empty();) {
      const ValueId id = wanted.back();
      wanted.pop_back();
      if (id >= makers_.size() || values_[id].blocked()) return {};
      const Operation& maker = result_.program.operations[makers_[id]];
      if (const auto* load = std::get_if<Load>(&maker.action)) loads.push_back(*load);
      std::ranges::copy(inputs_of(maker), std::back_inserter(wanted));
      if (loads.size() + wanted.size() > 1 + kMostOuterProductAxes) return {};
    }
    return loads.size() >= 3 ? loads : std::vector<Load>{};
  }

  // Whether the modes are of one index, no part of which is sliced. A load cannot sum sliced modes,
  // and the loader would cache a sliced leaf's row sums in place of the leaf.
  bool is_whole_index(const Modes& modes) const {
    const Program& program = result_.program;
    if (modes.empty()) return false;
    const auto of_index = [&](Mode mode) {
      return program.origins[mode.id].index == program.origins[modes.front().id].index;
    };
    return std::ranges::all_of(modes, of_index) && std::ranges::none_of(program.sliced, of_index);
  }

  ValueId add_factor(const Factor& factor, Load half, std::uint32_t after) {
    const auto add_value = [&](Modes modes) -> ValueId {
      values_.push_back({.modes = std::move(modes)});
      return values_.size() - 1;
    };
    const ValueId site = add_value(values_[factor.site.result].modes);
    const ValueId sums = half.result = add_value(factor.link);
    const ValueId result = add_value(factor.modes);
    added_.emplace(after, Operation{Load{factor.site.leaf, site}});
    added_.emplace(after, Operation{half});
    added_.emplace(
        after,
        Operation{Phase{.input = site, .steps = {{sums, factor.link}}, .result = result}, 1});
    return result;
  }

  const std::vector<std::uint32_t>& outer_products_;
  Factored result_;
  std::vector<Value>& values_;
  std::vector<std::uint32_t> makers_;              // By given value: its operation.
  std::multimap<std::uint32_t, Operation> added_;  // By the operation that they follow.
};

}  // namespace

Factored factor_operands(Program forward, const std::vector<std::uint32_t>& outer_products) {
  if (!outer_products.empty()) return Factorer(std::move(forward), outer_products).run();
  std::vector<bool> none(forward.operations.size());
  return {std::move(forward), {}, std::move(none)};
}

}  // namespace harrow::backward
