// A submission as it arrives. Its body is perhaps one line of JSON options, then an .npz file.
#pragma once

#include <memory>
#include <string>

#include "base/file.h"
#include "ledger/jobs/records.h"
#include "network/network_file.h"
#include "prepare/submission.h"
#include "schedule/planning_turns.h"
#include "wire/http_server.h"

namespace harrow {

struct Upload {
  std::shared_ptr<File> body;
  Checksum checksum = 0;  // Of the body as it arrived.
  Caller caller;
  std::string idempotency_key;  // Empty for none.
  std::string call;             // Likewise. See NewJob.
  std::string sha256;           // Likewise.
  WallTime arrived_at{};
  schedule::PlanningTurn turn =
      schedule::PlanningTurn();  // Without a planner, it is only tried as an instant job.
  bool may_be_instant = false;
  std::string_view options;  // Their line, once it has been cut from `body`.
  std::optional<JobId>
      job;  // In place of a body: the job whose stored submission is to be planned.
  bool may_hide_rounding = false;  // See Submission.
  bool is_part = false;            // See JobRecord.
};

// Throws Corrupt if this node's disk has damaged it. `taken` has been cut from the front of its
// body.
void check_as_it_arrived(const Upload& upload, std::string_view taken);

// Likewise, and throws a 422 if it does not match the digest that its sender gave.
void check_as_it_was_sent(const Upload& upload);

// Returns the options ("{}" if there are none), and leaves the .npz alone in `body`.
// Throws Refused if their line is longer than `limit`.
std::string take_options(File& body, Bytes limit);

// Undoes that, given the options that it has cut.
void put_back_options(File& body, const std::string& options);

// As unpack_network(). The archive's own checksums would pass an earlier job's upload, which the
// disk may give in place of this one, so the body is checked again once it has been read. Throws
// Corrupt.
Network unpack_upload(const Upload& upload, const LeafFile& leaf_file, const NetworkLimits& limits);

// With its owner filled in. Throws Refused, or a 403 for what only an administrator may ask.
Submission read_submission(const Upload& upload, const std::string& options);

// As far as it is known before planning.
JobRecord record_of(const Submission& submission, const Upload& upload);

}  // namespace harrow
