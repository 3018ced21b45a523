#include "proof/norm_bound.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "proof/tunables.h"

namespace harrow::proof {
namespace {

using Kind = Majorant::Kind;

// All are logarithms to the base 2, by stage.
struct Norms {
  std::vector<double> roundings;     // Of what it may round.
  std::vector<double> environments;  // Of its result's environment.
  double value = 0;

  double error() const {
    std::vector<double> terms(roundings.size());
    std::ranges::transform(roundings, environments, terms.begin(), std::plus());
    const double largest = std::ranges::max(terms);
    double sum = 0;
    for (const double term : terms) sum += std::exp2(term - largest);
    return largest + std::log2(sum * kSlack);
  }
};

// Gives up early on chains that grow faster than the tolerance allows.
struct Patience {
  void heed(double excess, std::size_t stages_done) const {
    const auto stages = static_cast<double>(estimate->roundings.size());
    if (!(excess <= kBitsOfPatience + bits * static_cast<double>(stages_done) / stages))
      throw TooLoose();
  }

  struct TooLoose {};

  const Norms* estimate = nullptr;
  double bits = 0;
};

Norms find_norms(const PositiveSites& sites, const Sweep& sweep, Kind kind, std::size_t bond,
                 Means& means, const Patience& patience = {}) {
  Norms norms{.environments = std::vector<double>(sweep.size())};
  {
    Majorant running(sites, kind, bond, means);
    for (const Stage& stage : sweep) {
      const double share = stage.roundings * kUnitRoundoff;
      if (!(share < 0.5)) throw GivenUp();
      double rounding = running.log2_norm() + std::log2(share / (1 - share) * kSlack);
      for (const TensorId site : stage.sites) rounding += running.absorb(site);
      running.allow_for(rounding);
      const std::size_t done = norms.roundings.size();
      if (patience.estimate) patience.heed(rounding - patience.estimate->roundings[done], done);
      norms.roundings.push_back(rounding);
    }
    norms.value = running.log2_norm();
  }
  Majorant environment(sites, kind, bond, means);
  for (std::size_t stage = sweep.size(); stage-- > 0;) {
    norms.environments[stage] = environment.log2_norm();
    if (patience.estimate) {
      patience.heed(norms.environments[stage] - patience.estimate->environments[stage],
                    sweep.size() - stage);
    }
    if (stage == 0) break;
    for (const TensorId site : sweep[stage].sites | std::views::reverse) environment.absorb(site);
  }
  return norms;
}

}  // namespace

std::optional<double> log2_error_bound(const PositiveSites& sites, const Sweep& sweep,
                                       std::size_t bond, Means& means) try {
  return find_norms(sites, sweep, Kind::kAbove, bond, means).error();
} catch (const GivenUp&) {
  return std::nullopt;
}

std::optional<NormBound> prove_norm(const PositiveSites& sites, const Sweep& sweep,
                                    double tolerance, Means& means) try {
  const Norms estimate = find_norms(sites, sweep, Kind::kNear, kFirstBond, means);
  const double allowed = estimate.value + std::log2(tolerance);
  const Patience patience{&estimate, allowed - estimate.error()};
  if (!(patience.bits > 0)) return std::nullopt;
  for (std::size_t bond = kFirstBond; bond <= kMostBond; bond += bond / 2) {
    try {
      const double error = find_norms(sites, sweep, Kind::kAbove, bond, means, patience).error();
      if (error <= allowed) return NormBound{error, estimate.value, bond};
    } catch (const Patience::TooLoose&) {
      continue;
    }
  }
  return std::nullopt;
} catch (const GivenUp&) {
  return std::nullopt;
}

}  // namespace harrow::proof
