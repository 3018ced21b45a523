// What a member's compute thread does, from forming the gang until it is dismissed or breaks.
#pragma once

#include "schedule/node_parts.h"
#include "worker/mailbox.h"

namespace harrow::schedule {

// Throws nothing: a failure goes to the mailbox. All its memory is given back when it returns.
void work_in_gang(const NodeParts& parts, const JoinRequest& join_request, const GangSetup& setup,
                  Mailbox& mailbox, std::stop_token stop);

}  // namespace harrow::schedule
