#include "proof/norm_bound.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "proof/stretches.h"
#include "proof/tunables.h"

namespace harrow::proof {
namespace {

using Kind = Majorant::Kind;

// By stage, as logarithms to the base 2.
using Series = std::vector<double>;

struct Norms {
  Series inputs;        // Of the running tensor before the stage.
  Series environments;  // Of its result's environment.
};

// Gives up early on a chain that grows faster than the tolerance allows.
struct Patience {
  bool bears(double norm, std::size_t stage, std::size_t stages_done) const {
    if (!estimate) return true;
    const double share = static_cast<double>(stages_done) / static_cast<double>(estimate->size());
    return norm - (*estimate)[stage] <= kBitsOfPatience + bits * share;
  }

  const Series* estimate = nullptr;
  double bits = 0;
};

// Its methods throw GivenUp.
class Prover {
 public:
  Prover(const PositiveSites& sites, const Sweep& sweep, Means& means)
      : sites_(sites), sweep_(sweep), means_(means), stretches_(sites, sweep) {
    for (const Stage& stage : sweep.stages) {
      const double share = stage.roundings * kUnitRoundoff;
      if (!(share < 0.5)) throw GivenUp();
      factors_.push_back(std::log2(share / (1 - share) * kSlack) + stretches_.log2_of(stage));
    }
  }

  Majorant chain(Kind kind, std::size_t bond) const { return {sites_, kind, bond, means_}; }

  // These two are empty if the patience ends. This one leaves `running` before the last stage.
  Series follow_running_tensor(Majorant& running, const Patience& patience = {}) const {
    // With the layers apart an error is not Hermitian, and both of its Hermitian parts count.
    const double parts = sites_.norm().layers == Layers::kApart ? 0.5 : 0;
    Series norms;
    for (std::size_t k = 0;; ++k) {
      norms.push_back(running.log2_norm());
      if (!patience.bears(norms[k], k, k)) return {};
      if (k + 1 == sweep_.stages.size()) return norms;
      for (const TensorId site : sweep_.stages[k].sites) running.absorb(site);
      running.allow_for(factors_[k] + norms[k] + parts);
    }
  }

  // An open leg that is on the running tensor only picks an entry, which has the norm 1. So a cap
  // is taken in just before its site.
  Series follow_environment(Majorant environment, const Patience& patience = {}) const {
    Series norms(sweep_.stages.size());
    for (std::size_t k = norms.size() - 1;; --k) {
      norms[k] = environment.log2_norm();
      if (!patience.bears(norms[k], k, norms.size() - k)) return {};
      if (k == 0) return norms;
      for (const TensorId site : sweep_.stages[k].sites | std::views::reverse) {
        if (sites_.norm().is_cap(site)) continue;
        for (const IndexId leg : sites_.graph().inputs[site]) {
          const TensorId other = sites_.beyond(site, leg);
          if (sites_.norm().is_cap(other)) environment.absorb(other);
        }
        environment.absorb(site);
      }
    }
  }

  // The log2 of a large entry of the result. Each open leg in turn takes its likeliest state.
  double estimate_largest(Majorant& running) const {
    for (const TensorId site : sweep_.stages.back().sites) {
      if (!sites_.norm().is_cap(site)) running.absorb(site);
    }
    for (TensorId cap = sites_.norm().sites; cap < sites_.graph().inputs.size(); ++cap) {
      Series sizes;
      for (std::size_t x = 0; x < sites_.ket_size(sites_.graph().inputs[cap][0]); ++x) {
        Majorant trial = running;
        trial.absorb(cap, x);
        sizes.push_back(trial.log2_norm());
      }
      running.absorb(cap, std::ranges::max_element(sizes) - sizes.begin());
    }
    return running.log2_norm();
  }

  double log2_error(const Norms& norms) const {
    std::vector<double> terms;
    for (std::size_t k = 0; k < factors_.size(); ++k)
      terms.push_back(factors_[k] + norms.inputs[k] + norms.environments[k]);
    const double largest = std::ranges::max(terms);
    double sum = 0;
    for (const double term : terms) sum += std::exp2(term - largest);
    return largest + std::log2(sum * kSlack);
  }

