// How a node writes its log: each line has the time, the level and the node. A message about a job
// says "job ID", and in JSON that id becomes a field too.
#pragma once

#include "base/ids.h"

namespace harrow {

enum class LogFormat { kText, kJson };

// Before any thread starts. SPDLOG_LEVEL in the environment sets the level.
void start_log(const NodeId& node, LogFormat format);

}  // namespace harrow
