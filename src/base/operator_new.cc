// The program's `operator new` and `operator delete`: the C library's, but for base/confinement.h
// and base/heap_holes.h. The forms for arrays, and those that throw nothing, call these. They are
// weak, and alone in their file, so that a sanitizer or a test can put its own in their place.
#include <malloc.h>

#include <algorithm>
#include <cstdlib>

#include "base/confinement.h"
#include "base/heap_holes.h"

namespace {

using harrow::Bytes;
using harrow::Confinement;

// With the allocator's own word in front of it.
Bytes footprint_of(void* block) {
  return ::malloc_usable_size(block) + sizeof(std::size_t);
}

}  // namespace

// A block takes no memory until it is written to, so it can be counted after it has been found.
[[gnu::weak]] void* operator new(std::size_t size) {
  harrow::note_allocation(size);
  void* const block = std::malloc(size == 0 ? 1 : size);
  if (Confinement* const confinement = Confinement::current()) {
    try {
      confinement->take(block ? footprint_of(block) : std::min<Bytes>(size, Bytes{1} << 60));
    } catch (const harrow::Breach&) {
      std::free(block);
      throw;
    }
  }
  if (!block) throw std::bad_alloc();
  return block;
}

[[gnu::weak]] void operator delete(void* block) noexcept {
  Confinement* const confinement = Confinement::current();
  if (confinement && block) confinement->give_back(footprint_of(block));
  std::free(block);
}

[[gnu::weak]] void operator delete(void* block, std::size_t) noexcept {
  operator delete(block);
}
