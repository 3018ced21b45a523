#include "execute/checks/surroundings.h"

#include <ranges>

#include "execute/checks/tunables.h"

namespace harrow {
namespace {

constexpr double kOverdraft = 4;

// What keeping one density matrix comes to, in elements.
constexpr std::uint64_t kRoomOfHandling = 8;

}  // namespace

Surroundings::Surroundings(const BondGraph& graph, ReadTensor read, double multiply_adds)
    : graph_(graph), network_(graph.network()), read_(std::move(read)), budget_(multiply_adds) {}

Sectors Surroundings::sectors(const Port& port) {
  const double size = network_.sizes[port.index];
  std::vector<Density> operators;
  Sectors found = Sectors::kHidden;
  for (int depth = 1; depth <= kSymmetryDepth && found != Sectors::kNone; ++depth) {
    operators.push_back(side(port, depth));
    operators.push_back(facing(port, depth));
    found = overdrawn() ? Sectors::kNone : find_sectors(operators);
    spent_ += 4 * kWorkOfHandling + 10 * operators.size() * size * size * size;
  }
  return found;
}

std::size_t Surroundings::used(const Port& port) {
  const auto white = [&](const Port& other) { return far_side(other, 0); };
  return dimension_in_use(through_tensor(port, white), facing(port, 1));
}

// The far side as this one sees it: a symmetry acts on the bond's other end by its conjugate.
Density Surroundings::facing(const Port& port, int depth) {
  return far_side(port, depth).conjugate();
}

Density Surroundings::far_side(const Port& port, int depth) {
  if (depth == 0 || overdrawn()) return Density::white(network_.sizes[port.index]);
  return side(port.reversed(), depth);
}

Density Surroundings::side(Port port, int depth) {
  // Matrices on a bond are followed in a loop, since there can be too many to recurse.
  std::vector<Port> chain;
  while (!known_.contains({port, depth}) && graph_.ports(port.vertex).size() == 2 &&
         chain.size() < kLongestChain) {
    chain.push_back(port);
    port = graph_.opposite(port).reversed();
  }

  Density density;
  if (const auto found = known_.find({port, depth}); found != known_.end()) {
    density = found->second;
  } else {
    const auto beyond = [&](const Port& other) { return far_side(other, depth - 1); };
    density =
        graph_.is_tensor(port.vertex) ? through_tensor(port, beyond) : through_index(port, depth);
    remember(port, depth, density);
  }
  for (; !chain.empty(); chain.pop_back()) {
    density = through_tensor(chain.back(), [&](const Port&) { return density; });
    remember(chain.back(), depth, density);
  }
  return density;
}

// Some of the index's tensors will do: any of them have whatever symmetry all have.
Density Surroundings::through_index(const Port& port, int depth) {
  Density product = Density::white(network_.sizes[port.index]);
  for (const Port& other : graph_.ports(port.vertex) | std::views::take(kMostGateAxes)) {
    if (other == port) continue;
    const Density factor = far_side(other, depth - 1);
    for (std::size_t i = 0; i < product.values.size(); i += product.size + 1) {
      product.values[i] *= factor.values[i].real();
    }
    product.level();
    spent_ += kWorkOfHandling;
  }
  return product;
}

// `beyond` gives what is at the far end of each other port.
template <typename Beyond>
Density Surroundings::through_tensor(const Port& port, Beyond beyond) {
  // All recursion comes first, so that only one leaf is held at a time.
  std::vector<std::pair<IndexId, Density>> others;
  for (const Port& other : graph_.ports(port.vertex)) {
    if (other != port) others.emplace_back(other.index, beyond(other));
  }
  const SmallTensor leaf = read_(port.vertex);
  std::vector<Complex> weighted = leaf.values;
  for (const auto& [index, density] : others) {
    apply_matrix(density.values, axis_of(network_, leaf, index), weighted);
    spent_ += kWorkOfHandling + weighted.size() * density.size;
  }
  const Axis axis = axis_of(network_, leaf, port.index);
  spent_ += kWorkOfHandling + weighted.size() * axis.size;
  return Density::on_axis(weighted, leaf.values, axis);
}

void Surroundings::remember(const Port& port, int depth, const Density& density) {
  if (known_elements_ > 2 * kHeldElements) {
    known_.clear();
    known_elements_ = 0;
  }
  known_elements_ += density.values.size() + kRoomOfHandling;
  known_.emplace(std::pair(port, depth), density);
}

bool Surroundings::overdrawn() const {
  return spent_ > kOverdraft * budget_;
}

}  // namespace harrow
