#include "plan/order/beam.h"

#include <algorithm>
#include <cmath>

#include "plan/order/random.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

constexpr std::size_t kSeenSlots = 16 * kWidestBeam;
constexpr std::size_t kStepsPerCount = 16;

// Identifies a set of tensors: the exclusive or of its members' keys.
std::uint64_t tensor_key(TensorId tensor) {
  return Random(tensor).bits();
}

// All states of a beam have absorbed the same number of tensors.
struct State {
  Legs boundary;
  std::vector<bool> absorbed;
  double work = 0;  // Beyond that of the best state.
  std::uint64_t key = 0;
  std::size_t cursor = 0;  // The first place in the old order whose tensor is not absorbed.
};

struct Move {
  double rank = 0;
  double work = 0;
  std::uint32_t place = 0;  // Of the tensor, in the old order.
  std::uint32_t state = 0;

  bool operator>(const Move& other) const {
    return rank != other.rank ? rank > other.rank : place > other.place;
  }
};

// How a state was reached.
struct Footprint {
  std::uint32_t state = 0;
  TensorId tensor = 0;
};

class Beam {
 public:
  Beam(const Graph& graph, const Shortcuts& shortcuts, const Tensors& order,
       const BeamSettings& settings)
      : graph_(graph),
        shortcuts_(shortcuts),
        widths_(graph.indices().widths),
        order_(order),
        settings_(settings),
        joiner_(graph.indices()),
        place_(graph.size()),
        offered_(graph.size()),
        ages_(widths_.size()),
        seen_(std::min(kSeenSlots, 16 * settings.states)) {
    for (std::size_t place = 0; place < order.size(); ++place) place_[order[place]] = place;
    trail_.reserve((order.size() - settings.kept) * settings.states);
    State state{.absorbed = std::vector<bool>(graph_.size()), .cursor = settings.kept};
    Legs next;
    for (TensorId tensor : std::span(order).first(settings.kept)) {
      joiner_.join(state.boundary, graph_.legs(tensor), next);
      std::swap(state.boundary, next);
      state.absorbed[tensor] = true;
    }
    states_ = {state};
  }

  void advance() {
    moves_.clear();
    for (std::size_t state = 0; state < states_.size(); ++state) offer_moves(state);
    uncounted_moves_ += moves_.size();
    take_best_moves();
  }

  // Those weighed since the last call.
  std::size_t count_moves() { return std::exchange(uncounted_moves_, 0); }

  double best_width() const { return width_of(states_.front().boundary, widths_); }

  Tensors best_order() const {
    Tensors order(order_.begin(),
                  order_.begin() + settings_.kept + trail_.size() / settings_.states);
    std::size_t state = 0;
    for (std::size_t place = order.size(); place-- > settings_.kept;) {
      const Footprint footprint = trail_[(place - settings_.kept) * settings_.states + state];
      order[place] = footprint.tensor;
      state = footprint.state;
    }
    return order;
  }

 private:
  void absorb(const State& state, TensorId tensor, State& next) {
    joiner_.join(state.boundary, graph_.legs(tensor), next.boundary);
    next.absorbed = state.absorbed;
    next.absorbed[tensor] = true;
    next.key = state.key ^ tensor_key(tensor);
    next.cursor = state.cursor;
    while (next.cursor < order_.size() && next.absorbed[order_[next.cursor]]) ++next.cursor;
  }

  // Its elements, with the same penalty as a step has.
  double holding_cost(double width) const {
    return step_cost({.result = width, .work = width}, settings_.room);
  }

