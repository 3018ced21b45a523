#include "node/folder_format.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/version.h"

namespace harrow {
namespace {

constexpr char kMarkFile[] = "format";

std::optional<Version> read_mark(const Path& folder) try {
  return decode<Version>(read_file(folder / kMarkFile));
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

void check_folder_format(const Path& folder) {
  const auto mark = read_mark(folder);
  if (!mark || mark->format == own_version().format) return;
  throw Incompatible(
      "{} was written by Harrow {}, and this is {}; run a release of format {}, or empty the "
      "folder if its cluster is gone",
      folder.string(), mark->text(), own_version().text(), mark->format);
}

void claim_folder(const Path& folder) {
  check_folder_format(folder);
  if (read_mark(folder)) return;
  try {
    write_file_durably(folder / kMarkFile, encode(own_version()));
  } catch (const Unavailable& error) {
    spdlog::warn("this folder's format is not recorded: {}", error.what());
  }
}

}  // namespace harrow
