// Asks a node what it has in use just now.
#pragma once

#include "base/units.h"
#include "wire/call.h"

namespace harrow {

struct Usage {
  Bytes memory_used = 0;
  Bytes disk_free = 0;
};

struct ReadUsage {
  static constexpr char kName[] = "read-usage";
  using Reply = Usage;
};

}  // namespace harrow
