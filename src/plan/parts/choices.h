// From the orders that the search found too wide, to the ways of running them in parts.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "plan/deadline.h"
#include "plan/layout/lay_out.h"
#include "plan/order/contest.h"
#include "plan/parts/stretches.h"

namespace harrow::parts {

struct Choice {
  const order::Candidate* order = nullptr;
  Stretches stretches;
  double seconds = 0;     // By the search's estimate.
  bool is_tight = false;  // Whether it leaves no slack, or no spare nodes.
};

// Programs for environments, sweeps and samples have no parts.
bool are_possible(const ClusterProfile& profile, const PlanOptions& options);

// Those that may fit the profile and take less than `most_seconds`, the most promising first.
std::vector<Choice> find_choices(const Network& network, std::span<const order::Candidate> orders,
                                 const ClusterProfile& profile, const PlanOptions& options,
                                 double most_seconds);

// Says which choices are worth a layout, going by the outcomes of the earlier ones.
class Trials {
 public:
  explicit Trials(std::vector<Choice> choices) : choices_(std::move(choices)) {}

  const Choice* next();                     // Null after the last.
  void note(const LayoutOutcome& outcome);  // Of that one.

 private:
  std::vector<Choice> choices_;  // Those that are left.
  Choice in_hand_;
  std::size_t layouts_ = 0;
  bool has_fitted_ = false;
};

// About the fewest of the profile's nodes on which one of the orders runs in parts at little extra
// work. A layout has shown that it fits them. None unless they are fewer than `most`.
std::optional<Rank> nodes_for_parts(const Network& network,
                                    std::span<const order::Candidate> orders,
                                    ClusterProfile profile, const PlanOptions& options, Rank most,
                                    const Deadline& deadline);

}  // namespace harrow::parts