  // None if the bound exceeds what is allowed.
  std::optional<NormProof> conclude(const Norms& norms, double log2_allowed, std::size_t bond) {
    const TrueNorm& norm = sites_.norm();
    NormProof proof{.log2_error = log2_error(norms), .log2_allowed = log2_allowed};
    if (!(proof.log2_error <= log2_allowed)) return std::nullopt;
    for (const Intermediate& tensor : sweep_.intermediates) {
      proof.log2_gaps[tensor.value].push_back(log2_allowed - kLog2MarginOfChecksums -
                                              log2_reach(norms, tensor));
    }
    proof.graph = norm.graph;
    proof.sites = norm.sites;
    proof.has_layers_apart = norm.layers == Layers::kApart;
    proof.roundings = roundings_by_place(sweep_);
    proof.bond = bond;
    return proof;
  }

 private:
  // No entry of the result moves by more than a change of the tensor, in norm, times this.
  double log2_reach(const Norms& norms, const Intermediate& tensor) {
    const auto stage = std::ranges::lower_bound(sweep_.stages, tensor.end, {}, &Stage::end);
    const std::size_t k = stage - sweep_.stages.begin();
    return (tensor.begin == 0 ? 0 : norms.inputs[k]) + stretches_.log2_of(*stage, tensor) +
           std::log2(tensor.unsummed) / 2 + norms.environments[k];
  }

  const PositiveSites& sites_;
  const Sweep& sweep_;
  Means& means_;
  Stretches stretches_;
  Series factors_;  // The theorem's c.
};

}  // namespace

std::optional<NormProof> prove_with_bond(const PositiveSites& sites, const Sweep& sweep,
                                         std::size_t bond, double log2_allowed, Means& means) try {
  Prover prover(sites, sweep, means);
  Majorant running = prover.chain(Kind::kAbove, bond);
  Norms norms{.inputs = prover.follow_running_tensor(running)};
  norms.environments = prover.follow_environment(prover.chain(Kind::kAbove, bond));
  return prover.conclude(norms, log2_allowed, bond);
} catch (const GivenUp&) {
  return std::nullopt;
}

std::optional<NormProof> prove_norm(const PositiveSites& sites, const Sweep& sweep,
                                    const Allowance& allowance, Means& means) try {
  const double flops_at_start = means.flops;
  Prover prover(sites, sweep, means);
  Majorant near = prover.chain(Kind::kNear, kFirstBond);
  Norms estimate{.inputs = prover.follow_running_tensor(near)};
  const double largest = prover.estimate_largest(near);
  const double allowed = allowance(largest);
  estimate.environments = prover.follow_environment(prover.chain(Kind::kNear, kFirstBond));
  const double bits = allowed - prover.log2_error(estimate);
  if (!(bits > 0)) return std::nullopt;

  // A chain that has kept close to its estimate is not made again while the other one is sought.
  const double flops_of_chain = (flops_at_start - means.flops) / 2;
  Norms norms;
  for (std::size_t bond = kFirstBond; bond <= kMostBond; bond += bond / 2) {
    const double growth = std::pow(static_cast<double>(bond) / kFirstBond, kPowerOfBondInFlops);
    if (flops_of_chain * growth * (norms.inputs.empty() ? 2 : 1) > means.flops) break;
    if (norms.inputs.empty()) {
      Majorant running = prover.chain(Kind::kAbove, bond);
      norms.inputs = prover.follow_running_tensor(running, {&estimate.inputs, bits});
    }
    if (norms.inputs.empty()) continue;
    norms.environments =
        prover.follow_environment(prover.chain(Kind::kAbove, bond), {&estimate.environments, bits});
    if (!norms.environments.empty()) {
      if (auto proof = prover.conclude(norms, allowed, bond)) return proof;
    }
    const double left = allowed - prover.log2_error({norms.inputs, estimate.environments});
    if (!norms.environments.empty() || left < bits / 2) norms.inputs.clear();
  }
  return std::nullopt;
} catch (const GivenUp&) {
  return std::nullopt;
}

}  // namespace harrow::proof
