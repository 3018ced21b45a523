// Nodes that are being drained leave their jobs as any recalled node does: at the end of a range,
// or at a checkpoint taken for the purpose. They are not lent again.
#pragma once

#include "schedule/allocator/allocate.h"
#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

// Once nodes have given notice and too few stay for a quorum, the ledger is about to stop, and
// every gang must save while it can. All nodes then count as being drained. Nothing at any other
// time.
std::optional<Nodes> if_ledger_is_leaving(const Nodes& nodes);

// Nothing if no node drains, which spares the copy.
std::optional<Nodes> without_draining(const Nodes& nodes);

// Gangs do not outlive their coordinator. So if that must move, all nodes are recalled, and it is
// relieved once they are back. The loan must have only live nodes.
void recall_draining(Applicant& job, const Nodes& nodes);

// Such a job is lent no nodes meanwhile.
bool is_moving(const Applicant& job, const Nodes& nodes);

// The reason of a job that is paused, or that node after node has failed, speaks only of the nodes
// that stay. Ending a drain is what the operator can do.
void mention_drains(Applicant& job, std::size_t draining);

}  // namespace harrow::schedule
