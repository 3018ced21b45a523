#include "execute/checks/surroundings.h"

#include <algorithm>

#include "execute/checks/balance.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

// The most by which the budget is overdrawn, and the most of it that balancing one tensor may take.
constexpr double kOverdraft = 4;
constexpr double kShareForOneTensor = 0.1;

// What keeping one density matrix comes to, in elements.
constexpr std::uint64_t kRoomOfHandling = 8;

Port reversed(const Port& port) {
  return {port.far, port.index, port.vertex};
}

bool same_bond(const Port& a, const Port& b) {
  return a.index == b.index && a.far == b.far;
}

// A far side as the near one sees it: a symmetry acts on the bond's other end by its conjugate.
Density facing(Density far) {
  for (Complex& value : far.values) value = conj(value);
  return far;
}

Axis axis_of(const Network& network, const SmallTensor& tensor, IndexId wanted) {
  Axis axis{.size = network.sizes[wanted]};
  for (IndexId index : tensor.axes) {
    axis.stride = index == wanted ? 1 : axis.stride * network.sizes[index];
  }
  return axis;
}

// By index: the tensors that it joins, if it and they are small enough.
std::vector<std::vector<Vertex>> joined_tensors(const Network& network, const LeafReader& leaves) {
  std::vector<std::vector<Vertex>> joined(network.sizes.size());
  const std::vector<std::uint32_t> ends = count_ends(network);
  for (Vertex tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (leaves.elements(tensor) > kLargestSmallTensor) continue;
    const Indices axes = distinct(network.inputs[tensor]);
    for (IndexId index : axes) {
      const bool boundary_vector = axes.size() == 1 && ends[index] <= 2;
      const std::uint64_t size = network.sizes[index];
      if (!boundary_vector && size > 1 && size <= kLargestProbedIndex) {
        joined[index].push_back(tensor);
      }
    }
  }
  return joined;
}

}  // namespace

Surroundings::Surroundings(const Network& network, LeafReader& leaves, Metric metric,
                           double multiply_adds)
    : network_(network),
      leaves_(leaves),
      metric_(metric),
      budget_(multiply_adds),
      ports_(network.inputs.size()) {
  const auto join = [&](const Port& port) {
    ports_[port.vertex].push_back(port);
    ports_[port.far].push_back(reversed(port));
  };
  const std::vector<std::vector<Vertex>> joined = joined_tensors(network, leaves);
  for (IndexId index = 0; index < joined.size(); ++index) {
    if (joined[index].size() == 2) join({joined[index][0], index, joined[index][1]});
    if (joined[index].size() <= 2) continue;
    const Vertex shared = ports_.size();
    ports_.emplace_back();
    for (Vertex tensor : joined[index]) join({shared, index, tensor});
  }
}

Sectors Surroundings::sectors(const Port& port) {
  std::optional<Gauge> gauge;
  if (metric_ == Metric::kBalanced && !(gauge = whitening(side(port, 1)))) return Sectors::kNone;

  const double size = network_.sizes[port.index];
  std::vector<Density> operators;
  Sectors found = Sectors::kHidden;
  for (int depth = 1; depth <= kSymmetryDepth && found != Sectors::kNone; ++depth) {
    const Density near = side(port, depth), far = far_side(port, depth);
    operators.push_back(gauge ? near.transformed(gauge->near) : near);
    operators.push_back(facing(gauge ? far.transformed(gauge->far) : far));
    found = overdrawn() ? Sectors::kNone : find_sectors(operators);
    spent_ += 4 * kWorkOfHandling + 10 * operators.size() * size * size * size;
  }
  return found;
}

std::size_t Surroundings::used(const Port& port) {
  const auto white = [&](const Port& other) { return Density::white(network_.sizes[other.index]); };
  return dimension_in_use(through_tensor(port, white), facing(far_side(port, 1)));
}

Density Surroundings::far_side(const Port& port, int depth) {
  return depth > 0 && !overdrawn() ? side(reversed(port), depth) : metric(port.vertex, port.index);
}

