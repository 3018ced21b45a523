// What a job's status says of why it has no nodes. A queued job's reason has no figure that changes
// as nodes and jobs come and go, since each change is a write for every such job.
#pragma once

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

std::string why_stranded(const Applicant& job, const Capacity& capacity);
std::string waiting_for_its_turn(const Applicant& job, const Capacity& capacity);
std::string waiting_for_processors(const Capacity& capacity);
std::string moving_off_a_drain(const Applicant& job);
std::string waiting_for_a_recall(const Applicant& job);

}  // namespace harrow::schedule
