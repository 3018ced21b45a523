#include "node/folder_format.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/version.h"
#include "ledger/cluster_stamp.h"
#include "ledger/format_key.h"

namespace harrow {
namespace {

constexpr char kFormatFile[] = "format";
constexpr char kOwnerFile[] = "node";
constexpr char kClusterFile[] = "cluster";
constexpr char kStoreFolder[] = "store";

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

// Returns the store's cluster, if it has one.
std::optional<ClusterId> check_store_cluster(const Path& folder) {
  const auto own = read_mark<ClusterId>(folder / kClusterFile);
  const auto stores = read_mark<ClusterId>(folder / kStoreFolder / kClusterFile);
  if (!own || !stores || own == stores) return stores;
  throw Refused(
      "{} belongs to cluster {:016x}, and the folder around it to cluster {:016x}; give this node "
      "its "
      "own store, or an empty one",
      (folder / kStoreFolder).string(), stores->value, own->value);
}

}  // namespace

void check_folder_format(const Path& folder) {
  const auto mark = read_mark<Version>(folder / kFormatFile);
  if (!mark || can_open(mark->format)) return;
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

void check_folder(const Path& folder, const NodeId& node) {
  check_folder_format(folder);
  check_folder_owner(folder, node);
  check_folder_owner(folder / kStoreFolder, node);
  check_store_cluster(folder);
}

void claim_folder(const Path& folder, const NodeId& node) {
  check_folder(folder, node);
  const std::optional<ClusterId> cluster = check_store_cluster(folder);
  write_if_missing(folder / kFormatFile, version_of(kOldestPeerFormat));  // See Upgrade.
  write_if_missing(folder / kOwnerFile, node);
  // Unless this is written, the node could join another cluster, which would collect the store.
  if (cluster && !read_mark<ClusterId>(folder / kClusterFile)) {
    write_file_durably(folder / kClusterFile, encode(*cluster));
  }
}

bool mark_store(const Path& folder) {
  const auto node = read_mark<NodeId>(folder / kOwnerFile);
  const auto cluster = read_mark<ClusterId>(folder / kClusterFile);
  if (!node || !cluster) return false;
  write_if_missing(folder / kStoreFolder / kOwnerFile, *node);
  write_if_missing(folder / kStoreFolder / kClusterFile, *cluster);
  return true;
}

void Upgrade::follow(Ledger& ledger) {
  if (done_) return;
  const Version own = own_version();
  if (active_format() < own.format) raise_active_format(advance_format(ledger, own));
  const std::uint32_t active = active_format();
  const auto mark = read_mark<Version>(folder_ / kFormatFile);
  if (mark && mark->format < active)
    write_file_durably(folder_ / kFormatFile, encode(version_of(active)));
  done_ = active >= own.format;
}

}  // namespace harrow
