#include "cli/slurm_rack.h"

#include <algorithm>
#include <cstdlib>
#include <string_view>

namespace harrow {

// The pattern, such as "switch.switch.node", has a dot for each switch. A host's name may have
// more.
std::string slurm_rack() {
  const char* address = std::getenv("SLURM_TOPOLOGY_ADDR");
  const char* pattern = std::getenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  if (!address || !pattern) return "";
  auto switches = std::ranges::count(std::string_view(pattern), '.');
  std::string rack;
  for (const char letter : std::string_view(address)) {
    if (letter == '.' && --switches == 0) return rack;
    rack += letter;
  }
  return "";
}

}  // namespace harrow
