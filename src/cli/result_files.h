// Saves a result as an .npy file (docs/command-line.md). Each is synced, since the user may delete
// the job next.
#pragma once

#include <optional>

#include "cli/result_entries.h"

namespace harrow {

Complex shifted_by(Complex mantissa, std::int64_t bits);

// Whether every entry, divided by 2^exp2, keeps all digits of its larger part as a double.
bool can_share_exponent(const ResultEntries& entries, std::int64_t exp2);
// One that they can share, if there is any. It is their own, if they all have the same.
std::optional<std::int64_t> shared_exponent(const ResultEntries& entries);

// The entries divided by 2^exp2. With no `exp2`, records of mantissa and exp2, on which numpy
// refuses arithmetic.
void save_entries(const ResultEntries& entries, std::optional<std::int64_t> exp2, const Path& path);
// The records of docs/formats/samples.md, without environments.
void save_sample_records(const ResultEntries& entries, const Path& path);
// Byte for byte.
void save_copy(const File& source, const Path& path);

}  // namespace harrow
