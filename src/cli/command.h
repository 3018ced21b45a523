// What all commands share: how they print, and how they end (docs/command-line.md).
#pragma once

#include <fmt/format.h>

#include <string_view>

#include "base/file.h"
#include "cli/printable.h"
#include "embedded/exit_code.h"

namespace harrow {

enum class Format { kText, kJson };

struct ResultOutput {
  Format format = Format::kText;
  // The files to save, each empty for none. The value and the mantissa exclude each other.
  Path value_file;
  Path mantissa_file;
  Path low_parts_file;
  Path environments_file;  // See docs/formats/environments.md.

  const Path& npy_file() const { return value_file.empty() ? mantissa_file : value_file; }
};

inline void print_failure(std::string_view sentence) {
  fmt::print(stderr, "harrow: {}\n", printable(sentence));
}

}  // namespace harrow
