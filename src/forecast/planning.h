// Plans a scenario's jobs with the real planner, as node/accept/job_planner.cc would.
#pragma once

#include "base/file.h"
#include "forecast/scenario.h"
#include "ledger/jobs/records.h"

namespace harrow::forecast {

struct PlannedJob {
  std::string refusal;  // If there is one, the rest is empty.
  Plan plan;
  JobShape shape;
};

// By arrival. A job is taken to find all earlier ones still unfinished. Plans are kept in `cache`,
// if there is one, since planning takes far longer than the rest of a forecast.
std::vector<PlannedJob> plan_jobs(const Scenario& scenario, unsigned threads,
                                  const std::optional<Path>& cache = {});

}  // namespace harrow::forecast
