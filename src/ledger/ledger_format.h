// The format of the ledger's records. The first node to arrive writes its own, for good.
#pragma once

#include "ledger/ledger.h"

namespace harrow {

// Before a node writes anything else. Throws Incompatible, or Unavailable.
void agree_on_format(Ledger& ledger);

}  // namespace harrow
