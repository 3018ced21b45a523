// An *instant* job takes less time to contract than to schedule. The node that receives it
// contracts it on the spot, with the engine of `harrow run`, and the job enters the ledger already
// done. So it needs no turn, no place in the queue, no gang, and no stored inputs.
#pragma once

#include <stop_token>

#include "ledger/jobs/lifecycle.h"
#include "node/accept/upload.h"
#include "node/config.h"
#include "schedule/node_parts.h"

namespace harrow {

// The finished job, without its id. Nothing if it is too large, asks for a particular way of
// running, or fails in any way: it then goes the usual way, which explains what is wrong. A bug or
// damage is logged as an error. The upload's options must have been taken. For the planner's
// thread.
std::optional<NewJob> contract_instantly(const NodeConfig& config, const NodeParts& parts,
                                         const Upload& upload, const Submission& submission,
                                         const std::stop_token& stop);

}  // namespace harrow
