// What lies on either side of a bond, multiplied by its own conjugate and summed down to the bond.
//
// Unitaries on the other bonds cancel in that product. So if the tensors that it takes in have a
// symmetry, it commutes with the symmetry's action on this bond, in whatever unitary gauge.
#pragma once

#include <map>

#include "execute/checks/bond_graph.h"
#include "execute/checks/sectors.h"
#include "execute/checks/small_tensor.h"

namespace harrow {

class Surroundings {
 public:
  Surroundings(const BondGraph& graph, ReadTensor read, double multiply_adds);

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
  Density facing(const Port& port, int depth);
  Density through_index(const Port& port, int depth);
  template <typename Beyond>
  Density through_tensor(const Port& port, Beyond beyond);
  void remember(const Port& port, int depth, const Density& density);
  bool overdrawn() const;

  const BondGraph& graph_;
  const Network& network_;
  const ReadTensor read_;
  const double budget_;
  std::map<std::pair<Port, int>, Density> known_;
  std::uint64_t known_elements_ = 0;
  double spent_ = 0;
};

}  // namespace harrow
