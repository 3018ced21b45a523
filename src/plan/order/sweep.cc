#include "plan/order/sweep.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <fmt/format.h> //DBG

#include "plan/order/arrangement.h"
#include "plan/order/drawing.h"
#include "plan/order/min_cut.h"
#include "plan/order/tunables.h"
#include "plan/order/twins.h"

namespace harrow::order {
namespace {

// Fewer tensors than this have no order that annealing would not find at once.
constexpr std::size_t kShortestSwept = 5;
// A row that only seems cheaper by so little may run the wrong way for its neighbours.
constexpr double kNearlyOne = 1 + 1e-9;

double env(const char* name, double value) { const char* text = getenv(name); return text ? atof(text) : value; } //DBG
void dump(const Graph& g, const Tensors& order) { if (!getenv("DUMP")) return; auto w = step_costs(g, order, 1e9); size_t k = order.size() / 50 + 1; for (size_t i = 0; i < w.size(); i += k) fmt::print(stderr, "{:2.0f} ", std::log2(*std::max_element(w.begin() + i, w.begin() + std::min(w.size(), i + k)))); fmt::print(stderr, " total {:.2f}\n", std::log2(std::reduce(w.begin(), w.end()))); } //DBG

// Each component breadth first, towards a far end. An output goes amid its open indices.
Tensors first_order(const Graph& graph, const Graph& closed, const Shortcuts& shortcuts,
                    Random& random) {
  std::vector<double> places(closed.size());
  double place = 0;
  for (Tensors& component : components(graph)) {
    component = breadth_first(graph, {component[random.below(component.size())]}, shortcuts);
    for (TensorId tensor : breadth_first(graph, {component.back()}, shortcuts)) {
      places[tensor] = --place;
    }
  }
  for (TensorId output = graph.size(); output < closed.size(); ++output) {
    std::vector<double> open;
    for (Leg leg : closed.legs(output)) open.push_back(places[graph.holders(leg.index)[0]]);
    std::ranges::sort(open);
    places[output] = open[open.size() / 2] + 0.5;
  }
  Tensors order(closed.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](TensorId tensor) { return places[tensor]; });
  return order;
}

Tensors reversed(Tensors order) {
  std::ranges::reverse(order);
  return order;
}

// Steps from the start of `widths` to one of its valleys: the nearest in half of all cases, the
// next that is at least as narrow in a quarter, and so on.
std::size_t steps_to_a_valley(std::span<const double> widths, Random& random) {
  std::size_t valley = 0;
  for (std::size_t step = 1; step < widths.size(); ++step) {
    const bool as_narrow = widths[step] < widths[valley] + kWidthTolerance;
    const bool narrower = widths[step] < widths[valley] - kWidthTolerance;
    const std::size_t distance = step - valley;
    if (distance == kValleySteps && valley > 0 && random.below(2) == 0) return valley;
    if (narrower || (as_narrow && distance >= kValleySteps)) valley = step;
  }
  return widths.size();
}

}  // namespace

Sweep::Stretch Sweep::Stretch::part(double from, double to) const {
  return {begin + static_cast<std::size_t>(from * size()),
          begin + static_cast<std::size_t>(to * size())};
}

Sweep::Sweep(const Graph& graph, double fitting, Random& random, Effort& effort)
    : merged_(merge_twins(graph)),
      closed_(with_outputs(merged_.core())),
      shortcuts_(find_shortcuts(closed_)),
      fitting_(fitting),
      random_(random),
      effort_(effort),
      order_(first_order(merged_.core(), closed_, shortcuts_, random)),
      cost_(cost_of(order_)) {}

void Sweep::improve(std::size_t scale) {
  const Stretch all{0, order_.size()};
  if (all.size() < kShortestSwept) return;
  beam_states_ = std::clamp<std::size_t>(kMostBeamTrail / all.size(), 1,
                                         std::min(kFirstBeam * scale, kWidestBeam));
  const double from = random_.between(0.2, 0.5);
  dump(closed_, order_); //DBG
  search_outwards(order_, all.part(from, from + kCutWindowShare), all.size());
  repair_dearest_steps(scale);
}

SsaPath Sweep::path() const {
  return merged_.expand(arranged_path(merged_.core(), closed_, order_));
}

void Sweep::repair_dearest_steps(std::size_t scale) {
  const Seconds end = effort_.spent() + scale * order_.size() * kFirstRepairTimePerTensor;
  // By tensor. It halves around each failure, so that a step which must be dear hides no others.
  std::vector<double> promise(order_.size(), 1);
  for (std::size_t failures = 0; failures < scale * env("FAILS", kFirstFailures); ++failures) {
    if (effort_.exhausted() || effort_.spent() > end) return;
    beam_states_ = std::min<size_t>(env("BEAM", kFirstBeam) * std::sqrt(scale), beam_states_);
    std::vector<double> costs = step_costs(closed_, order_, fitting_);
    for (std::size_t place = 0; place < costs.size(); ++place) {
      costs[place] *= promise[order_[place]] * random_.between(1, kRepairGain);
    }
    const std::size_t dearest = std::ranges::max_element(costs) - costs.begin();
    const Stretch hill = hill_around(dearest);
    const Tensors tried(order_.begin() + hill.begin, order_.begin() + hill.end);
    const double before = cost_;
  if (getenv("DUMP")) fmt::print(stderr, "hill {} {} {}: ", hill.begin, dearest, hill.end); //DBG
    const std::size_t patience = hill.size() + kBeamOverrun;
    if (random_.fraction() < env("DRAW", 0.5)) {
      const double middle = random_.between(0.3, 0.7);
      const double reach = random_.between(0.02, 0.2);
  if (getenv("DUMP")) fmt::print(stderr, "draw "); //DBG
      search_outwards(drawn_order(hill), hill.part(middle - reach, middle + reach), patience);
    } else {
      search_outwards(order_, random_.below(2) ? Stretch{hill.begin, dearest} : Stretch{dearest + 1, hill.end}, patience);
    }
    if (cost_ * kRepairGain < before) {
      failures = -1;
    } else {
      for (TensorId tensor : tried) promise[tensor] /= 2;
    }
  }
}

