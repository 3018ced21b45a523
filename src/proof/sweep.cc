#include "proof/sweep.h"

#include <algorithm>
#include <map>

#include "plan/multiply_geometry.h"

namespace harrow::proof {
namespace {

// A leaf is within three roundoffs of the exact site, and a Load counts as two more.
constexpr double kRoundingsOfLeaf = 5;
// The result joins its range's sum and then the job's, and each of those rounds at random.
constexpr double kRoundingsOfResult = 4;

struct Subtree {
  Sweep stages;
  std::size_t sites = 0;
  Modes modes;
  Modes unsummed;  // Both their ends have been taken in. The last stage goes on until none is left.
};

// Follows a program's values. The counts are those of execute/accuracy/bound.cc.
class Follower {
 public:
  explicit Follower(const Program& program) : program_(program) {}

  // Each returns whether the operation keeps the premise.
  bool operator()(const Load& load) {
    live_[load.result] = {{{{load.leaf}, kRoundingsOfLeaf}}, 1, modes_of(load.result)};
    return true;
  }

  bool operator()(const Phase& phase) {
    std::optional<Subtree> running = take(phase.input);
    if (!running || !sum(*running, phase.summed_first)) return false;
    if (!phase.summed_first.empty()) running->stages.back().roundings += terms(phase.summed_first);
    for (const Absorb& step : phase.steps) {
      if (!join(*running, take(step.operand), terms(step.summed) + 1) ||
          !sum(*running, step.summed))
        return false;
    }
    live_[phase.result] = std::move(*running);
    return true;
  }

  bool operator()(const Multiply& multiply) {
    const MultiplyGeometry geometry(program_, multiply);
    const auto roundings = static_cast<double>((geometry.product().inner + 1) * geometry.terms());
    std::optional<Subtree> running = take(multiply.left);
    if (!running || !join(*running, take(multiply.right), roundings) ||
        !sum(*running, without(running->modes, modes_of(multiply.result)))) {
      return false;
    }
    live_[multiply.result] = std::move(*running);
    return true;
  }

  bool operator()(const auto& /*for_environments*/) { return false; }

  std::optional<Subtree> take(ValueId value) {
    auto found = live_.extract(value);
    return found ? std::optional(std::move(found.mapped())) : std::nullopt;
  }

 private:
  static double terms(const Modes& summed) { return static_cast<double>(volume(summed)); }

  Modes modes_of(ValueId id) const {
    return followed_by(program_.values[id].block_modes, program_.values[id].modes);
  }

  static bool join(Subtree& running, std::optional<Subtree> operand, double roundings) {
    if (!operand) return false;
    if (operand->sites > running.sites) std::swap(running, *operand);
    if (running.unsummed.empty()) running.stages.emplace_back();
    Stage& stage = running.stages.back();
    stage.roundings += roundings;
    for (const Stage& own : operand->stages) {
      stage.sites.insert(stage.sites.end(), own.sites.begin(), own.sites.end());
      stage.roundings += own.roundings;
    }
    running.sites += operand->sites;
    running.unsummed = followed_by(followed_by(running.unsummed, operand->unsummed),
                                   shared_with(operand->modes, running.modes));
    running.modes = followed_by(running.modes, without(operand->modes, running.modes));
    return true;
  }

  static bool sum(Subtree& running, const Modes& summed) {
    if (!without(summed, running.unsummed).empty()) return false;
    running.unsummed = without(running.unsummed, summed);
    running.modes = without(running.modes, summed);
    return true;
  }

  const Program& program_;
  std::map<ValueId, Subtree> live_;
};

// Puts first, each time, the site that has the most bonds to those before it.
void order_stages(const Network& network, Sweep& sweep) {
  std::vector<bool> is_reached(network.sizes.size());
  const auto reached_legs = [&](norms::TensorId site) {
    return std::ranges::count_if(network.inputs[site],
                                 [&](IndexId leg) { return is_reached[leg]; });
  };
  for (Stage& stage : sweep) {
    for (auto next = stage.sites.begin(); next != stage.sites.end(); ++next) {
      std::iter_swap(next, std::ranges::max_element(next, stage.sites.end(), {}, reached_legs));
      for (const IndexId leg : network.inputs[*next]) is_reached[leg] = true;
    }
  }
}

}  // namespace

std::optional<Sweep> sweep_of(const Network& network, const Program& program) {
  if (program.element != ElementType::kFloat64 || !program.sliced.empty() ||
      !program.sector_phases.empty() || !program.environments.empty()) {
    return std::nullopt;
  }
  Follower follower(program);
  for (const Operation& operation : program.operations) {
    if (!std::visit(follower, operation.action)) return std::nullopt;
  }
  std::optional<Subtree> whole = follower.take(program.result);
  if (!whole || whole->sites != network.inputs.size() || !whole->modes.empty()) return std::nullopt;
  whole->stages.back().roundings += kRoundingsOfResult;
  order_stages(network, whole->stages);
  return std::move(whole->stages);
}

}  // namespace harrow::proof