  // The boundary's neighbours, and the old order's next tensor so that there is always a move.
  void offer_moves(std::uint32_t number) {
    const State& state = states_[number];
    const double width = width_of(state.boundary, widths_);
    const double age_charge = kAgeCharge * holding_cost(width);
    ++offer_round_;
    const auto offer = [&](TensorId tensor, bool may_widen) {
      if (state.absorbed[tensor] || offered_[tensor] == offer_round_) return;
      const Legs& legs = graph_.legs(tensor);
      const Overlap overlap = joiner_.overlap_held(legs, widths_);
      StepWidths step{.left = width, .right = width_of(legs, widths_)};
      step.work = step.left + step.right - overlap.shared;
      step.result = step.work - overlap.summed;
      if (!may_widen && step.result > width + kWidthTolerance) return;
      offered_[tensor] = offer_round_;
      const double work =
          state.work + step_cost(step, settings_.room) + age_charge * oldest_of(legs);
      const double rank = work + settings_.horizon * holding_cost(step.result);
      moves_.push_back({rank, work, place_[tensor], number});
    };
    joiner_.hold(state.boundary);
    note_ages(state.boundary, width);
    offer(order_[state.cursor], true);
    for (Leg leg : state.boundary) {
      const auto holders = graph_.holders(leg.index);
      if (holders.size() > kMostNeighbours) continue;
      for (TensorId holder : holders) offer(holder, !shortcuts_[leg.index]);
    }
    joiner_.release(state.boundary);
    for (Leg leg : state.boundary) ages_[leg.index] = 0;
  }

  // A leg's age is the share of the boundary's width that came with it or later.
  void note_ages(const Legs& boundary, double width) {
    double younger = width;
    for (Leg leg : boundary) {
      ages_[leg.index] = younger / width;
      younger -= widths_[leg.index];
    }
  }

  double oldest_of(const Legs& legs) const {
    double age = 0;
    for (Leg leg : legs) age = std::max(age, ages_[leg.index]);
    return age;
  }

  void take_best_moves() {
    std::ranges::make_heap(moves_, std::greater<>());
    const double least_work = moves_.front().work;
    const std::size_t row = trail_.size();
    trail_.resize(row + settings_.states);
    next_states_.resize(settings_.states);
    std::size_t count = 0;
    for (; count < settings_.states && !moves_.empty(); moves_.pop_back()) {
      std::ranges::pop_heap(moves_, std::greater<>());
      const Move& move = moves_.back();
      const TensorId tensor = order_[move.place];
      const std::uint64_t key = states_[move.state].key ^ tensor_key(tensor);
      if (std::exchange(seen_[key % seen_.size()], key) == key && count > 0) continue;
      absorb(states_[move.state], tensor, next_states_[count]);
      next_states_[count].work = move.work - least_work;
      trail_[row + count++] = {move.state, tensor};
    }
    next_states_.resize(count);
    std::swap(states_, next_states_);
  }

  const Graph& graph_;
  const Shortcuts& shortcuts_;
  const Widths& widths_;
  const Tensors& order_;
  const BeamSettings settings_;
  Joiner joiner_;
  std::vector<std::uint32_t> place_;    // By tensor.
  std::vector<std::uint32_t> offered_;  // By tensor: the last round in which it was.
  std::vector<double> ages_;            // By index, while one state's moves are offered.
  std::uint32_t offer_round_ = 0;
  std::vector<std::uint64_t> seen_;  // Keys of recent states, to drop a second way to one.
  std::vector<State> states_;        // Best first.
  std::vector<State> next_states_;
  std::vector<Move> moves_;
  std::size_t uncounted_moves_ = 0;
  std::vector<Footprint> trail_;  // By step, then state.
};

}  // namespace

Tensors beam_search(const Graph& graph, const Shortcuts& shortcuts, const Tensors& order,
                    const BeamSettings& settings, Effort& effort) {
  // Ties go to the tensors nearest to the cut, so that the front keeps the cut's shape.
  const Tensors start(order.begin(), order.begin() + settings.kept);
  const Tensors nearest = completed(breadth_first(graph, start, shortcuts), order);
  Beam beam(graph, shortcuts, nearest, settings);
  for (std::size_t place = settings.kept; place < order.size(); ++place) {
    if (place % kStepsPerCount == 0 && !effort.spend(kRotationsPerBeamMove * beam.count_moves())) {
      break;
    }
    if (beam.best_width() > kHopelessWidth) break;
    beam.advance();
  }
  return beam.best_order();
}

}  // namespace harrow::order
