// The mark of a ledger that may lack confirmed changes, because a recovery could only salvage it
// (docs/archive.md). Nothing can show that all is back, so only the operator clears the mark.
//
// All throw Unavailable.
#pragma once

#include "ledger/ledger.h"

namespace harrow::archive {

// Each has a key of its own, so that a later recovery adds to the mark and takes nothing from it.
enum class Doubt { kLogs, kFiles };

inline constexpr char kTooFewLogs[] =
    "fewer than three of the last voters' logs were read, so confirmed changes may be missing";

Put salvage_mark(Doubt doubt, std::string words);

// Why the ledger is marked. Empty if it is not.
std::string read_salvage_mark(Ledger& ledger);

// Fails while a recovery is still restoring the ledger.
void clear_salvage_mark(Ledger& ledger);

}  // namespace harrow::archive
