// Keeps secrets out of folders that another user of the host has prepared. In a place such as /tmp
// anyone may make a name first, and fill it with files and links of their own.
//
// Root is trusted, and so is whoever was given a folder on the way by its owner or group. All these
// throw Refused.
#pragma once

#include "base/file.h"

namespace harrow {

// Refuses a path that any user could have made, or could still replace. Links are followed, and
// what does not exist passes.
void check_not_planted(const Path& path);

// Makes the folder if need be. Refuses one that is another user's, or that every user may write in.
void make_own_folder(const Path& folder);

// The same, but closes the folder to everyone else. If it was open, nothing in it may be another's.
void make_private_folder(const Path& folder);

}  // namespace harrow
