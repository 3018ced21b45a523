// A file that cannot be replaced has a copy on a node that does not vote, so that it outlasts the
// voters as the archive does (docs/archive.md).
#pragma once

#include "store/transfer/spread.h"

namespace harrow::store {

// Returns the holders of `done`, the outcome of `task`. If they all vote, one is first replaced by
// a node that does not, which is sent `beyond_budget`.
//
// Throws Unavailable if none takes that, unless the cluster must go on without them all: they may
// fail together (wire/placement.h), and the voters are not pledged.
std::vector<NodeId> with_one_off_voters(HttpClient& client, const SpreadTask& task,
                                        const SpreadResult& done,
                                        const std::function<HttpCall(const Peer&)>& beyond_budget,
                                        const std::function<bool()>& voters_are_pledged,
                                        std::stop_token stop);

}  // namespace harrow::store
