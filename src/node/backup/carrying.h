// What a backup takes over from the one that it replaces, so that the folder never restores less.
#pragma once

#include "node/backup/folder.h"

namespace harrow::backup {

// Reads these files through. False if any is damaged.
using Verifier = std::function<bool(const std::vector<Piece>&)>;

// Both items are of one subject. `now` becomes the earlier one if that has more of the job.
// Otherwise it gets each of its checkpoints that it has not passed. False if it is unchanged.
// Nothing damaged is taken, since that would spoil the whole backup.
bool carry_over(const Folder& folder, const Item& earlier, Item& now, const Verifier& are_sound);

}  // namespace harrow::backup
