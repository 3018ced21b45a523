// Whether the cluster is closed (docs/backup.md) is a subject of the archive, so that a recovery
// neither opens it nor closes it. Its stage grows with each change, and is odd while closed.
// Only a cluster of format 8 has it, and no backup does.
#pragma once

#include "ledger/archive/snapshot.h"

namespace harrow::archive {

inline constexpr std::uint32_t kFirstFormatThatCloses = 8;
inline constexpr char kClosure[] = "closure/";
inline constexpr char kClosureStageKey[] = "backup/closure-stage";

// What that stage needs besides its own key.
Transaction closure_at(Stage stage);

// Closes the cluster, or opens it. For the holder of the backups' turn.
Transaction changing_closure(Ledger& ledger, bool closed);

}  // namespace harrow::archive
