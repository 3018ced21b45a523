// How a result reaches the user: as text or JSON on standard output, and as an .npy file.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/file.h"
#include "cli/command.h"

namespace harrow {

// `summary` is a job's "result" in the API, and `mantissa_file` holds raw elements of its "dtype".
ExitCode report_result(nlohmann::json summary, const Path& mantissa_file,
                       const ResultOutput& output);

// Whether report_result() gives the user all of it, printed or saved.
bool reports_whole_result(const nlohmann::json& summary, const ResultOutput& output);

// mantissa * 2^exp2 in decimal, however large or small: "3.14159265359e+1737".
std::string format_scaled(double mantissa, std::int64_t exp2);

}  // namespace harrow
