// Whether a job's sums and result fit the disks. A job for which they do not would fill the disks,
// and then be paused for ever.
//
// Each range of each run leaves a sum, which is kept until the job ends, in several copies on a
// cluster. A sum over closed sliced indices is as large as the whole result, so fewer and longer
// ranges need less room. One node then adds them up, beside its share of the copies.
//
// For example, a result of 64 MiB in 16 ranges, run once on 16 nodes, leaves 3 * 16 sums, or 192
// MiB on each disk. The node that adds them up also holds their total, the result and the one sum
// that it is reading, and so needs 384 MiB. With 4 ranges it needs 256 MiB.
//
// The result is then stored in as many copies as a sum, while the sums are still there. So one or
// two large disks do not make up for the others.
#pragma once

#include <string>
#include <vector>

#include "plan/plan.h"

namespace harrow {

struct SumDisks {
  std::vector<Bytes> room;    // What the job may fill of each. There are at least `copies`.
  std::vector<Bytes> absent;  // The same, of nodes that are away and may return.
  std::size_t copies = 1;     // Of each sum, on different disks.
  // For a refusal: what to call the largest disk, and how to get a larger one.
  std::string name;
  std::string remedy;
};

// Throws Refused if the result alone is too large. It needs no plan, which can take long to make.
void require_room_for_result(const Network& network, const SumDisks& disks);

// Lengthens the plan's ranges until the sums of so many runs fit the disks that are present, even
// if the two largest fail, or else come closest to that. The ranges are fixed for the job's life.
// Throws Refused if the sums never fit, even with the absent disks.
void fit_sums(Plan& plan, std::uint32_t runs, const SumDisks& disks);

// Throws Refused if they never fit with the plan's ranges as they are.
void require_room_for_sums(const Plan& plan, std::uint32_t runs, const SumDisks& disks);

// How many runs' sums fit with the plan's ranges as they are, from `least` to `most`.
std::uint32_t runs_that_fit(const Plan& plan, std::uint32_t least, std::uint32_t most,
                            const SumDisks& disks);

// The part of the present disks' room that the sums of all the plan's runs take, up to 1.
double share_of_room(const Plan& plan, const SumDisks& disks);

}  // namespace harrow
