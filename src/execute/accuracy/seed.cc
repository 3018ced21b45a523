#include "execute/accuracy/seed.h"

#include "base/checksum.h"
#include "base/hang_detection/tick.h"

namespace harrow {

std::uint64_t seed_of_leaves(const LeafFile& leaf_file) {
  LeafReader leaves(leaf_file);
  ChecksumStream hash;
  for (std::size_t tensor = 0; tensor < leaves.tensors(); ++tensor) {
    for (std::uint64_t done = 0; done < leaves.elements(tensor);) {
      hang_detection::tick();
      const std::span<const Complex> values = leaves.read(tensor, done);
      hash.add(std::as_bytes(values));
      done += values.size();
    }
  }
  return hash.finish();
}

}  // namespace harrow
