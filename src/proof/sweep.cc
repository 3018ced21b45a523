#include "proof/sweep.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.h"
#include "plan/multiply_geometry.h"

namespace harrow::proof {
namespace {

// A leaf is within five roundoffs of the exact one. The sixth is for a compensated sum's terms of
// second order.
constexpr double kRoundingsOfLeaf = 6;
// The result joins its range's sum and then the job's, and each of those rounds at random.
constexpr double kRoundingsOfResult = 4;

struct Subtree {
  std::vector<TensorId> leaves;
  double roundings = 0;  // Of all its leaves and steps.
  Modes modes;
  Modes unsummed;  // Both their ends have been taken in.
};

// A subtree's leaves follow each other in every larger one.
struct Node {
  ValueId value = 0;
  TensorId first_leaf = 0;
  std::size_t leaves = 0;
  double roundings = 0;
  double unsummed = 1;
};

// Follows a program's values. The counts are those of execute/accuracy/bound.cc.
class Follower {
 public:
  explicit Follower(const Program& program) : program_(program) {}

  // Each returns whether the operation keeps the premise.
  bool operator()(const Load& load) {
    live_[load.result] = {{load.leaf}, kRoundingsOfLeaf, modes_of(load.result)};
    return true;
  }

  bool operator()(const Phase& phase) {
    std::optional<Subtree> running = take(phase.input);
    if (!running || !sum(*running, phase.summed_first)) return false;
    if (!phase.summed_first.empty()) running->roundings += terms(phase.summed_first);
    note(phase.result, *running);
    for (const Absorb& step : phase.steps) {
      if (!join(*running, take(step.operand), terms(step.summed) + 1) ||
          !sum(*running, step.summed))
        return false;
      note(phase.result, *running);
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
    note(multiply.result, *running);
    live_[multiply.result] = std::move(*running);
    return true;
  }

  bool operator()(const auto& /*for_environments_or_parts*/) { return false; }

  std::optional<Subtree> take(ValueId value) {
    auto found = live_.extract(value);
    return found ? std::optional(std::move(found.mapped())) : std::nullopt;
  }

  const std::vector<Node>& nodes() const { return nodes_; }

 private:
  static double terms(const Modes& summed) { return static_cast<double>(volume(summed)); }

  Modes modes_of(ValueId id) const {
    return followed_by(program_.values[id].block_modes, program_.values[id].modes);
  }

  void note(ValueId value, const Subtree& tensor) {
    nodes_.push_back({value, tensor.leaves.front(), tensor.leaves.size(), tensor.roundings,
                      terms(tensor.unsummed)});
  }

  static bool join(Subtree& running, std::optional<Subtree> operand, double roundings) {
    if (!operand) return false;
    if (operand->leaves.size() > running.leaves.size()) std::swap(running, *operand);
    running.leaves.insert(running.leaves.end(), operand->leaves.begin(), operand->leaves.end());
    running.roundings += operand->roundings + roundings;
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
  std::vector<Node> nodes_;
};

// By a number of places: whether their leaves are both layers of some sites, and nothing else.
std::vector<bool> whole_prefixes(const TrueNorm& norm, const std::vector<TensorId>& leaves) {
  std::vector<bool> is_whole(leaves.size() + 1), is_begun(norm.sites);
  std::size_t begun = 0;
  for (std::size_t place = 0; place < leaves.size(); ++place) {
    const TensorId site = leaves[place] / norm.leaves_per_site();
    if (norm.is_cap(site)) break;
    begun += is_begun[site] ? 0 : 1;
    is_begun[site] = true;
    is_whole[place + 1] = begun * norm.leaves_per_site() == place + 1;
  }
  return is_whole;
}

// Puts first, each time, the site that leaves the fewest legs open.
void list_sites(const TrueNorm& norm, Sweep& sweep) {
  const Network& graph = norm.graph;
  std::vector<bool> is_reached(graph.sizes.size());
  const auto gain = [&](TensorId site) {
    const Indices& legs = graph.inputs[site];
    const auto closed = std::ranges::count_if(legs, [&](IndexId leg) { return is_reached[leg]; });
    return std::tuple(closed > 0, 2 * closed - ssize(legs));
  };
  for (Stage& stage : sweep.stages) {
    for (std::size_t place = stage.begin; place < stage.end; ++place) {
      if (sweep.leaves[place] % norm.leaves_per_site() == 0)
        stage.sites.push_back(sweep.leaves[place] / norm.leaves_per_site());
    }
    for (auto next = stage.sites.begin(); next != stage.sites.end(); ++next) {
      std::iter_swap(next, std::ranges::max_element(next, stage.sites.end(), {}, gain));
      for (const IndexId leg : graph.inputs[*next]) is_reached[leg] = true;
    }
  }
}

// By stage: whether its sites, taken one by one, pass a wider cut than any stage ends with.
std::vector<bool> wide_stages(const TrueNorm& norm, const Sweep& sweep) {
  std::vector<bool> is_reached(norm.graph.sizes.size());
  std::vector<double> peaks;
  double cut = 0, widest = 0;  // In bits.
  for (const Stage& stage : sweep.stages) {
    double& peak = peaks.emplace_back();
    for (const TensorId site : stage.sites) {
      for (const IndexId leg : norm.graph.inputs[site]) {
        cut += (is_reached[leg] ? -1 : 1) * std::log2(norm.graph.sizes[leg]);
        is_reached[leg] = true;
      }
      peak = std::max(peak, cut);
    }
    widest = std::max(widest, cut);
  }
  std::vector<bool> is_wide;
  for (const double peak : peaks) is_wide.push_back(peak > widest + 0.5);
  return is_wide;
}

// Makes a path from a sweep's stages, which it must be given in their order.
class PathMaker {
 public:
  explicit PathMaker(const Sweep& sweep) : sweep_(sweep) {}

  // With the program's steps.
  void keep(const Stage& stage) {
    for (std::size_t place = stage.begin; place < stage.end; ++place)
      pieces_[place] = {sweep_.leaves[place], place + 1};
    for (const Intermediate& tensor : sweep_.intermediates) {
      if (tensor.end <= stage.begin || tensor.end > stage.end) continue;
      while (pieces_.at(tensor.begin).end < tensor.end) join_next(pieces_.at(tensor.begin));
    }
  }

  void flatten(const TrueNorm& norm, const Stage& stage) {
    std::size_t place = stage.begin;
    const auto take_in = [&](TensorId leaf) {
      pieces_[place] = {leaf, place + 1};
      if (place++ > 0) join_next(pieces_.at(0));
    };
    for (const TensorId site : stage.sites) {
      if (norm.is_cap(site)) continue;
      for (std::size_t layer = 0; layer < norm.leaves_per_site(); ++layer)
        take_in(site * norm.leaves_per_site() + layer);
    }
    while (place < stage.end) take_in(place);  // The changes of basis have the last numbers.
  }

  SsaPath path() && { return std::move(path_); }

 private:
  struct Piece {
    TensorId tensor = 0;
    std::size_t end = 0;
  };

  void join_next(Piece& piece) {
    const Piece next = pieces_.at(piece.end);
    path_.emplace_back(piece.tensor, next.tensor);
    piece = {static_cast<TensorId>(sweep_.leaves.size() + path_.size() - 1), next.end};
  }

  const Sweep& sweep_;
  std::map<std::size_t, Piece> pieces_;  // By their first place.
  SsaPath path_;
};

}  // namespace

std::optional<Sweep> sweep_of(const TrueNorm& norm, const Program& program) {
  if (program.element != ElementType::kFloat64 || !program.sliced.empty() ||
      !program.sector_phases.empty() || !program.environments.empty()) {
    return std::nullopt;
  }
  Follower follower(program);
  for (const Operation& operation : program.operations) {
    if (!std::visit(follower, operation.action)) return std::nullopt;
  }
  std::optional<Subtree> whole = follower.take(program.result);
  const std::size_t leaves = norm.network.inputs.size();
  if (!whole || whole->leaves.size() != leaves || !whole->unsummed.empty()) return std::nullopt;
  std::vector<std::size_t> places(leaves, leaves);
  for (std::size_t place = 0; place < leaves; ++place) places[whole->leaves[place]] = place;
  if (std::ranges::count(places, leaves) > 0) return std::nullopt;

  Sweep sweep{.leaves = std::move(whole->leaves)};
  const std::vector<bool> is_whole = whole_prefixes(norm, sweep.leaves);
  std::size_t done = 0;
  double charged = 0;
  const auto end_stage = [&](std::size_t end, double roundings) {
    sweep.stages.push_back({.begin = std::exchange(done, end),
                            .end = end,
                            .roundings = roundings - std::exchange(charged, roundings)});
  };
  for (const Node& node : follower.nodes()) {
    const std::size_t begin = places[node.first_leaf], end = begin + node.leaves;
    if (end > leaves) return std::nullopt;
    sweep.intermediates.push_back({node.value, begin, end, node.unsummed});
    if (begin == 0 && end > done && end < leaves && is_whole[end] && node.unsummed == 1)
      end_stage(end, node.roundings);
  }
  end_stage(leaves, whole->roundings + kRoundingsOfResult);
  list_sites(norm, sweep);
  return sweep;
}

std::vector<double> roundings_by_place(const Sweep& sweep) {
  std::vector<double> roundings(sweep.leaves.size());
  for (const Stage& stage : sweep.stages) roundings[stage.end - 1] = stage.roundings;
  return roundings;
}

Sweep going_on_from(Sweep sweep, const std::vector<TensorId>& earlier_leaves,
                    const std::vector<double>& earlier_roundings) {
  std::vector<std::size_t> earlier_places(sweep.leaves.size());
  for (std::size_t place = 0; place < earlier_places.size(); ++place)
    earlier_places[earlier_leaves.at(place)] = place;
  Stage joint;
  double earlier = 0;
  std::size_t last = 0;  // Of the earlier places of the leaves so far.
  for (const Stage& stage : std::exchange(sweep.stages, {})) {
    for (; joint.end < stage.end; ++joint.end) {
      last = std::max(last, earlier_places[sweep.leaves[joint.end]]);
      earlier += earlier_roundings.at(joint.end);
    }
    joint.sites.insert(joint.sites.end(), stage.sites.begin(), stage.sites.end());
    joint.roundings += stage.roundings;
    if (last + 1 != stage.end || earlier_roundings[last] == 0) continue;
    // No checkpoint that is handed over lies within one step.
    joint.roundings = joint.end == joint.begin + 1 ? std::max(joint.roundings, earlier)
                                                   : joint.roundings + earlier;
    sweep.stages.push_back(std::exchange(joint, {.begin = stage.end, .end = stage.end}));
    earlier = 0;
  }
  HARROW_CHECK(joint.begin == sweep.leaves.size());
  return sweep;
}

SsaPath flattened(const TrueNorm& norm, const Sweep& sweep, Flattening flattening) {
  const std::vector<bool> is_wide = wide_stages(norm, sweep);
  PathMaker maker(sweep);
  for (std::size_t k = 0; k < sweep.stages.size(); ++k) {
    if (flattening == Flattening::kNarrowStages && is_wide[k]) {
      maker.keep(sweep.stages[k]);
    } else {
      maker.flatten(norm, sweep.stages[k]);
    }
  }
  return std::move(maker).path();
}

}  // namespace harrow::proof
