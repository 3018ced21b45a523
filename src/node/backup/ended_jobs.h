// Tells which of a backup's ended jobs the ledger still has just so, from a few of their keys.
//
// An ended job changes only in its end, its idempotency key and the calls that claim it, and a
// restore may give its record an origin. Deleting it removes the end. Its result's holders change
// too, but a restore ignores those.
#pragma once

#include <set>

#include "node/backup/folder.h"

namespace harrow::backup {

// Throws Unavailable.
std::set<archive::Subject> unchanged_among(Ledger& ledger, std::span<const Item> saved);

}  // namespace harrow::backup
