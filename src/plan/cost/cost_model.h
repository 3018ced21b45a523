// Predicts what a program costs on a gang, from the rates in a cluster's profile.
#pragma once

#include <vector>

#include "plan/cost/gang_rates.h"
#include "plan/plan.h"
#include "plan/run_costs.h"
#include "tensor/matrix_product.h"

namespace harrow {

// How many multiply-adds zgemm does, at its best, in the time of this product.
double weighted_multiply_adds(const ProductShape& shape);

struct Cost {
  Seconds time{};
  double bytes_sent = 0;  // By all members together.
  std::uint64_t exchanges = 0;
};

struct ProgramCost {
  Cost invariant;
  Cost slice;
};

// Of one block of a Gradient with this phase.
double gradient_seconds(const Program& program, const Phase& phase, const GangRates& rates);

// Asks the kernels about each run once, and then answers quickly for any gang.
class CostModel {
 public:
  // The program must outlive it.
  CostModel(const Program& program, const ClusterProfile& profile);
  CostModel(const Program& program, const ClusterProfile& profile, RunCosts& runs);

  ElementType element() const { return program_.element; }
  // Whether each slice needs the one before, so that one gang does them all.
  bool has_chain_of_slices() const { return program_.krylov.has_value(); }

  // That a gang runs side by side. The times below are then each one's share of the gang's time.
  unsigned slices_at_once(Rank gang_size) const {
    return gang_size == 1 ? program_.slices_at_once : 1;
  }

  Cost operation(std::size_t number, const GangRates& rates) const;
  ProgramCost program(const GangRates& rates) const;

 private:
  Cost cost_of(const Phase& phase, double elements, const GangRates& rates) const;
  Cost cost_of(const Multiply& multiply, const GangRates& rates) const;

  const Program& program_;
  std::vector<double> block_seconds_;  // By operation: one member's own work on one block.
  std::vector<double> sent_elements_;  // By operation: of the tensor that it exchanges.
};

}  // namespace harrow
