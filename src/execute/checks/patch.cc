#include "execute/checks/patch.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "execute/checks/density.h"
#include "execute/checks/tunables.h"
#include "tensor/magnitude.h"

namespace harrow {
namespace {

// Multiplies in the square matrices that follow `port`, and returns the port that is then last.
Port absorb_matrices(const BondGraph& graph, const ReadTensor& read, Port port, SmallTensor& tensor,
                     std::set<Vertex>& taken) {
  const Network& network = graph.network();
  for (std::size_t count = 0; count < kLongestChain; ++count) {
    if (graph.is_shared(port.index) || taken.contains(port.far) ||
        network.inputs[port.far].size() != 2 || graph.ports(port.far).size() != 2) {
      break;
    }
    const Port next = graph.opposite(port.reversed());
    const Axis axis = axis_of(network, tensor, port.index);
    if (network.sizes[next.index] != axis.size || std::ranges::count(tensor.axes, next.index)) {
      break;
    }

    SmallTensor matrix = read(port.far);
    for (std::size_t row = 0; row < axis.size && matrix.axes[0] != port.index; ++row) {
      for (std::size_t i = 0; i < row; ++i) {
        std::swap(matrix.values[row * axis.size + i], matrix.values[i * axis.size + row]);
      }
    }
    apply_matrix(matrix.values, axis, tensor.values);
    normalize(tensor.values);
    std::ranges::replace(tensor.axes, port.index, next.index);
    taken.insert(port.far);
    port = next;
  }
  return port;
}

// The vertex that is listed most often, and first among equals. That keeps a patch compact.
Vertex take_best_joined(std::vector<Vertex>& candidates) {
  const auto bonds = [&](Vertex vertex) { return std::ranges::count(candidates, vertex); };
  const Vertex best = *std::ranges::max_element(candidates, {}, bonds);
  std::erase(candidates, best);
  return best;
}

// A bond of the patch, which has one end if it is cut.
class Bond {
 public:
  void add_end(std::vector<Complex>& tensor, Axis axis) { ends_.push_back({&tensor, axis}); }

  double multiply_adds() const {
    double sum = 0;
    for (const End& end : ends_) {
      sum += kWorkOfHandling +
             2 * (end.tensor->size() + end.axis.size * end.axis.size) * end.axis.size;
    }
    return sum;
  }

  // Takes one step downhill. Returns by how much the two ends differed.
  double relax() {
    const Density near = ends_[0].density();
    const Density far =
        ends_.size() == 2 ? ends_[1].density().conjugate() : Density::white(near.size);
    double slope = 0, curvature = 0;
    for (std::size_t row = 0; row < near.size; ++row) {
      double bound = 0;  // On the largest eigenvalue, by Gershgorin's theorem.
      for (std::size_t i = 0; i < near.size; ++i) {
        slope += std::norm(near.at(row, i) - far.at(row, i));
        bound += std::sqrt(std::norm(near.at(row, i) + far.at(row, i)));
      }
      curvature = std::max(curvature, bound);
    }
    // No step stretches by more than a half, beyond which it is far from linear.
    const double rate = std::min(kOverRelaxation / curvature, 0.5 / std::sqrt(slope));
    Density stretch = Density::white(near.size);
    for (std::size_t i = 0; i < stretch.values.size() && slope > 0; ++i) {
      stretch.values[i] += (near.values[i] - far.values[i]) * (rate / near.size);
    }
    if (const std::optional<Gauge> gauge = whitening(stretch)) {
      apply_matrix(gauge->near, ends_[0].axis, *ends_[0].tensor);
      if (ends_.size() == 2) apply_matrix(gauge->far, ends_[1].axis, *ends_[1].tensor);
    }
    return std::sqrt(slope);
  }

 private:
  struct End {
    Density density() const { return Density::on_axis(*tensor, *tensor, axis); }

    std::vector<Complex>* tensor;
    Axis axis;
  };

  std::vector<End> ends_;
};

}  // namespace

Patch cut_patch(const BondGraph& graph, const ReadTensor& read, Vertex centre) {
  Patch patch{.network = {.sizes = graph.network().sizes}};
  std::vector<Vertex> candidates{centre};
  std::set<Vertex> taken;
  std::uint64_t elements = 0;
  while (!candidates.empty() && patch.tensors.size() < kPatchTensors) {
    const Vertex vertex = take_best_joined(candidates);
    if (!taken.insert(vertex).second) continue;
    if (!graph.is_tensor(vertex)) {
      for (const Port& port : graph.ports(vertex) | std::views::take(kPatchTensors)) {
        candidates.push_back(port.far);
      }
      continue;
    }
    SmallTensor tensor = read(vertex);
    if ((elements += tensor.values.size()) > kHeldElements) break;
    for (const Port& port : graph.ports(vertex)) {
      candidates.push_back(absorb_matrices(graph, read, port, tensor, taken).far);
    }
    patch.network.inputs.push_back(tensor.axes);
    patch.tensors.push_back(std::move(tensor));
  }
  return patch;
}

bool balance(const BondGraph& graph, Patch& patch, double multiply_adds) {
  std::map<IndexId, Bond> bonds;
  std::uint64_t elements = 0;
  for (SmallTensor& tensor : patch.tensors) {
    for (IndexId index : tensor.axes) {
      const Axis axis = axis_of(patch.network, tensor, index);
      if (graph.is_shared(index) || axis.size > kLargestProbedIndex) continue;
      if ((elements += axis.size * axis.size) > kHeldElements) return false;
      bonds[index].add_end(tensor.values, axis);
    }
  }
  double work = 1;
  for (const auto& [index, bond] : bonds) work += bond.multiply_adds();
  const int rounds = std::min<double>(multiply_adds / work, kMostBalancingRounds);
  if (rounds < kLeastBalancingRounds) return false;

  double halfway = 0;
  for (int round = 1; round <= rounds; ++round) {
    double worst = 0;
    for (auto& [index, bond] : bonds) worst = std::max(worst, bond.relax());
    if (worst < kBalanced) return true;
    if (std::has_single_bit(unsigned(round))) {
      // Where the least is never reached, twice the rounds only halve the difference.
      if (round >= kRoundsOfGrace && worst > halfway / 2.5) return false;
      halfway = worst;
    }
    for (SmallTensor& tensor : patch.tensors) normalize(tensor.values);
  }
  return false;
}

}  // namespace harrow
