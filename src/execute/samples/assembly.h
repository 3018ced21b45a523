// From the sums of a job's tasks to the records of its samples.
#pragma once

#include "execute/accuracy/accuracy.h"

namespace harrow {

using TaskSums = std::function<SumFile(std::uint64_t task)>;
// Whether the tasks of one of the plan's further runs have been done.
using WasMade = std::function<bool(std::uint32_t run)>;

// For a spread sample. A further run's tasks compute it only if the other runs leave it in doubt,
// and have empty sums otherwise. Scratch files go into `folder`.
bool is_in_doubt(const Plan& plan, std::uint64_t sample, const TaskSums& sums, const WasMade& made,
                 const Path& folder);

// As conclude(), for a plan with samples. It asks for a further run if any sample does.
Conclusion conclude_samples(const Plan& plan, const TaskSums& sums, const WasMade& made,
                            const Path& result_file);

}  // namespace harrow