Density Surroundings::side(Port port, int depth) {
  // Matrices on a bond are followed in a loop, since there can be too many to recurse.
  std::vector<Port> chain;
  const auto known = [&] { return known_.find({port.vertex, port.index, port.far, depth}); };
  while (known() == known_.end() && ports(port.vertex).size() == 2 &&
         chain.size() < kLongestChain) {
    chain.push_back(port);
    const std::span<const Port> both = ports(port.vertex);
    port = reversed(both[same_bond(both[0], port)]);
  }

  Density density;
  if (const auto found = known(); found != known_.end()) {
    density = found->second;
  } else {
    const auto beyond = [&](const Port& other) { return far_side(other, depth - 1); };
    density = is_tensor(port.vertex) ? through_tensor(port, beyond) : through_index(port, depth);
    remember(port, depth, density);
  }
  for (; !chain.empty(); chain.pop_back()) {
    density = through_tensor(chain.back(), [&](const Port&) { return density; });
    remember(chain.back(), depth, density);
  }
  return density;
}

Density Surroundings::through_index(const Port& port, int depth) {
  Density product = Density::white(network_.sizes[port.index]);
  for (const Port& other :
       ports(port.vertex).first(std::min<std::size_t>(ports(port.vertex).size(), kMostGateAxes))) {
    if (same_bond(other, port)) continue;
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
  const std::span<const Port> own = ports(port.vertex);
  for (IndexId index : distinct(network_.inputs[port.vertex])) {
    if (index == port.index || network_.sizes[index] > kLargestProbedIndex) continue;
    const auto other = std::ranges::find(own, index, &Port::index);
    others.emplace_back(index, other != own.end() ? beyond(*other) : metric(port.vertex, index));
  }
  const SmallTensor leaf = read_small_tensor(network_, leaves_, port.vertex);
  std::vector<Complex> weighted = leaf.values;
  for (const auto& [index, density] : others) {
    apply_matrix(density.values, axis_of(network_, leaf, index), weighted);
    spent_ += kWorkOfHandling + weighted.size() * density.size;
  }

  const Axis axis = axis_of(network_, leaf, port.index);
  spent_ += kWorkOfHandling + weighted.size() * axis.size;
  return Density::on_axis(weighted, leaf.values, axis);
}

// What stands for all that is beyond this axis. It is kept as the side of depth 0.
Density Surroundings::metric(Vertex vertex, IndexId index) {
  Density found = Density::white(network_.sizes[index]);
  if (metric_ == Metric::kAsGiven || !is_tensor(vertex) || overdrawn()) return found;
  if (const auto known = known_.find({vertex, index, vertex, 0}); known != known_.end()) {
    return known->second;
  }
  SmallTensor leaf = read_small_tensor(network_, leaves_, vertex);
  Indices small = leaf.axes;
  std::erase_if(small, [&](IndexId one) { return network_.sizes[one] > kLargestProbedIndex; });
  std::vector<Axis> axes;
  for (IndexId one : small) axes.push_back(axis_of(network_, leaf, one));

  const Balance balanced = balance(std::move(leaf.values), axes, kShareForOneTensor * budget_);
  spent_ += balanced.multiply_adds;
  for (std::size_t i = 0; i < small.size(); ++i) {
    const Density one =
        balanced.metrics.empty() ? Density::white(axes[i].size) : balanced.metrics[i];
    remember({vertex, small[i], vertex}, 0, one);
    if (small[i] == index) found = one;
  }
  return found;
}

bool Surroundings::overdrawn() const {
  return spent_ > kOverdraft * budget_;
}

void Surroundings::remember(const Port& port, int depth, const Density& density) {
  if (known_elements_ > 2 * kHeldElements) {
    known_.clear();
    known_elements_ = 0;
  }
  known_elements_ += density.values.size() + kRoomOfHandling;
  known_.emplace(std::tuple(port.vertex, port.index, port.far, depth), density);
}

}  // namespace harrow
