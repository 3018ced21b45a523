#include "store/shard_names.h"

#include <sstream>

#include "store/folders.h"

namespace harrow::store {

std::string shard_target(const NodeId& node, const ShardName& name) {
  return fmt::format("/cluster/nodes/{}/shards/{}/{}-{}-of-{}", url_escape(node.value),
                     checkpoint_name(name.checkpoint), name.rank, name.shard, name.shards);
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

}  // namespace harrow::store
