#include "plan/order/sweep.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <fmt/format.h>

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
constexpr std::size_t kHandovers = 12;
constexpr std::size_t kStretch = 32;
double env(const char* name, double value) { const char* text = getenv(name); return text ? atof(text) : value; }

void dump(const Graph& g, const Tensors& order) {
  if (!getenv("DUMP")) return;
  auto w = step_works(g, order);
  size_t k = order.size() / 50 + 1;
  for (size_t i = 0; i < w.size(); i += k) fmt::print(stderr, "{:2.0f} ", std::log2(*std::max_element(w.begin() + i, w.begin() + std::min(w.size(), i + k))));
  fmt::print(stderr, " total {:.2f}\n", std::log2(total_work(g, order)));
}

Tensors first_order(const Graph& graph, const Graph& closed, const Shortcuts& shortcuts, Random& random) {
  Tensors order;
  for (Tensors& component : components(graph)) {
    component = breadth_first(graph, {component[random.below(component.size())]}, shortcuts);
    component = breadth_first(graph, {component.back()}, shortcuts);
    order.insert(order.end(), component.rbegin(), component.rend());
  }
  std::vector<std::size_t> places(order.size());
  for (std::size_t place = 0; place < order.size(); ++place) places[order[place]] = 2 * place;
  for (TensorId output = graph.size(); output < closed.size(); ++output) {
    std::vector<std::size_t> near;
    for (Leg leg : closed.legs(output)) near.push_back(places[graph.holders(leg.index)[0]]);
    std::ranges::sort(near);
    places.push_back(near[near.size() / 2] + 1);
    order.push_back(output);
  }
  std::ranges::sort(order, {}, [&](TensorId tensor) { return places[tensor]; });
  return order;
}

Tensors reversed(Tensors order) {
  std::ranges::reverse(order);
  return order;
}

// The order that follows `grown` from place `kept` as far as that pays, and `order` from there on.
// `cost` is the work of an order.
template <typename Cost>
Tensors hand_over(const Graph& graph, const Tensors& order, std::size_t kept, const Tensors& grown,
                  Cost cost, Effort& effort) {
  Tensors start(order.begin(), order.begin() + kept);
  start.insert(start.end(), grown.begin(), grown.end());
  const std::vector<double> widths = cut_widths(graph, start);
  Tensors best = order;
  double least = cost(order);
  const std::size_t stride = std::max(kStretch / 4, grown.size() / kHandovers);
  for (std::size_t end = start.size(); end > kept;) {
    const std::size_t begin = end - std::min(stride, end - kept);
    std::size_t valley = end;
    for (std::size_t place = end; place > begin; --place) {
      if (widths[place - 1] < widths[valley - 1] - kWidthTolerance) valley = place;
    }
    Tensors spliced = completed({start.begin(), start.begin() + valley}, order);
    effort.spend(0.5 * order.size());
    if (const double work = cost(spliced); work * kNearlyOne < least) {
      best = std::move(spliced);
      least = work;
    }
    end = begin;
  }
  return best;
}

}  // namespace

Sweep::Sweep(const Graph& graph, Random& random)
    : merged_(merge_twins(graph)),
      closed_(with_outputs(merged_.core())),
      shortcuts_(find_shortcuts(closed_)),
      order_(first_order(merged_.core(), closed_, shortcuts_, random)),
      promise_(order_.size(), 1) {}

std::size_t Sweep::dearest_place() const {
  const std::vector<double> works = step_works(closed_, order_);
  std::size_t dearest = 0;
  double most = 0;
  for (std::size_t begin = 0; begin < order_.size(); begin += kStretch) {
    const std::size_t end = std::min(order_.size(), begin + kStretch);
    double work = 0;
    for (std::size_t place = begin; place < end; ++place) work += works[place] * promise_[order_[place]];
    if (work <= most) continue;
    most = work;
    dearest = std::max_element(works.begin() + begin, works.begin() + end) - works.begin();
  }
  return dearest;
}

Tensors Sweep::redrawn(std::size_t begin, std::size_t end, Random& random, Effort& effort) const {
  const auto region = std::span(order_).subspan(begin, end - begin);
  const std::vector<Point> points = draw(closed_, shortcuts_, region, random, effort);
  std::vector<double> heights(order_.size());
  Tensors best;
  double least = INFINITY;
  for (int attempt = 0; attempt < env("ANGLES", 6); ++attempt) {
    const Point turn = std::polar(1.0, random.between(0, 2 * M_PI));
    for (std::size_t i = 0; i < region.size(); ++i) heights[region[i]] = (points[i] * turn).real();
    Tensors order = order_;
    std::ranges::stable_sort(std::span(order).subspan(begin, end - begin), {}, [&](TensorId tensor) { return heights[tensor]; });
    const std::vector<double> widths = cut_widths(closed_, order);
    const double sum = std::accumulate(widths.begin(), widths.end(), 0.0);
    if (sum >= least) continue;
    least = sum;
    best = std::move(order);
  }
  return best;
}

