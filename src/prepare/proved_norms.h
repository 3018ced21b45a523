// Plans a true norm for one run, if its error can be proved beforehand (docs/proof-for-norms.md).
#pragma once

#include "prepare/planning.h"
#include "proof/gauge.h"
#include "proof/sweep.h"

namespace harrow {

class ProvableNorm {
 public:
  // None unless it is a true norm whose proof may pay. The submission and the planning must outlive
  // it, but it needs the given leaves no more.
  static std::optional<ProvableNorm> find(const Network& network, const LeafFile& leaf_file,
                                          const Submission& submission, const Planning& planning);

  // Whether another form with its own check, such as the mirror, may be cheaper than one run of
  // this.
  bool has_rival() const { return has_rival_; }

  // Whether that form of the rival deserves a search, which is the longer the worse it fits.
  bool may_lose_to(const Network& form) const;

  // The most that a proved run may be predicted to take, if it is to be faster than the rival.
  static Seconds work_to_beat(const Plan& rival);

  // Replaces `leaf_file`. It gives no job, and changes nothing, if the proof fails or if the job
  // would be more work.
  std::optional<PreparedJob> plan(LeafFile& leaf_file, Seconds most_work = Seconds::max()) const;

 private:
  ProvableNorm(proof::TrueNorm norm, const Path& folder, const Submission& submission,
               const Planning& planning);

  bool write_leaves(const Network& given, const LeafFile& given_file, const proof::Gauge& gauge);
  Plan plan_one_run(std::optional<SsaPath> path) const;
  // None if it cannot be audited, or is more work.
  std::optional<Plan> plan_flattened(const proof::Sweep& sweep, Seconds most_work) const;
  bool prove(Plan& plan, const proof::Sweep& sweep, double& flops) const;

  proof::TrueNorm norm_;
  const Submission& submission_;
  const Planning& planning_;
  std::unique_ptr<TemporaryFolder> scratch_;
  LeafFile leaves_;  // In there.
  ComplexResult complex_result_ = ComplexResult::kNone;
  bool has_rival_ = false;
  std::optional<Seconds> most_time_of_rival_;  // By a rough plan. None if that cannot tell.
};

// The proof of `old` for `fresh`, another layout of the same steps, and for any run that has had
// both. None if `old` has none, or if it no longer holds.
std::optional<NormProof> prove_again(const Plan& fresh, const Plan& old, const LeafFile& leaf_file,
                                     Bytes memory, std::stop_token stop = {});

}  // namespace harrow
