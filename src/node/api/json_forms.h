// Jobs, results and nodes as clients see them (docs/openapi.yaml).
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "embedded/result_json.h"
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

struct NodeLoad {
  bool busy = false;  // For anyone's job.
  bool disk_full = false;
  std::vector<JobId> jobs;  // Those that the caller may see.
};

nlohmann::json node_json(const NodeStatus& node, const Rates& rates, const NodeLoad& load);

// One line.
HttpResponse json_response(const nlohmann::json& value);

}  // namespace harrow
