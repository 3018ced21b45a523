// What shards are called, on disk and in requests.
#pragma once

#include "store/shards/shard_code.h"

namespace harrow::store {

inline constexpr char kShardRoute[] = "/cluster/nodes/{node}/shards/{checkpoint}/{shard}";

std::string shard_file_name(const ShardName& name);
std::string shard_target(const NodeId& node, const ShardName& name);

// "JOB.EPOCH.NUMBER", and back.
std::string checkpoint_name(const CheckpointId& checkpoint);
std::optional<CheckpointId> parse_checkpoint_name(const std::string& name);

// From the last two parts of its path.
std::optional<ShardName> parse_shard_name(const Path& path);

}  // namespace harrow::store
