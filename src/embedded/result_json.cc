#include "embedded/result_json.h"

#include <cmath>

#include "execute/accuracy/wording.h"

namespace harrow {
namespace {

using nlohmann::json;

json within_atol_json(const WithinAtol& within) {
  return {{"listed", within.listed},
          {"largest_unlisted", within.largest_unlisted ? json(*within.largest_unlisted) : json()},
          {"error_of_others", within.error_of_others}};
}

json problems_json(const Problems& problems, const JobStatus& job) {
  // A larger problem would meet the tolerance even with the worst error.
  const double beyond_doubt =
      std::exp2(problems.log2_error_of_inexact - static_cast<double>(job.result->exp2) -
                std::log2(job.record.tolerance));
  return {{"axes", problems.axes},
          {"inexact", problems.inexact},
          {"listed", problems.listed},
          {"largest_unlisted", problems.inexact > problems.listed.size()
                                   ? problems.largest_unlisted.value_or(beyond_doubt)
                                   : 0},
          {"error_of_inexact", problems.error_of_inexact},
          {"least_error_of_inexact", problems.least_error_of_inexact.value_or(INFINITY)},
          {"log2_error_of_inexact", problems.log2_error_of_inexact},
          {"log2_error_within_atol", problems.log2_error_within_atol.value_or(INFINITY)},
          {"within_atol", problems.within_atol ? within_atol_json(*problems.within_atol) : json()},
          {"one_is_no_zero", problems.one_is_no_zero},
          {"error_of_others", problems.error_of_others}};
}

json samples_json(const SampleVerdicts& samples) {
  return {{"shape", samples.shape}, {"axes", samples.axes}, {"inexact", samples.inexact}};
}

json kind_json(const JobStatus& job) {
  if (job.result->accuracy.samples) return "samples";
  switch (job.record.result_kind) {
    case ResultKind::kValue:
      return "value";
    case ResultKind::kEnvironments:
      return "environments";
    case ResultKind::kReadings:
      return "readings";
    case ResultKind::kMeans:
      return "means";
    case ResultKind::kEigenvalues:
      return "eigenvalues";
    case ResultKind::kUnknown:
      break;
  }
  return job.result->environments == 0 ? json("value") : json();
}

std::string reason_for_alarm(const JobStatus& job) {
  const Accuracy& accuracy = job.result->accuracy;
  std::string reason = explain_inexact(accuracy);
  if (accuracy.precision == Precision::kWide) return reason + "; this was in wide arithmetic";
  const std::optional<StoredSubmission>& submission = job.record.submission;
  if (!submission || submission->why_not_wide.empty()) return reason;
  return reason + "; it does not fit in wide arithmetic: " + submission->why_not_wide;
}

// The errors of a result with low parts are those of both parts together. Most clients read only
// the mantissa, so they are told its error, unless the tolerance has asked for more digits.
void describe_low_parts(const JobStatus& job, json& result) {
  constexpr double kRounding = 0x1p-53;
  const Accuracy& accuracy = job.result->accuracy;
  result["low_parts"] = {{"error_estimate", accuracy.error_estimate},
                         {"log2_error", accuracy.log2_error}};
  const double estimate = accuracy.error_estimate + kRounding;
  if (accuracy.error_estimate == 0 || !(estimate <= job.record.tolerance)) return;
  result["error_estimate"] = estimate;
  result["log2_error"] = accuracy.log2_error + std::log2(estimate / accuracy.error_estimate);
}

}  // namespace

ResultKind result_kind_of(const PlanRequest& request) {
  if (request.asks_for_eigenvalues()) return ResultKind::kEigenvalues;
  if (!request.legend.empty()) return ResultKind::kMeans;
  if (!request.readings.empty()) return ResultKind::kReadings;
  return request.environments ? ResultKind::kEnvironments : ResultKind::kValue;
}

bool begins_with_value(const JobStatus& job) {
  return job.result->environments == 0 || job.record.result_kind == ResultKind::kEnvironments;
}

json stats_json(const JobStatus& job) {
  const JobCosts& costs = job.progress.costs;
  const WallTime now = wall_now();
  return {{"flops", costs.flops},
          {"bytes_sent", costs.bytes_sent},
          {"checkpoint_bytes", costs.checkpoint_bytes},
          {"runs", job.progress.first_attempt.runs + job.shape().runs},
          {"recoveries", job.progress.recoveries},
          {"peak_node_bytes", costs.peak_node_bytes},
          {"planning_seconds", job.record.planning_time.count()},
          {"queued_seconds", job.queued_time(now).count()},
          {"running_seconds", job.running_time(now).count()},
          {"computing_node_seconds", costs.computing.count()},
          {"waiting_node_seconds", costs.waiting.count()},
          {"checkpointing_node_seconds", costs.checkpointing.count()}};
}

json result_json(const JobStatus& job) {
  const JobResult& result = *job.result;
  const Accuracy& accuracy = result.accuracy;
  const bool inexact = accuracy.any_inexactness() != Inexactness::kNone;
  json described{{"kind", kind_json(job)},
                 {"shape", result.shape},
                 {"dtype", is_real(result.element) ? "float64" : "complex128"},
                 {"environments", result.environments},
                 {"exp2", result.exp2},
                 {"error_estimate", accuracy.error_estimate},
                 {"log2_error", accuracy.log2_error},
                 {"tolerance", job.record.tolerance},
                 {"log2_atol", job.record.log2_atol.value_or(-INFINITY)},
                 {"assurance", name_of(accuracy.assurance)},
                 {"exact", accuracy.is_exact},
                 {"may_cancel", accuracy.may_cancel},
                 {"may_underflow", accuracy.may_underflow},
                 {"precision", name_of(accuracy.precision)},
                 {"low_parts", json()},
                 {"inexact", inexact},
                 {"inexact_cause", inexact ? json(name_of(accuracy.any_inexactness())) : json()},
                 {"inexact_reason", inexact ? json(reason_for_alarm(job)) : json()},
                 {"problems", accuracy.problems ? problems_json(*accuracy.problems, job) : json()},
                 {"samples", accuracy.samples ? samples_json(*accuracy.samples) : json()},
                 {"stats", stats_json(job)}};
  if (accuracy.has_low_parts) describe_low_parts(job, described);
  return described;
}

std::string to_text(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace harrow
