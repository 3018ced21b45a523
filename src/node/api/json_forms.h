// Jobs, results and nodes as clients see them (docs/openapi.yaml).
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "ledger/jobs/status.h"
#include "ledger/nodes/membership.h"
#include "wire/http_server.h"

namespace harrow {

// Of a submission that must wait until some job has ended.
inline constexpr int kNoRoomYetStatus = 423;

enum class JobDetail { kBrief, kWithGangs };

// Between the cluster's nodes. With TLS each holds more, which a job's memory bounds include.
enum class PeerLinks { kPlain, kTls };

nlohmann::json job_json(const JobStatus& job, PeerLinks links,
                        JobDetail detail = JobDetail::kWithGangs);

// The "result" of a job that is done, but for the mantissa's size and digest.
nlohmann::json result_json(const JobStatus& job);

struct NodeLoad {
  bool busy = false;  // For anyone's job.
  bool disk_full = false;
  std::vector<JobId> jobs;  // Those that the caller may see.
};

nlohmann::json node_json(const NodeStatus& node, const Rates& rates, const NodeLoad& load);

// A reason may quote input that is not UTF-8, which this replaces.
std::string to_text(const nlohmann::json& value);

// One line.
HttpResponse json_response(const nlohmann::json& value);

}  // namespace harrow
