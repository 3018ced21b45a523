#include "plan/order/beam.h"

#include <algorithm>
#include <cmath>

#include "plan/order/random.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

constexpr std::size_t kStepsPerCount = 16;

// Identifies a set of tensors: the exclusive or of its members' keys.
std::uint64_t tensor_key(TensorId tensor) {
  return Random(tensor).bits();
}

// All states of a beam have absorbed the same number of tensors.
struct State {
  bool has(TensorId tensor) const { return (absorbed[tensor / 64] >> tensor % 64 & 1) != 0; }
  void add(TensorId tensor) { absorbed[tensor / 64] |= std::uint64_t{1} << tensor % 64; }

  Legs boundary;
  std::vector<std::uint64_t> absorbed;  // A std::vector<bool> copies its last word bit by bit.
  double work = 0;                      // Beyond that of the best state.
  std::uint64_t key = 0;
  std::size_t cursor = 0;  // The first place in the old order whose tensor is not absorbed.
};

struct Move {
  double rank = 0;
  double work = 0;
  std::uint64_t key = 0;    // Of the state that it leads to.
  std::uint32_t place = 0;  // Of the tensor, in the old order.
  std::uint32_t state = 0;

  bool operator<(const Move& other) const {
    return rank < other.rank || (rank == other.rank && place < other.place);
  }
};

// A tensor, and how it meets the boundary whose moves are being weighed.
struct Contact {
  double width = 0;
  Overlap overlap;
  double age =
      0;  // Of the oldest leg: the share of the boundary's width that came with it or later.
  std::uint32_t place = 0;
  bool is_listed = false;
  bool may_widen = false;  // It touches the boundary by more than shortcuts.
};

// A tensor that has an index, and how many of the index's pins it lacks.
struct Holder {
  TensorId tensor = 0;
  std::uint32_t missing_pins = 0;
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
        contacts_(graph.size()),
        first_holder_(widths_.size() + 1) {
    for (std::uint32_t place = 0; place < order.size(); ++place)
      contacts_[order[place]] = {.width = width_of(graph.legs(order[place]), widths_),
                                 .place = place};
    list_holders();
    trail_.reserve((order.size() - settings.kept) * settings.states);
    State state{.absorbed = std::vector<std::uint64_t>(graph_.size() / 64 + 1),
                .cursor = settings.kept};
    Legs next;
    for (TensorId tensor : std::span(order).first(settings.kept)) {
      joiner_.join(state.boundary, graph_.legs(tensor), next);
      std::swap(state.boundary, next);
      state.add(tensor);
    }
    states_ = {state};
  }

