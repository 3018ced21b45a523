// What all commands share: how they print, and how they end (docs/command-line.md).
#pragma once

#include <fmt/format.h>

#include <string_view>

#include "base/file.h"
#include "cli/printable.h"

namespace harrow {

enum class ExitCode { kSuccess = 0, kFailure = 1, kRefused = 2, kUnavailable = 3, kInexact = 4 };

enum class Format { kText, kJson };

struct ResultOutput {
  Format format = Format::kText;
  Path npy_file;           // Empty for none.
  Path environments_file;  // Likewise. See docs/formats/environments.md.
};

inline void print_failure(std::string_view sentence) {
  fmt::print(stderr, "harrow: {}\n", printable(sentence));
}

}  // namespace harrow
