// What the last survey of each host measured. It is a hint: no answer and no promise rests on it.
#pragma once

#include <map>
#include <string>

#include "ledger/ledger.h"
#include "ledger/nodes/membership.h"

namespace harrow {

struct HostRecord {
  Rates rates;              // Of one of its nodes.
  std::uint32_t crowd = 0;  // How many of its nodes were working at once.
  Seconds measured_at{};    // Since 1970.
};

using HostRates = std::map<std::string, HostRecord>;  // By host.

// Both throw Unavailable. Hosts that are not in `records` keep theirs.
HostRates read_host_rates(Ledger& ledger);
void write_host_rates(Ledger& ledger, const HostRates& records);

// Its pinned rates, and for the others its host's. All may be unknown.
Rates rates_of(const NodeProfile& node, const HostRates& hosts);

}  // namespace harrow
