// How long a job takes to resume after a failure. At production scale, reading a checkpoint back
// takes as long as the promise allows, so this can ask for more nodes than memory does.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/cost/cost_model.h"

namespace harrow {

class ResumeModel {
 public:
  // The program has its checkpoint marks. All three must outlive this.
  ResumeModel(const Program& program, const CostModel& model, const ClusterProfile& profile);

  Bytes largest_checkpoint() const;

  // To form a gang and read the largest checkpoint.
  Seconds restore_time(Rank gang_size) const;

  // To compute again what a checkpoint leaves out, at worst.
  Seconds remake_time(Rank gang_size) const;

  // From a failure until a new gang has got on, from the worst checkpoint.
  Seconds resume_time(Rank gang_size) const;

  // The smallest gang from `least` to `most` that resumes within the promised time.
  std::optional<Rank> fewest_nodes(Rank least, Rank most) const;

 private:
  std::vector<double> remaking_seconds(const GangRates& rates) const;  // After each operation.

  const Program& program_;
  const CostModel& model_;
  const ClusterProfile& profile_;
  std::vector<double> live_;  // Elements to save after each operation.
};

// Once a gang has completed no step for this long, the parts of the operation in hand that all its
// members have finished count as progress: in its status, and for having resumed.
inline constexpr Seconds kLongStep{10};

// Until an operation that takes `whole` on such a gang shows that the gang has resumed.
Seconds time_to_first_progress(const Program& program, const Operation& operation, Seconds whole,
                               Rank gang_size);

// A sentence for the user if `resume_time` breaks the promise, and otherwise nothing.
std::optional<std::string> resume_warning(Seconds resume_time, Rank gang_size);

}  // namespace harrow
