// Tells whether a submission asks for what an earlier one with its idempotency key asked for.
#pragma once

#include "base/checksum.h"
#include "base/file.h"
#include "network/leaf_file.h"
#include "prepare/submission.h"

namespace harrow {

struct RequestFingerprint {
  // Jobs of format 7 have this one, which leaves out the joint indices and `whole_tensors`.
  Checksum of_format_7 = 0;
  // A request that may go wide takes a job that stays in doubles, but not the other way round. So
  // it has both of these, and they are equal for any other.
  Checksum in_doubles = 0;
  Checksum in_any_precision = 0;
  Checksum whole = 0;  // The one to store.

  bool matches(Checksum stored) const {
    return stored == in_any_precision || stored == in_doubles || stored == of_format_7;
  }
};

// Covers the tensors' values, how they are joined, the job's name, and the options that bear on
// the result. It leaves out what may differ when a script is run again: the indices' labels, how
// the file was packed, and all that only guides the planner.
RequestFingerprint fingerprint_of(const Network& network, const LeafFile& leaf_file,
                                  const Submission& submission);

}  // namespace harrow
