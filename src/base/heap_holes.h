// Keeps freed memory from counting against the cap. The allocator cannot return a hole in its heap
// unasked, and it goes through its holes in turn. So once a burst has left many, even a few small
// blocks that come and go soon make all of them resident again.
#pragma once

#include "base/units.h"

namespace harrow {

// From now on the holes are given back whenever the process has grown by this much. Zero is never.
void give_back_holes_every(Bytes growth);

// For `operator new`, and for those who call a library that allocates. Allocates nothing itself.
void note_allocation(Bytes size);

}  // namespace harrow
