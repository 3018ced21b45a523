// A network with its values, as users write it: an .npz file (docs/formats/network.md).
//
// It may be far larger than a node's memory, so it is only ever streamed. `unpack_network` checks
// it and rewrites the values as a leaf file: plain complex doubles that can be read by offset.
#pragma once

#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/file.h"
#include "network/network.h"

namespace harrow {

// The structure in an .npz file, or in a file that holds the JSON alone. Throws Refused.
Network read_structure(const Path& file);

// Checks every array of `npz` against the structure, and writes the leaf file (not yet synced).
// The same input always gives the same bytes. Throws Refused, naming the tensor at fault.
Network unpack_network(const Path& npz, const Path& leaf_file);

// Writes a leaf file: tensor after tensor, each in row-major order.
class LeafWriter {
 public:
  explicit LeafWriter(const Path& leaf_file);

  void append(std::span<const Complex> values);
  void end_tensor();
  void finish();

 private:
  void flush_page();

  File file_;
  std::vector<Complex> page_;
  std::vector<Checksum> page_checksums_;
  std::vector<std::uint64_t> tensor_ends_;
  std::uint64_t elements_ = 0;
};

// Reads a leaf file, checking every byte that it hands out. Throws Corrupt. For one thread.
class LeafReader {
 public:
  explicit LeafReader(const Path& leaf_file);

  std::size_t tensors() const { return tensor_ends_.size(); }
  std::uint64_t elements(std::size_t tensor) const;

  // Elements of `tensor` from `first` on: at least one, and as many as are at hand. They are valid
  // until the next call.
  std::span<const Complex> read(std::size_t tensor, std::uint64_t first);

 private:
  File file_;
  std::vector<Checksum> page_checksums_;
  std::vector<std::uint64_t> tensor_ends_;
  std::vector<Complex> page_;
  std::uint64_t page_number_ = UINT64_MAX;
};

}  // namespace harrow
