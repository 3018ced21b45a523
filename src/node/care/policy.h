// The decisions of background care. All but `after_rest` are pure.
#pragma once

#include "ledger/jobs/blobs.h"
#include "store/blob_store.h"

namespace harrow {

// Whether to ask if a file of this age is still needed, when files were last considered `elapsed`
// ago. Asking grows rarer with age.
bool collection_is_due(Seconds age, Seconds elapsed);

// When work that took `spent` may be done again, to stay within its share of the time.
Clock::time_point after_rest(Seconds spent, Seconds least = {});

// Whether this node's copy may go, given what its job still needs. A surplus copy of a result must
// also wait until the listed holders have confirmed theirs.
bool is_garbage(const LocalBlob& copy, const BlobNeed& need, const NodeId& self);

}  // namespace harrow
