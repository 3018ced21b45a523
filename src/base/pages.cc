#include "base/pages.h"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <filesystem>

#include "base/cores.h"
#include "base/error.h"

namespace harrow {
namespace {

constexpr unsigned kMostNumaNodes = 64;

// One bit for each that has a core of the calling thread.
std::uint64_t own_numa_nodes() {
  const std::vector<unsigned> cores = allowed_cores();
  std::uint64_t nodes = 0;
  std::error_code ignored;
  for (unsigned node = 0; node < kMostNumaNodes; ++node) {
    const std::filesystem::path folder = fmt::format("/sys/devices/system/node/node{}", node);
    const auto has = [&](unsigned core) {
      return exists(folder / fmt::format("cpu{}", core), ignored);
    };
    if (exists(folder, ignored) && std::ranges::any_of(cores, has))
      nodes |= std::uint64_t{1} << node;
  }
  return nodes;
}

}  // namespace

// Maps a huge page too much, and gives back what lies before the first boundary and after the end.
std::byte* map_huge_pages(Bytes bytes) {
  bytes = round_up(bytes, ::sysconf(_SC_PAGESIZE));
  void* mapping = ::mmap(nullptr, bytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) {
    throw Unavailable("the system will not lend {} of memory", format_bytes(bytes));
  }
  const auto address = reinterpret_cast<std::uintptr_t>(mapping);
  const Bytes before = round_up(address, kHugePageBytes) - address;
  std::byte* start = static_cast<std::byte*>(mapping) + before;
  if (before > 0) ::munmap(mapping, before);
  ::munmap(start + bytes, kHugePageBytes - before);
  ::madvise(start, bytes, MADV_HUGEPAGE);
  return start;
}

void use_only(std::span<std::byte> pages, Bytes first) {
  const Bytes end = round_up(first, ::sysconf(_SC_PAGESIZE));
  ::madvise(pages.data(), end, MADV_HUGEPAGE);
  if (end < pages.size()) ::madvise(&pages[end], pages.size() - end, MADV_NOHUGEPAGE);
}

void supply_pages(std::span<std::byte> pages, std::stop_token stop) {
  for (Bytes offset = 0; offset < pages.size() && !stop.stop_requested();
       offset += kHugePageBytes) {
    const Bytes size = std::min(kHugePageBytes, pages.size() - offset);
    if (::madvise(&pages[offset], size, MADV_POPULATE_WRITE) != 0) return;
  }
}

void interleave_among_own_numa_nodes(std::span<std::byte> pages) {
  const std::uint64_t nodes = own_numa_nodes();
  if (std::popcount(nodes) < 2) return;
  ::syscall(SYS_mbind, pages.data(), pages.size(), MPOL_INTERLEAVE, &nodes, kMostNumaNodes + 1, 0);
}

}  // namespace harrow
