// The decisions of background care. All but `after_rest` are pure.
#pragma once

#include "ledger/jobs/blobs.h"
#include "ledger/nodes/live_nodes.h"
#include "store/blob_store.h"

namespace harrow {

// Whether all the holders are live, and none has restarted since the incarnation `trusted`.
bool all_trusted(const std::vector<NodeId>& holders, const LiveNodes::Snapshot& live,
                 Incarnation trusted);

std::size_t count_live(const std::vector<NodeId>& holders, const LiveNodes::Snapshot& live);

Incarnation newest_incarnation(const LiveNodes::Snapshot& live);

// Whether a blob's copies should be checked at once: one is missing, or its holder has started
// anew, perhaps on a wiped or old disk, since all holders up to `trusted` were checked.
bool needs_repair(const BlobRecord& blob, const LiveNodes::Snapshot& live, Incarnation trusted);

// Whether to ask if a file of this age is still needed, when files were last considered `elapsed`
// ago. Asking grows rarer with age.
bool collection_is_due(Seconds age, Seconds elapsed);

// When work that took `spent` may be done again, to stay within its share of the time.
Clock::time_point after_rest(Seconds spent, Seconds least = {});

// How much of the time that a turn of the scrub took counts against its share, given the size of
// the blobs that it checked. The rest went on waiting for a silent node, which loads no disk.
Seconds scrub_cost(Seconds took, Bytes checked);

// A blob's part in a round of the scrub.
Bytes scrub_weight(const BlobRecord& blob);

// The rest after a turn of the scrub that has covered `weight` of `total`. It keeps the scrub to
// its share of the time, unless the rests of a round would then add up to more than
// kLongestScrubRest.
Seconds scrub_rest(Seconds cost, Bytes weight, Bytes total);

// Whether this node's copy may go, given what its job still needs. A surplus copy of a result must
// also wait until the listed holders have confirmed theirs.
bool is_garbage(const LocalBlob& copy, const BlobNeed& need, const NodeId& self);

}  // namespace harrow
