// From the sums of a job's tasks to the records of its samples.
#pragma once

#include "base/error.h"
#include "execute/accuracy/accuracy.h"

namespace harrow {

using TaskSums = std::function<SumFile(std::uint64_t task)>;
// Whether the tasks of one of the plan's further runs have been done.
using WasMade = std::function<bool(std::uint32_t run)>;
// For the run of a sample that begins with this task.
using KeeperFrom = std::function<std::shared_ptr<TotalKeeper>(std::uint64_t task)>;

// For a spread sample. A further run's tasks compute it only if the other runs leave it in doubt,
// and have empty sums otherwise. Scratch files go into `folder`.
bool is_in_doubt(const Plan& plan, std::uint64_t sample, const TaskSums& sums, const WasMade& made,
                 const Path& folder);

// A further run leaves empty sums, with a fingerprint of 0, for a sample that is settled. The
// sample may ask for that run after all, if an earlier sum of it was lost and has come out
// otherwise.
class RunWasSkipped : public Unavailable {
 public:
  RunWasSkipped(const Plan& plan, std::uint32_t run, std::uint64_t sample);

  std::vector<std::uint64_t> tasks;  // Those to do again.
};

// As conclude(), for a plan with samples. It asks for a further run if any sample does.
Conclusion conclude_samples(const Plan& plan, const TaskSums& sums, const WasMade& made,
                            const Path& result_file, const KeeperFrom& keeper_from = {});

}  // namespace harrow