void Sweep::search_from_a_cut(Tensors order, std::size_t begin, std::size_t end, BeamSettings settings,
                              Effort& effort) {
  settings.kept = move_to_narrowest_cut(closed_, order, begin, end, effort);
  if (getenv("DUMP")) fmt::print(stderr, "window {} {} cut at {} width {:.1f} patience {} states {} spent {:.3f}\n", begin, end, settings.kept, cut_widths(closed_, order)[settings.kept - 1], settings.patience, settings.states, effort.spent().count());
  const auto forwards = [&](const Tensors& list) { return total_work(closed_, list); };
  const auto backwards = [&](const Tensors& list) { return total_work(closed_, reversed(list)); };
  order = hand_over(closed_, order, settings.kept, beam_search(closed_, shortcuts_, order, settings, effort), forwards, effort);
  order = reversed(order);
  settings.kept = order.size() - settings.kept;
  order = hand_over(closed_, order, settings.kept, beam_search(closed_, shortcuts_, order, settings, effort), backwards, effort);
  if (backwards(order) < forwards(order) * kNearlyOne) order = reversed(order);
  if (forwards(order) * kNearlyOne < forwards(order_)) order_ = order;
  dump(closed_, order_);
}

void Sweep::improve(std::size_t beam_states, Random& random, Effort& effort) {
  const std::size_t size = order_.size();
  if (size < kShortestSwept) return;
  BeamSettings settings{.states = std::clamp<std::size_t>(kMostBeamTrail / size, 1, beam_states)};
  const auto draw_horizon = [&] { return kBeamHorizon * std::exp2(random.between(-3, 3)); };
  dump(closed_, order_);
  {
    settings.horizon = draw_horizon();
    settings.patience = size;
    const std::size_t begin = 1 + random.between(0.1, 0.5) * size;
    search_from_a_cut(order_, begin, begin + kCutWindowShare * size, settings, effort);
  }
  std::ranges::fill(promise_, 1);
  for (std::size_t failures = 0, attempts = 0; failures < env("FAILS", 6) && attempts < 64 && !effort.exhausted(); ++attempts) {
    const double before = total_work(closed_, order_);
    const double place = dearest_place();
    const double length = size * std::exp2(random.between(-6, -2));
    const double lead = std::clamp(random.between(-1, 2), 0.0, 1.0);
    const std::size_t begin = std::clamp<double>(place - lead * length, 1, size - 1);
    const std::size_t end = std::clamp<double>(place + (1 - lead) * length, begin, size - 1);
    settings.horizon = draw_horizon();
    settings.patience = length + 64 * std::exp2(random.between(0, 2));
    const Tensors near(order_.begin() + std::max(0.0, place - 128), order_.begin() + std::min<double>(size, place + 128));
    if (random.fraction() < env("DRAW", 0.5)) {
      const std::vector<double> widths = cut_widths(closed_, order_);
      const double reach = std::exp2(random.between(6, 10.5));
      const auto valley = [&](double from, double to) -> std::size_t {
        if (from < 0) return 0;
        if (to >= size) return size;
        return std::min_element(widths.begin() + std::size_t(from), widths.begin() + std::size_t(to) + 1) - widths.begin() + 1;
      };
      const std::size_t first = valley(place - reach, place - 1), last = valley(place, place + reach);
      if (getenv("DUMP")) fmt::print(stderr, "draw {} {} for {}: ", first, last, place);
      const std::size_t third = (last - first) / 3;
      settings.patience = last - first;
      if (third > 0) search_from_a_cut(redrawn(first, last, random, effort), first + third, last - third, settings, effort);
    } else search_from_a_cut(order_, begin, end, settings, effort);
    if (total_work(closed_, order_) * 1.01 < before) {
      failures = 0;
      continue;
    }
    ++failures;
    for (TensorId tensor : near) promise_[tensor] /= 2;
  }
}

SsaPath Sweep::path() const {
  return merged_.expand(arranged_path(merged_.core(), closed_, order_));
}

}  // namespace harrow::order
