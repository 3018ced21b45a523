// The plan with which a running job goes on from its checkpoints, once its cluster has changed.
// plan/handover/ finds the layout. This adds what a job needs beside it: checks that still hold,
// and for each checkpoint the way to read it.
#pragma once

#include "execute/inheritance.h"
#include "network/leaf_file.h"
#include "plan/handover/relayout.h"
#include "proof/circuits/time_order.h"

namespace harrow {

// A checkpoint, as a plan sees it.
struct Bequest {
  Position position;
  std::optional<Inheritance> inheritance;  // If another plan took it.
};

class GoingOn {
 public:
  // The plan must outlive it, and pass can_hand_over(). Without the leaves it loses any proof.
  explicit GoingOn(const Plan& old, const std::optional<LeafFile>& leaves = std::nullopt);

  enum class Fate {
    kKept,
    kNotMissed,  // It holds next to no work.
    kUnusable,
  };
  Fate keep(const Position& position);

  // Throws Refused if it does not fit, or if the job's checks would not hold for it.
  Plan plan_for(const ClusterProfile& profile, const Deadline& deadline = {}) const;

  // What a checkpoint that was kept is to such a plan.
  Bequest pass_on(const Bequest& checkpoint, const Plan& fresh) const;

 private:
  Plan lay_out(const ClusterProfile& profile, const Deadline& deadline) const;
  bool pass_noise_on(Plan& fresh) const;

  const Plan& old_;
  Relayout relayout_;
  std::optional<proof::TimeOrder> order_;  // If it has a certificate.
  std::vector<std::uint32_t> kept_;        // The operations before which its checkpoints lie.
};

}  // namespace harrow
