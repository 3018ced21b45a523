#include "plan/order/arranger.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "plan/order/arrangement.h"
#include "plan/order/drawing.h"
#include "plan/order/min_cut.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

Tensors reversed(Tensors order) {
  std::ranges::reverse(order);
  return order;
}

// The cheapest order that it was offered, and of equals the first.
struct Best {
  Tensors order;
  double cost = INFINITY;

  void offer(const Tensors& rival, double rival_cost) {
    if (rival_cost * kNearlyOne < cost) *this = {rival, rival_cost};
  }
};

}  // namespace

Window Window::part(double from, double to) const {
  return {begin + static_cast<std::size_t>(from * (end - begin)),
          begin + static_cast<std::size_t>(to * (end - begin))};
}

Window wide_window(std::size_t tensors, Random& random) {
  const double from = random.between(0.2, 0.5);
  return Window{0, tensors}.part(from, from + kCutWindowShare);
}

Arranger::Arranger(const Graph& closed, const Shortcuts& shortcuts, Room room, Random& random,
                   Effort& effort)
    : closed_(closed), shortcuts_(shortcuts), room_(room), random_(random), effort_(effort) {}

Tensors Arranger::drawn_order() {
  const std::vector<Point> points = draw(closed_, shortcuts_, random_, effort_);
  Tensors order(points.size());
  std::iota(order.begin(), order.end(), 0);
  Best best;
  for (std::size_t attempt = 0; attempt < kDirections; ++attempt) {
    const Point turn = std::polar(1.0, random_.between(0, std::numbers::pi));
    std::ranges::sort(order, {}, [&](TensorId tensor) {
      return std::pair((points[tensor] * turn).real(), tensor);
    });
    const std::vector<double> widths = cut_widths(closed_, order);
    best.offer(order, std::reduce(widths.begin(), widths.end()));
    effort_.spend(kRotationsPerSortedTensor * order.size());
  }
  return best.order;
}

Tensors Arranger::search_outwards(Tensors order, Window window, std::size_t states) {
  BeamSettings settings{
      .kept = move_to_narrowest_cut(closed_, order, window.begin, window.end, effort_),
      .states =
          std::clamp<std::size_t>(kMostBeamTrail / order.size(), 1, std::min(states, kWidestBeam)),
      .horizon = kBeamHorizon * std::exp2(random_.between(-5, 3)),
      .room = room_};
  order = reversed(search_onwards(order, settings, Direction::kForwards));
  settings.kept = order.size() - settings.kept;
  return with_best_arms(reversed(search_onwards(order, settings, Direction::kBackwards)));
}

// If `direction` is backwards, `order` and the result are both reversed.
Tensors Arranger::search_onwards(const Tensors& order, const BeamSettings& settings,
                                 Direction direction) {
  Best best;
  const auto offer = [&](const Tensors& rival) {
    best.offer(rival, cost_of(direction == Direction::kForwards ? rival : reversed(rival)));
  };
  const Tensors found = beam_search(closed_, shortcuts_, order, settings, effort_);
  const std::vector<double> widths = cut_widths(closed_, found);
  offer(order);
  offer(completed(found, order));
  for (double share = kHandovers; share-- > 0;) {
    const auto [begin, end] =
        Window{settings.kept, found.size()}.part(share / kHandovers, (share + 1) / kHandovers);
    if (begin == end) continue;
    // Cuts are submodular, so going on from a narrowest one widens none of the old order's.
    const auto valley = std::min_element(widths.begin() + begin, widths.begin() + end);
    offer(completed({found.begin(), found.begin() + (valley - widths.begin()) + 1}, order));
  }
  return best.order;
}

// Turning an arm round also turns its own arms, which a second turn puts right.
Tensors Arranger::with_best_arms(Tensors order) {
  Best best;
  for (Tensors rival : {order, reversed(order)}) {
    best.offer(rival, cost_of(rival));
    for (int turn = 0; turn < 2; ++turn) {
      effort_.spend(kRotationsPerSortedTensor * order.size());
      rival = arms_from_their_tips(closed_, rival);
      best.offer(rival, cost_of(rival));
    }
  }
  return best.order;
}

double Arranger::cost_of(const Tensors& order) {
  effort_.spend(kRotationsPerListedTensor * order.size());
  const std::vector<double> costs = step_costs(closed_, order, room_);
  return std::reduce(costs.begin(), costs.end());
}

}  // namespace harrow::order
