#include "plan/sectors/passes.h"

#include <bitset>
#include <map>
#include <set>

#include "base/hang_detection/tick.h"
#include "plan/order/tunables.h"
#include "plan/sectors/tunables.h"
#include "tensor/sectors/slices.h"
#include "tensor/sectors/trellis.h"
#include "tensor/simd/simd.h"

namespace harrow::sectors {
namespace {

using Steps = std::vector<std::uint32_t>;

// Names a leg of the running tensor by the next step that has it.
struct Need {
  std::uint32_t step = 0, number = 0;

  bool operator==(const Need&) const = default;
};

// It goes by dense sizes alone.
class Scheduler {
 public:
  Scheduler(const Network& network, const Stem& stem, Sparing sparing, double tile_states)
      : last_(network.sizes.size()), sparing_(sparing) {
    double elements = 1, widest = 1;
    for (std::uint32_t step = 0; step < stem.steps.size(); ++step) {
      if (step <= 1 || stem.may_end[step - 1]) tasks_.emplace_back();
      Task& task = tasks_.back();
      add_to_last_task(network, step, stem.steps[step]);
      if (step > 0 && !stem.may_end[step]) continue;
      task.waiting = task.needs.size();
      if (task.waiting == 0) ready_.insert(tasks_.size() - 1);
      widest = std::max(widest, elements * task.tile.most / task.tile.first);
      elements *= task.tile.last / task.tile.first;
      most_elements_ = std::max(most_elements_, elements);
    }
    tile_states_ = std::min(tile_states, std::max(widest / kSpectatorStates, std::sqrt(widest)));
    take(0);
  }

  bool finished() const { return ready_.empty(); }
  std::size_t spared_legs() const { return held_.size(); }  // By the last pass.

  // It ends where it has done the most for the size of what it reads and writes.
  Steps next_pass() {
    ++pass_;
    Steps steps;
    std::size_t taken = 0;
    Tile tile;
    std::pair<double, std::size_t> best;
    for (std::optional step = first_step(); step; step = cheapest_step(tile)) {
      taken += tasks_[*step].steps.size();
      if (taken > kStepsPerPass) break;
      tile = with(tile, *step);
      take(*step);
      steps.push_back(*step);
      best = std::max(best, {tile.sum / (tile.first + 3 * tile.last), steps.size()});
    }
    for (; steps.size() > best.second; steps.pop_back()) put_back(steps.back());
    for (const std::uint32_t task : std::exchange(steps, {}))
      steps.insert(steps.end(), tasks_[task].steps.begin(), tasks_[task].steps.end());
    return steps;
  }

 private:
  // The states of the active legs: before the first step, after the last, at most, and in all.
  struct Tile {
    // With the other's steps after its own. They need `more` states of legs that it lacks.
    Tile then(const Tile& other, double more) const {
      const double beside = last * more / other.first;
      return {first * more, other.last * beside, std::max(most * more, other.most * beside),
              sum * more + other.sum * beside};
    }

    double first = 1, last = 1, most = 1, sum = 0;
  };

  // Steps between which no pass may end. To the rest of this class they are one step.
  struct Task {
    Steps steps;
    Tile tile;
    std::vector<std::pair<std::uint32_t, float>> needs;  // Who last had a leg, and its size.
    Steps feeds;
    std::uint32_t waiting = 0;
    std::uint32_t pass = 0;
    bool is_taken = false;
    bool is_held = false;  // It has a spared leg.
  };

  bool may_come_next(std::uint32_t step) const {
    const Task& task = tasks_[step];
    if (task.is_held) return false;
    const double growth = task.tile.last / task.tile.first;
    return step == *ready_.begin() || growth <= 1 ||
           (!held_.empty() && elements_ * growth <= most_elements_ * order::kNearlyOne);
  }

  std::uint32_t first_step() {
    for (const bool spares_others : {false, true}) {
      if (spares_others || held_.empty()) spare_legs();
      const auto found =
          std::ranges::find_if(ready_, [&](auto step) { return may_come_next(step); });
      if (found != ready_.end()) return *found;
    }
    release_held();
    return *ready_.begin();
  }

  void release_held() {
    for (const Need need : std::exchange(held_, {})) tasks_[need.step].is_held = false;
  }

