// How many threads, streams and bytes of socket buffers a member's links get.
#pragma once

#include "wire/gang.h"

namespace harrow::wire {

unsigned link_threads(const GangSpec& spec);

// For each of its links. A link gets the lesser of what its two ends want.
unsigned streams_wanted(const GangSpec& spec);

// For each direction of each stream.
Bytes stream_buffer_bytes(const GangSpec& spec);

}  // namespace harrow::wire
