// A result as its user sees it (docs/openapi.yaml), whether or not a cluster has computed it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "ledger/jobs/status.h"
#include "prepare/submission.h"

namespace harrow {

ResultKind result_kind_of(const PlanRequest& request);

// Whether the first output of a job that is done is the value of its network. That of a sweep is
// only its last reading.
bool begins_with_value(const JobStatus& job);

nlohmann::json stats_json(const JobStatus& job);

// The "result" of a job that is done, but for the mantissa's size and digest.
nlohmann::json result_json(const JobStatus& job);

// A reason may quote input that is not UTF-8, which this replaces.
std::string to_text(const nlohmann::json& value);

}  // namespace harrow
