#include "store/shards/shard_names.h"

#include <cstring>
#include <sstream>

#include "store/folders.h"

namespace harrow::store {

std::string shard_file_name(const ShardName& name) {
  return fmt::format("{}-{}-of-{}", name.rank, name.shard, name.shards);
}

std::string shard_target(const NodeId& node, const ShardName& name) {
  return fmt::format("/cluster/nodes/{}/shards/{}/{}", url_escape(node.value),
                     checkpoint_name(name.checkpoint), shard_file_name(name));
}

std::string checkpoint_name(const CheckpointId& checkpoint) {
  return fmt::format("{}.{}.{}", checked_name(checkpoint.job), checkpoint.epoch, checkpoint.number);
}

std::optional<CheckpointId> parse_checkpoint_name(const std::string& name) {
  CheckpointId checkpoint;
  std::istringstream fields(name);
  char dot = 0;
  std::getline(fields, checkpoint.job.value, '.') >> checkpoint.epoch.value >> dot >>
      checkpoint.number;
  if (!is_safe_name(checkpoint.job.value) || checkpoint_name(checkpoint) != name) return {};
  return checkpoint;
}

std::optional<ShardName> parse_shard_name(const Path& path) {
  const auto checkpoint = parse_checkpoint_name(path.parent_path().filename());
  if (!checkpoint) return {};
  ShardName name{*checkpoint};
  std::istringstream fields(path.filename());
  fields >> name.rank;
  fields.ignore(std::strlen("-")) >> name.shard;
  fields.ignore(std::strlen("-of-")) >> name.shards;
  if (shard_file_name(name) != path.filename()) return {};
  return name;
}

}  // namespace harrow::store