  // A leg of the running tensor.
  struct Wire {
    double size = 1;
    Need need;
    std::bitset<kStepsInCone> blocked;  // Of the next steps, those that must wait for that one.
  };

  std::vector<Wire> wires() const {
    std::map<std::uint32_t, std::bitset<kStepsInCone>, std::greater<>> cones;
    for (auto step = *ready_.begin(); step < tasks_.size() && cones.size() < kStepsInCone; ++step) {
      if (const std::size_t bit = cones.size(); !tasks_[step].is_taken) cones[step].set(bit);
    }
    std::vector<Wire> wires;
    for (auto& [step, cone] : cones) {
      for (const std::uint32_t later : tasks_[step].feeds) {
        if (const auto found = cones.find(later); found != cones.end()) cone |= found->second;
      }
      for (std::uint32_t number = 0; const auto& [earlier, size] : tasks_[step].needs) {
        if (tasks_[earlier].is_taken) wires.push_back({size, {step, number}, cone});
        ++number;
      }
    }
    return wires;
  }

  // Greedily, from each first leg. A small tensor needs no cut, and so spares none.
  void spare_legs() {
    const std::vector<Need> before = held_;
    release_held();
    if (sparing_.states == 1) return;
    hang_detection::tick();
    std::vector<Wire> all = wires();
    const auto all_states = [&] {
      double states = 1;
      for (const Wire& wire : all) states *= wire.size;
      return states;
    };
    if (all_states() < sparing_.states * tile_states_) return;
    if (sparing_.never_twice)
      std::erase_if(all,
                    [&](const Wire& wire) { return std::ranges::count(before, wire.need) > 0; });
    if (all_states() < sparing_.states) return;
    for (std::size_t first = 0, fewest = SIZE_MAX; first < all.size(); ++first) {
      std::vector<Wire> left = all;
      Wire spared;
      std::vector<Need> held;
      for (auto next = left.begin() + static_cast<std::ptrdiff_t>(first);
           spared.size < sparing_.states;) {
        spared.size *= next->size;
        spared.blocked |= next->blocked;
        held.push_back(next->need);
        left.erase(next);
        next = std::ranges::min_element(
            left, {}, [&](const Wire& wire) { return (spared.blocked | wire.blocked).count(); });
      }
      if (spared.blocked.count() >= fewest) continue;
      fewest = spared.blocked.count();
      held_ = std::move(held);
    }
    for (const Need need : held_) tasks_[need.step].is_held = true;
  }

  void add_to_last_task(const Network& network, std::uint32_t number, const SectorStep& step) {
    const std::uint32_t own = tasks_.size() - 1;
    Task& task = tasks_.back();
    double read = 1, written = 1, more = 1;
    for (const OperandLeg& leg : step.operand) {
      const auto size = static_cast<double>(network.sizes[leg.index]);
      if (leg.after != OperandLeg::kSummed) written *= size;
      const auto earlier = std::exchange(last_[leg.index], own);
      if (earlier) read *= size;
      if (!earlier || earlier == own) continue;
      task.needs.emplace_back(*earlier, size);
      tasks_[*earlier].feeds.push_back(own);
      more *= size;
    }
    task.steps.push_back(number);
    task.tile =
        task.tile.then({read, written, std::max(read, written), (read + written) / 2}, more);
  }

  Tile with(const Tile& tile, std::uint32_t step) const {
    const Task& task = tasks_[step];
    double more = 1;
    for (const auto& [earlier, size] : task.needs) more *= tasks_[earlier].pass == pass_ ? 1 : size;
    return tile.then(task.tile, more);
  }

  std::optional<std::uint32_t> cheapest_step(const Tile& tile) const {
    std::optional<std::uint32_t> best;
    double least = tile_states_ + 1;
    for (std::size_t seen = 0; const std::uint32_t step : ready_) {
      if (seen++ == kStepsInView) break;
      if (!may_come_next(step)) continue;
      if (const Tile next = with(tile, step); next.most < least && next.sum <= kPhaseStates) {
        least = next.most;
        best = step;
      }
    }
    return best;
  }

  void take(std::uint32_t step) {
    ready_.erase(step);
    elements_ *= tasks_[step].tile.last / tasks_[step].tile.first;
    tasks_[step].pass = pass_;
    tasks_[step].is_taken = true;
    for (const std::uint32_t later : tasks_[step].feeds) {
      if (--tasks_[later].waiting == 0) ready_.insert(later);
    }
  }