  void advance() {
    moves_.clear();
    hopeless_width_ = INFINITY;
    for (std::size_t state = 0; state < states_.size(); ++state) offer_moves(state);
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
  void list_holders() {
    for (IndexId index = 0, total = 0; index < widths_.size(); ++index)
      first_holder_[index + 1] = first_holder_[index] = total += graph_.holders(index).size();
    holders_.resize(first_holder_.back());
    for (const TensorId tensor : order_) {
      for (const Leg leg : graph_.legs(tensor))
        holders_[--first_holder_[leg.index]] = {tensor,
                                                graph_.indices().pins[leg.index] - leg.pins};
    }
  }

  std::span<const Holder> holders(IndexId index) const {
    return {holders_.data() + first_holder_[index], holders_.data() + first_holder_[index + 1]};
  }

  void absorb(const State& state, TensorId tensor, State& next) {
    joiner_.join(state.boundary, graph_.legs(tensor), next.boundary);
    next.absorbed = state.absorbed;
    next.add(tensor);
    next.key = state.key ^ tensor_key(tensor);
    next.cursor = state.cursor;
    while (next.cursor < order_.size() && next.has(order_[next.cursor])) ++next.cursor;
  }

  // Its elements, with the same penalty as a step has.
  double holding_cost(double width) const {
    return step_cost({.result = width, .work = width}, settings_.room);
  }

  // Lists the boundary's neighbours, and the old order's next tensor so that there is always a
  // move.
  void list_contacts(const State& state, double width) {
    const auto contact_with = [&](TensorId tensor) -> Contact& {
      if (!std::exchange(contacts_[tensor].is_listed, true)) listed_.push_back(tensor);
      return contacts_[tensor];
    };
    const auto meet = [&](Contact& contact, Leg leg, std::uint32_t missing_pins, double age) {
      contact.overlap.shared += widths_[leg.index];
      contact.overlap.summed += leg.pins == missing_pins ? widths_[leg.index] : 0;
      contact.age = std::max(contact.age, age);
    };
    contact_with(order_[state.cursor]).may_widen = true;
    crowded_.clear();
    double younger = width;
    for (const Leg leg : state.boundary) {
      const double age = younger / width;
      younger -= widths_[leg.index];
      if (holders(leg.index).size() > kMostNeighbours) {
        crowded_.emplace_back(leg, age);
        continue;
      }
      for (const auto [tensor, missing_pins] : holders(leg.index)) {
        if (state.has(tensor)) continue;
        Contact& contact = contact_with(tensor);
        contact.may_widen |= !shortcuts_[leg.index];
        meet(contact, leg, missing_pins, age);
      }
    }
    // A crowded index makes no tensor a neighbour, but counts for those that are.
    if (crowded_.empty()) return;
    const auto index_of = [](const auto& one) { return one.first.index; };
    std::ranges::sort(crowded_, {}, index_of);
    for (const TensorId tensor : listed_) {
      for (const auto [index, pins] : graph_.legs(tensor)) {
        const auto found = std::ranges::lower_bound(crowded_, index, {}, index_of);
        if (found == crowded_.end() || found->first.index != index) continue;
        meet(contacts_[tensor], found->first, graph_.indices().pins[index] - pins, found->second);
      }
    }
  }

  void offer_moves(std::uint32_t number) {
    const State& state = states_[number];
    const double width = width_of(state.boundary, widths_);
    const double age_charge = kAgeCharge * holding_cost(width);
    list_contacts(state, width);
    for (const TensorId tensor : listed_) {
      const Contact contact = contacts_[tensor];
      contacts_[tensor] = {.width = contact.width, .place = contact.place};
      StepWidths step{.left = width, .right = contact.width};
      step.work = step.left + step.right - contact.overlap.shared;
      step.result = step.work - contact.overlap.summed;
      if (!contact.may_widen && step.result > width + kWidthTolerance) continue;
      ++uncounted_moves_;
      if (step.result >= hopeless_width_) continue;
      const double holding = settings_.horizon * holding_cost(step.result);
      const bool is_full = moves_.size() == settings_.states;
      if (is_full && least_work_ + holding > moves_.back().rank) {
        hopeless_width_ = step.result;
        continue;
      }
      const double work = state.work + step_cost(step, settings_.room) + age_charge * contact.age;
      Move move{.rank = work + holding, .work = work, .place = contact.place, .state = number};
      if (is_full && !(move < moves_.back())) continue;
      move.key = state.key ^ tensor_key(tensor);
      keep(move);
    }
    listed_.clear();
  }

  // In place of a worse way to the same state, or of the worst move if there is no room.
  void keep(const Move& move) {
    auto place = std::ranges::find(moves_, move.key, &Move::key);
    if (place == moves_.end()) {
      if (moves_.size() < settings_.states) moves_.emplace_back();
      place = moves_.end() - 1;
    } else if (!(move < *place)) {
      return;
    }
    for (; place != moves_.begin() && move < place[-1]; --place) *place = place[-1];
    *place = move;
  }

  void take_best_moves() {
    const std::size_t row = trail_.size();
    trail_.resize(row + settings_.states);
    next_states_.resize(moves_.size());
    least_work_ = 0;
    for (std::size_t number = 0; number < moves_.size(); ++number) {
      const Move& move = moves_[number];
      absorb(states_[move.state], order_[move.place], next_states_[number]);
      next_states_[number].work = move.work - moves_.front().work;
      least_work_ = std::min(least_work_, next_states_[number].work);
      trail_[row + number] = {move.state, order_[move.place]};
    }
    std::swap(states_, next_states_);
  }

  const Graph& graph_;
  const Shortcuts& shortcuts_;
  const Widths& widths_;
  const Tensors& order_;
  const BeamSettings settings_;
  Joiner joiner_;
  std::vector<Contact> contacts_;  // By tensor.
  Tensors listed_;
  std::vector<std::pair<Leg, double>> crowded_;  // Legs of the boundary, with their ages.
  std::vector<std::uint32_t> first_holder_;      // By index.
  std::vector<Holder> holders_;
  std::vector<State> states_;  // Best first.
  std::vector<State> next_states_;
  double least_work_ = 0;             // Of any state.
  std::vector<Move> moves_;           // The best so far, best first, and each to another state.
  double hopeless_width_ = INFINITY;  // No move to so wide a boundary can get among them.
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
