#include "cli/node_resources.h"

namespace harrow {

Rates PinnedRates::rates() const {
  return {.flops_per_core = core_flops.value_or(0),
          .run_flops_per_core = core_flops.value_or(0),
          .memory_bytes_per_core = core_flops ? kNominalRates.memory_bytes_per_core : 0,
          .network_bytes_per_node = network.value_or(0),
          .network_bytes_per_link = network.value_or(0),
          .disk_bytes_per_node = disk.value_or(0),
          .network_load = network ? kNominalRates.network_load : 0};
}

}  // namespace harrow