  void put_back(std::uint32_t step) {
    tasks_[step].is_taken = false;
    elements_ *= tasks_[step].tile.first / tasks_[step].tile.last;
    ready_.insert(step);
    for (const std::uint32_t later : tasks_[step].feeds) {
      if (tasks_[later].waiting++ == 0) ready_.erase(later);
    }
  }

  std::vector<Task> tasks_;
  std::vector<std::optional<std::uint32_t>> last_;  // By index: the latest task that has it.
  Sparing sparing_;
  std::vector<Need> held_;
  double elements_ = 1, most_elements_ = 1;  // Of the tensor now, and in the stem's own order.
  std::set<std::uint32_t> ready_;
  std::uint32_t pass_ = 0;
  double tile_states_ = 0;
};

bool is_on(const SectorStep& step, SectorLeg leg) {
  return std::ranges::count(step.operand, leg.index, &OperandLeg::index) > 0;
}

// The allowed entries of an operand, by the charge that their states have on the running tensor.
std::optional<Sectors> entries_of(const ChargeTable& charges, const SectorLegs& running,
                                  const SectorStep& step) {
  const ChargeGroup& group = charges.group;
  SectorLegs summed, made;
  std::vector<std::pair<Charge, Charge>> kept{{0, step.total}};  // And what is left of the total.
  for (const OperandLeg& leg : step.operand) {
    const auto own = std::ranges::find(running, leg.index, &SectorLeg::index);
    if (own == running.end()) {
      made.push_back({leg.index, leg.basis});
    } else if (leg.after == OperandLeg::kSummed) {
      summed.push_back(*own);
    } else {
      const Basis &before = charges.bases[own->basis], &in_operand = charges.bases[leg.basis];
      for (const auto& [charge, left] : std::exchange(kept, {})) {
        for (std::size_t value = 0; value < before.size(); ++value) {
          kept.emplace_back(group.add(charge, before[value]),
                            group.subtract(left, in_operand[value]));
        }
      }
    }
  }
  const Sectors columns = sectors_of(charges, made);
  std::vector<Sector> entries;
  for (const Sector& terms : sectors_of(charges, summed)) {
    for (const auto& [charge, left] : kept) {
      const std::uint64_t own = count_states(columns, group.add(left, terms.charge));
      if (own > 0 && std::max(own, terms.states) > kMostTileExtent) return std::nullopt;
      entries.push_back({group.add(charge, terms.charge), terms.states * own});
    }
  }
  return combined(group, entries, Sectors(1));
}

// Of a run with one pass, in one slice. None unless a tile can hold it.
std::optional<PlannedPass> count(const ChargeTable& charges, ElementType element,
                                 const SectorRunShape& run) {
  const ChargeGroup& group = charges.group;
  const std::vector<SectorStep>& steps = run.passes.front().steps;
  SectorTensor tensor = run.input, active{.total = tensor.total};
  for (const SectorStep& step : steps) {
    const auto touched = [&](SectorLeg leg) { return is_on(step, leg); };
    std::ranges::copy_if(tensor.legs, std::back_inserter(active.legs), touched);
    std::erase_if(tensor.legs, touched);
  }
  PlannedPass pass;
  const Sectors spectators = sectors_of(charges, tensor.legs);
  const auto with_spectators = [&](std::span<const Sector> own) {
    double states = 0;
    for (const Sector& one : own)
      states +=
          1.0 * one.states * count_states(spectators, group.subtract(active.total, one.charge));
    return states;
  };
  const auto count_elements = [&](const Sectors& rows) {
    pass.elements = with_spectators(rows);
    double mean = 0;
    for (const Sector& one : rows) {
      const double share = with_spectators(std::span(&one, 1)) / pass.elements;
      if (!(share > 0)) continue;
      pass.most_rows = std::max<double>(pass.most_rows, one.states);
      mean += share * one.states;
    }
    pass.mean_rows = std::max(pass.mean_rows, mean);
  };
  count_elements(sectors_of(charges, active.legs));
  pass.work = kCostOfPassRow * pass.elements / 2;
  for (const SectorStep& step : steps) {
    hang_detection::tick();
    SectorLegs rest = active.legs;
    std::erase_if(rest, [&](SectorLeg leg) { return is_on(step, leg); });
    const Sectors of_rest = sectors_of(charges, rest);
    const std::optional<Sectors> entries = entries_of(charges, active.legs, step);
    if (!entries) return std::nullopt;
    const double multiply_adds = with_spectators(combined(group, *entries, of_rest));
    const double states = dense_volume(charges, active.legs), read = pass.elements;
    active = after_step(group, std::move(active), step);
    if (std::max<double>(states, dense_volume(charges, active.legs)) > kMostTileStates)
      return std::nullopt;
    pass.tape_rows += read / lanes_of(element);
    count_elements(
        combined(group, sectors_of(charges, std::span(active.legs).subspan(rest.size())), of_rest));
    pass.work += kCostOfStepRow * (read + pass.elements);
    pass.multiply_adds += multiply_adds;
    if (multiply_adds > kPlainTerms * pass.elements) pass.work += kCostOfLongSum * pass.elements;
    pass.states += states;
    double operand = 1;
    for (const OperandLeg& leg : step.operand) operand *= charges.bases[leg.basis].size();
    pass.operand_elements += operand;
  }
  for (const SectorLeg leg : active.legs) pass.made.push_back({leg});
  pass.work += kCostOfPassRow * pass.elements / 2 +
               kCostOfRowTerm * (is_real(element) ? 1 : 2) * pass.multiply_adds;
  pass.work /= lanes_of(element);
  return pass;
}

// Takes the run's input through the pass. Returns whether a tile can hold it in every slice.
bool count_slices(const Stem& stem, ElementType element, SectorRunShape& run, PlannedPass& pass) {
  run.passes.assign(1, {});
  for (const std::uint32_t step : pass.steps) run.passes[0].steps.push_back(stem.steps[step]);
  bool fits = true;
  for_each_variant(stem.charges, run, [&](const SectorRunShape& variant, double share) {
    std::optional<PlannedPass> own = fits ? count(stem.charges, element, variant) : std::nullopt;
    fits = own.has_value();
    if (!fits) return;
    pass.made = std::move(own->made);
    pass.states = own->states;
    pass.most_rows = std::max(pass.most_rows, own->most_rows);
    pass.mean_rows = std::max(pass.mean_rows, own->mean_rows);
    pass.operand_elements = own->operand_elements;
    pass.elements = std::max(pass.elements, own->elements);
    pass.tape_rows = std::max(pass.tape_rows, own->tape_rows);
    pass.multiply_adds += share * own->multiply_adds;
    pass.work += share * own->work;
  });
  run.sliced = sliced_after(run);
  for (const SectorStep& step : run.passes[0].steps)
    run.input = after_step(stem.charges.group, std::move(run.input), step);
  pass.total = run.input.total;
  return fits;
}

}  // namespace

std::optional<std::vector<PlannedPass>> plan_passes(const Network& network, const Stem& stem,
                                                    Sparing sparing, double tile_states) {
  std::vector<PlannedPass> passes{{.steps = {0}}};
  for (Scheduler scheduler(network, stem, sparing, tile_states); !scheduler.finished();)
    passes.push_back({.steps = scheduler.next_pass(), .spared_legs = scheduler.spared_legs()});
  return count_passes(network, stem, std::move(passes));
}

std::optional<std::vector<PlannedPass>> count_passes(const Network& network, const Stem& stem,
                                                     std::vector<PlannedPass> passes) {
  SectorRunShape run;
  for (PlannedPass& pass : passes) {
    if (!count_slices(stem, network.element, run, pass) || pass.elements == 0) return std::nullopt;
  }
  std::vector<std::uint32_t> next_pass(network.sizes.size(), passes.size());
  for (std::uint32_t number = passes.size(); number-- > 0;) {
    PlannedPass& pass = passes[number];
    for (LiveLeg& live : pass.made) live.next_pass = next_pass[live.leg.index];
    std::ranges::sort(pass.made, {}, [&images = stem.charges.images](LiveLeg one) {
      const IndexId index = one.leg.index;
      return std::tuple(one.next_pass, images.empty() ? 0 : std::min(index, images[index]), index);
    });
    for (const std::uint32_t step : pass.steps) {
      for (const OperandLeg& leg : stem.steps[step].operand) next_pass[leg.index] = number;
    }
  }
  return passes;
}

}  // namespace harrow::sectors
