#include "plan/order/sweep.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "plan/order/beam.h"
#include "plan/order/min_cut.h"
#include "plan/order/path.h"
#include "plan/order/tunables.h"
#include "plan/order/twins.h"

namespace harrow::order {
namespace {

// Fewer tensors than this have no order that annealing would not find at once.
constexpr std::size_t kShortestSwept = 5;
// A row that only seems cheaper by so little may run the wrong way for its neighbours.
constexpr double kNearlyOne = 1 + 1e-9;

// Multiply-adds of each step.
std::vector<double> step_works(const Graph& graph, const Tensors& order) {
  const Widths& widths = graph.indices().widths;
  Joiner joiner(graph.indices());
  std::vector<double> works;
  Legs boundary;
  Legs next;
  for (TensorId tensor : order) {
    const Legs& legs = graph.legs(tensor);
    const double shared = joiner.overlap(boundary, legs, widths).shared;
    works.push_back(std::exp2(width_of(boundary, widths) + width_of(legs, widths) - shared));
    joiner.join(boundary, legs, next);
    std::swap(boundary, next);
  }
  return works;
}

double total_work(const Graph& graph, const Tensors& order) {
  const std::vector<double> works = step_works(graph, order);
  return std::accumulate(works.begin(), works.end(), 0.0);
}

// Wherever both orders have absorbed the same set, either can take over from the other.
void adopt_cheaper_stretches(const Graph& graph, const Tensors& rival, Tensors& order) {
  const std::vector<double> works = step_works(graph, order);
  const std::vector<double> rival_works = step_works(graph, rival);
  std::size_t begin = 0;
  std::uint64_t difference = 0;
  double work = 0, rival_work = 0;
  for (std::size_t place = 0; place < order.size(); ++place) {
    difference ^= tensor_key(order[place]) ^ tensor_key(rival[place]);
    work += works[place];
    rival_work += rival_works[place];
    if (difference != 0) continue;
    const auto stretch = std::span(rival).subspan(begin, place + 1 - begin);
    if (rival_work * kNearlyOne < work) std::ranges::copy(stretch, order.begin() + begin);
    begin = place + 1;
    work = rival_work = 0;
  }
}

// The output's pins. A sweep run backwards starts with these, and then has the same boundaries.
Legs open_legs(const Graph& graph, const Tensors& component) {
  std::map<IndexId, std::uint32_t> inside;
  for (TensorId tensor : component) {
    for (Leg leg : graph.legs(tensor)) inside[leg.index] += leg.pins;
  }
  Legs legs;
  for (auto [index, pins] : inside) {
    if (pins < graph.indices().pins[index]) legs.push_back({index, 1});
  }
  return legs;
}

// From the place `settings.kept` to the end, and from there back to the start.
bool search_both_ways(const Graph& graph, BeamSettings settings, Tensors& order, Effort& effort) {
  for (const Legs& start : {Legs(), open_legs(graph, order)}) {
    // Ties go to the tensors nearest to the cut, so that the front keeps the cut's shape.
    order = breadth_first(graph, {order.begin(), order.begin() + settings.kept});
    const std::optional<Tensors> found = beam_search(graph, start, order, settings, effort);
    if (!found) return false;
    order.assign(found->rbegin(), found->rend());
    settings.kept = order.size() - settings.kept;
  }
  return true;
}

void turn_if_cheaper(const Graph& graph, Tensors& order) {
  Tensors reversed(order.rbegin(), order.rend());
  if (total_work(graph, reversed) < total_work(graph, order)) order = std::move(reversed);
}

}  // namespace

Sweep::Sweep(const Graph& graph, Random& random)
    : merged_(merge_twins(graph)), graph_(merged_.core()), orders_(components(graph_)) {
  for (Tensors& order : orders_) {
    if (order.size() < kShortestSwept) continue;
    order = breadth_first(graph_, {order[random.below(order.size())]});
    order = breadth_first(graph_, {order.back()});
  }
}

void Sweep::improve(std::size_t beam_states, Random& random, Effort& effort) {
  for (Tensors& order : orders_) {
    if (order.size() < kShortestSwept) continue;
    BeamSettings settings{
        .states = std::clamp<std::size_t>(kMostBeamTrail / order.size(), 1, beam_states),
        .horizon = kBeamHorizon * std::exp2(random.between(-3, 3))};
    Tensors rival = order;
    const std::size_t begin = 1 + random.between(0.1, 0.5) * order.size();
    const std::size_t end = begin + kCutWindowShare * order.size();
    settings.kept = move_to_narrowest_cut(graph_, rival, begin, end, effort);
    if (search_both_ways(graph_, settings, rival, effort)) {
      adopt_cheaper_stretches(graph_, rival, order);
    }
    turn_if_cheaper(graph_, order);
  }
}

SsaPath Sweep::path() const {
  PathBuilder builder(graph_);
  for (const Tensors& order : orders_) {
    TensorId boundary = order.front();
    for (TensorId tensor : std::span(order).subspan(1)) boundary = builder.join(boundary, tensor);
  }
  builder.finish();
  return merged_.expand(builder.path());
}

}  // namespace harrow::order
