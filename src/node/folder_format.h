// The file that says which format a node's folder has (docs/formats/versions.md).
#pragma once

#include "base/file.h"

namespace harrow {

// Throws Incompatible. A mark that is missing or damaged passes: disks rot, and no node trusts what
// it finds on its own.
void check_folder_format(const Path& folder);

// Checks, and writes the mark if there is none.
void claim_folder(const Path& folder);

}  // namespace harrow
