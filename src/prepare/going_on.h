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

  // False if no other plan can take over from there.
  bool keep(const Position& position);
  // Of a run: what a checkpoint holds at most, and what the new plan gets of that.
  double share_done(const Position& position) const;
  double share_kept(const Position& position) const;

  void keep_within(Bytes memory) { relayout_.keep_within(memory); }  // As in Relayout.
  // For a job that has gone beyond its first runs, which must then keep their numbers.
  void keep_runs() { keeps_runs_ = true; }

  // Throws Refused if it does not fit. An assurance that would not hold for it gives way to a
  // check.
  Plan plan_for(const ClusterProfile& profile, const Deadline& deadline = {}) const;

  // What a checkpoint that was kept is to such a plan.
  Bequest pass_on(const Bequest& checkpoint, const Plan& fresh) const;

 private:
  Plan lay_out(const ClusterProfile& profile, const Deadline& deadline) const;
  bool pass_noise_on(Plan& fresh) const;
  void give_up_bound(Plan& fresh) const;

  const Plan& old_;
  const std::optional<LeafFile> leaves_;
  Relayout relayout_;
  bool keeps_runs_ = false;
  std::optional<proof::TimeOrder> order_;  // If it has a certificate.
  std::vector<std::uint32_t> kept_;        // The operations before which its checkpoints lie.
};

}  // namespace harrow
