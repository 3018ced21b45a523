// A network with its values, as users write it: an .npz file (docs/formats/network.md).
//
// It may be far larger than a node's memory, so it is only ever streamed. `unpack_network` checks
// it and rewrites the values as a leaf file: plain doubles that can be read by offset.
#pragma once

#include <optional>

#include "base/file.h"
#include "network/leaf_file.h"
#include "network/network.h"
#include "network/npy.h"

namespace harrow {

// What a node can afford to unpack. Anything beyond is refused before it is inflated.
struct NetworkLimits {
  Bytes memory = 16 * GiB;             // More throws TooLarge.
  Bytes value_bytes = Bytes{1} << 50;  // Of the leaf file.
  Bytes free_bytes = Bytes{1} << 50;   // Likewise, but only for now: more throws Unavailable.
  std::optional<Bytes> quota_bytes;    // Likewise, for this user.
};

// Whether it is an .npz file, and not the JSON alone. Throws Refused if there is no such file.
bool holds_values(const Path& file);

// The structure in an .npz file, or in a file that holds the JSON alone, which counts as complex.
// Throws Refused.
Network read_structure(const Path& file);

// Checks every array of `npz` against the structure, and writes the leaf file (not yet synced).
// The same input always gives the same bytes. Throws Refused, naming the tensor at fault.
// An array in Fortran order is kept as it is, and its indices are reversed in the network returned.
Network unpack_network(const Path& npz, const LeafFile& leaf_file,
                       const NetworkLimits& limits = {});

// The arrays of such a file by name, each in the .npy format, wherever they lie.
class NetworkEntries {
 public:
  using Read = std::function<void(const ByteSource&)>;

  virtual ~NetworkEntries() = default;

  // Passes the entry's bytes to `read`, which must take them all. `subject` opens any refusal.
  virtual void read_entry(const std::string& name, std::string_view subject, const Read& read) = 0;
  // The entry's values, if they are finite doubles that need no copy. `read` then takes only its
  // header.
  virtual std::optional<LentArray> lend(const std::string& /*name*/) const { return std::nullopt; }
  virtual Network parse(const std::string& json, const MemoryBudget& budget) const {
    return parse_network(json, budget);
  }
  // A tensor that `inputs` does not list would be left out of the product.
  virtual void require_no_tensor_from(std::size_t /*count*/) const {}

 protected:
  static void with_subject(std::string_view subject, const std::function<void()>& work);
};

Network unpack_network(NetworkEntries& archive, const MemoryBudget& budget,
                       const LeafFile& leaf_file, const NetworkLimits& limits);

}  // namespace harrow