Sweep::Stretch Sweep::hill_around(std::size_t place) {
  std::vector<double> widths = cut_widths(closed_, order_);
  const std::size_t after = steps_to_a_valley(std::span(widths).subspan(place), random_);
  std::reverse(widths.begin(), widths.begin() + place + 1);
  const std::size_t before = steps_to_a_valley(std::span(widths).first(place + 1), random_);
  return {place + 1 - before, std::min(place + 1 + after, order_.size())};
}

// The list, with `region` sorted along that direction of its drawing whose cuts are narrowest.
Tensors Sweep::drawn_order(Stretch region) {
  const auto tensors = std::span(order_).subspan(region.begin, region.size());
  const std::vector<Point> points = draw(closed_, shortcuts_, tensors, random_, effort_);
  std::vector<double> heights(order_.size());
  Tensors best;
  double least = INFINITY;
  for (std::size_t attempt = 0; attempt < kDirections; ++attempt) {
    const Point turn = std::polar(1.0, random_.between(0, 2 * std::numbers::pi));
    for (std::size_t i = 0; i < points.size(); ++i) heights[tensors[i]] = (points[i] * turn).real();
    Tensors order = order_;
    std::ranges::stable_sort(std::span(order).subspan(region.begin, region.size()), {},
                             [&](TensorId tensor) { return heights[tensor]; });
    const std::vector<double> widths = cut_widths(closed_, order);
    if (const double sum = std::reduce(widths.begin(), widths.end()); sum < least) {
      least = sum;
      best = std::move(order);
    }
  }
  effort_.spend(kRotationsPerListedTensor * kDirections * order_.size());
  return best;
}

// From the narrowest cut in `window`, towards both ends.
void Sweep::search_outwards(Tensors order, Stretch window, std::size_t patience) {
  BeamSettings settings{
      .kept = move_to_narrowest_cut(closed_, order, window.begin, window.end, effort_),
      .states = beam_states_,
      .horizon = kBeamHorizon * std::exp2(random_.between(-3, 3)),
      .fitting = fitting_,
      .patience = patience};
  if (getenv("DUMP")) fmt::print(stderr, "window {} {} cut at {} width {:.1f} states {} spent {:.3f}\n", window.begin, window.end, settings.kept, cut_widths(closed_, order)[std::max<int>(0, settings.kept - 1)], settings.states, effort_.spent().count()); //DBG
  order = reversed(search_onwards(order, settings, false));
  settings.kept = order.size() - settings.kept;
  order = reversed(search_onwards(order, settings, true));
  keep_if_cheaper(arms_from_their_tips(closed_, order));
  keep_if_cheaper(std::move(order));
  dump(closed_, order_); //DBG
}

// Follows a beam from the cut for as long as that pays, and then the other tensors of `order`.
Tensors Sweep::search_onwards(const Tensors& order, const BeamSettings& settings, bool backwards) {
  const Tensors grown = beam_search(closed_, shortcuts_, order, settings, effort_);
  Tensors start(order.begin(), order.begin() + settings.kept);
  start.insert(start.end(), grown.begin(), grown.end());
  const std::vector<double> widths = cut_widths(closed_, start);

  Tensors best = order;
  double least = cost_of(order, backwards);
  for (std::size_t share = kHandovers; share-- > 0;) {
    const Stretch stretch = Stretch{settings.kept, start.size()}.part(
        1.0 * share / kHandovers, 1.0 * (share + 1) / kHandovers);
    if (stretch.size() == 0) continue;
    // Cuts are submodular, so going on from a narrowest one widens none of the old order's.
    const auto valley = std::min_element(widths.begin() + stretch.begin, widths.begin() + stretch.end);
    Tensors spliced = completed({start.begin(), start.begin() + (valley + 1 - widths.begin())}, order);
    if (const double cost = cost_of(spliced, backwards); cost * kNearlyOne < least) {
      best = std::move(spliced);
      least = cost;
    }
  }
  return best;
}

double Sweep::cost_of(const Tensors& order, bool backwards) {
  effort_.spend(kRotationsPerListedTensor * order.size());
  const std::vector<double> costs = step_costs(closed_, backwards ? reversed(order) : order, fitting_);
  return std::reduce(costs.begin(), costs.end());
}

void Sweep::keep_if_cheaper(Tensors order) {
  const double cost = cost_of(order);
  if (cost * kNearlyOne >= cost_) return;
  order_ = std::move(order);
  cost_ = cost;
}

}  // namespace harrow::order
