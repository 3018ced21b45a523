// What was proved of the first run of a norm, for one program and its leaves.
// docs/proof-for-norms.md has the theorem, and src/proof makes these values.
#pragma once

#include <map>
#include <vector>

#include "plan/program.h"

namespace harrow {

struct NormProof {
  double log2_error = 0;  // Of any entry of the result. It is not relative.
  // The bound is within this, and so is the effect of any one fault that the checksums let pass.
  double log2_allowed = 0;
  // How far two checksums of a tensor may differ, by the value that its operation makes. A phase
  // has one figure for each number of steps done, from none to all. A Multiply has one.
  std::map<ValueId, std::vector<double>> log2_gaps;

  // The rest serves to prove it again for another layout. See proof/true_norm.h and proof/sweep.h.
  Network graph;
  std::uint32_t sites = 0;
  bool has_layers_apart = false;
  std::vector<double> roundings;  // As from roundings_by_place(), for all the programs it has had.
  std::uint32_t bond = 0;         // Of the chains that sufficed.
};

}  // namespace harrow
