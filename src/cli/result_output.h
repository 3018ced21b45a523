// How a result reaches the user: as text or JSON on standard output, and as an .npy file.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/file.h"
#include "cli/command.h"

namespace harrow {

struct ReportedResult {
  ExitCode code = ExitCode::kSuccess;
  bool is_whole = false;  // All of it was printed or saved.
};

// `summary` is a job's "result" in the API, and `result_file` holds what its route gives.
ReportedResult report_result(const nlohmann::json& summary, const Path& result_file,
                             const ResultOutput& output);

// mantissa * 2^exp2 in decimal, however large or small: "3.14159265359e+1737".
std::string format_scaled(double mantissa, std::int64_t exp2);

}  // namespace harrow
