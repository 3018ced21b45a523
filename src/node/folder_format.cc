#include "node/folder_format.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/version.h"

namespace harrow {
namespace {

constexpr char kFormatFile[] = "format";
constexpr char kOwnerFile[] = "node";

template <typename Mark>
std::optional<Mark> read_mark(const Path& file) try {
  return decode<Mark>(read_file(file));
} catch (const Error&) {
  return std::nullopt;
}

template <typename Mark>
void write_if_missing(const Path& file, const Mark& mark) {
  if (read_mark<Mark>(file)) return;
  try {
    write_file_durably(file, encode(mark));
  } catch (const Unavailable& error) {
    spdlog::warn("this folder's {} is not recorded: {}", file.filename().string(), error.what());
  }
}

}  // namespace

void check_folder_format(const Path& folder) {
  const auto mark = read_mark<Version>(folder / kFormatFile);
  if (!mark || mark->format == own_version().format) return;
  throw Incompatible(
      "{} was written by Harrow {}, and this is {}; run a release of format {}, or empty the "
      "folder if its cluster is gone",
      folder.string(), mark->text(), own_version().text(), mark->format);
}

void check_folder_owner(const Path& folder, const NodeId& node) {
  const auto owner = read_mark<NodeId>(folder / kOwnerFile);
  if (!owner || *owner == node) return;
  throw Refused(
      "{} belongs to node {}, and this is node {}; start it with --id {}, or give it an empty "
      "folder",
      folder.string(), *owner, node, *owner);
}

void claim_folder(const Path& folder, const NodeId& node) {
  check_folder_format(folder);
  check_folder_owner(folder, node);
  write_if_missing(folder / kFormatFile, own_version());
  write_if_missing(folder / kOwnerFile, node);
}

}  // namespace harrow
