// Memory straight from the system, for tensors.
#pragma once

#include <span>
#include <stop_token>

#include "base/units.h"

namespace harrow {

inline constexpr Bytes kHugePageBytes = 2 * MiB;

// Zeroed memory that starts on a huge page, and is in such pages wherever the system grants them.
// Tiles are gathered with large strides, which on small pages miss the TLB at every row. Give it
// back with munmap. Throws Unavailable.
std::byte* map_huge_pages(Bytes bytes);

// Of such a mapping only the `first` bytes will be touched, so no huge page may reach beyond them.
void use_only(std::span<std::byte> pages, Bytes first);

// Has the system supply these pages now, instead of at their first use. Their content stays, and
// other threads may be using them. This only tunes, so it may fail.
void supply_pages(std::span<std::byte> pages, std::stop_token stop);

// For memory that is not yet touched, and that any of the caller's cores may come to use. If those
// are on several NUMA nodes, its pages are dealt among them in turn, so that all their memory
// controllers share the work. Otherwise, or if the system refuses, pages stay near their first
// user.
void interleave_among_own_numa_nodes(std::span<std::byte> pages);

}  // namespace harrow
