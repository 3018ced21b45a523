// What lies on either side of a bond, multiplied by its own conjugate and summed down to the bond.
//
// Unitaries on the other bonds cancel in that product. So if the tensors that it takes in have a
// symmetry, it commutes with the symmetry's action on this bond, in whatever unitary gauge.
// Other gauges cancel too, if the outermost bonds are summed in their tensors' own metrics.
#pragma once

#include <map>
#include <tuple>

#include "execute/checks/sectors.h"
#include "execute/checks/small_tensor.h"

namespace harrow {

// Tensors keep their numbers. Each index on more than two of them is a *vertex* too, after those.
using Vertex = std::uint32_t;

// One end of a bond.
struct Port {
  Vertex vertex;
  IndexId index;
  Vertex far;
};

enum class Metric {
  kAsGiven,
  kBalanced,  // See balance.h.
};

class Surroundings {
 public:
  Surroundings(const Network& network, LeafReader& leaves, Metric metric, double multiply_adds);

  std::size_t vertices() const { return ports_.size(); }
  bool is_tensor(Vertex vertex) const { return vertex < network_.inputs.size(); }

  // Leaves out indices and leaves that are too large, and boundary vectors: those need not have the
  // bulk's symmetry for it to do harm.
  std::span<const Port> ports(Vertex vertex) const { return ports_[vertex]; }

  // Looks up to kSymmetryDepth junctions deep, but no further than it takes to find none.
  Sectors sectors(const Port& port);

  // How much of the bond the two ends use, as by dimension_in_use.
  std::size_t used(const Port& port);

  // A question that is under way may overdraw the budget severalfold. Beyond that it finds nothing.
  bool affordable() const { return spent_ < budget_; }
  void charge(double multiply_adds) { spent_ += multiply_adds; }

 private:
  // The port's own side. A *junction* has more than two ports, and `depth` counts only those.
  Density side(Port port, int depth);
  Density far_side(const Port& port, int depth);
  Density through_index(const Port& port, int depth);
  template <typename Beyond>
  Density through_tensor(const Port& port, Beyond beyond);
  Density metric(Vertex vertex, IndexId index);
  bool overdrawn() const;
  void remember(const Port& port, int depth, const Density& density);

  const Network& network_;
  LeafReader& leaves_;
  const Metric metric_;
  const double budget_;
  std::vector<std::vector<Port>> ports_;
  std::map<std::tuple<Vertex, IndexId, Vertex, int>, Density> known_;
  std::uint64_t known_elements_ = 0;
  double spent_ = 0;
};

}  // namespace harrow
