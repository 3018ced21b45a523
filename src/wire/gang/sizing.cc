#include "wire/gang/sizing.h"

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {

unsigned link_threads(const GangSpec& spec) {
  return std::min(spec.threads, kMostLinkThreads);
}

unsigned streams_wanted(const GangSpec& spec) {
  const Rank size = spec.members.size();
  if (size <= 1) return 1;
  const Bytes to_keep_threads_busy = divide_up(kStreamsPerThread * link_threads(spec), size - 1);
  const Bytes with_enough_buffer = link_buffer_bytes(size, spec.memory_cap) / kLeastLinkBuffer;
  return std::min<Bytes>({link_threads(spec), to_keep_threads_busy, with_enough_buffer});
}

Bytes stream_buffer_bytes(const GangSpec& spec) {
  return link_buffer_bytes(spec.members.size(), spec.memory_cap) / streams_wanted(spec);
}

}  // namespace harrow::wire
