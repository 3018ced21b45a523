// A network's values as nodes keep them: plain complex doubles that can be read by offset, with a
// checksum for each page (docs/formats/network.md). Each file has a random identity, which those
// cover. So a disk that loses a write cannot give another job's page in place of this one's.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/element.h"
#include "base/file.h"

namespace harrow {

bool all_real(std::span<const Complex> values);

// Names a leaf file. A job's files get their identities before they are written, and keep them in
// memory: what a disk says of a file cannot vouch for that file.
struct LeafFile {
  // Without an identity, it names whatever file is there.
  LeafFile(Path path, std::optional<std::uint64_t> identity = {})
      : path(std::move(path)), identity(identity) {}

  // For a file that is yet to be written, with one content only.
  static LeafFile fresh(Path path);

  // Moves `other` to this path.
  void replace_with(const LeafFile& other);

  Path path;
  std::optional<std::uint64_t> identity;
};

// Writes a leaf file: tensor after tensor, each in row-major order.
class LeafWriter {
 public:
  explicit LeafWriter(const LeafFile& leaf_file);

  void append(std::span<const Complex> values);
  void end_tensor();
  void finish();

  // Real if no value so far has had an imaginary part.
  ElementType element() const { return element_; }

 private:
  void flush_page();

  File file_;
  std::uint64_t identity_;
  std::vector<Complex> page_;
  std::vector<std::uint64_t> tensor_ends_;
  std::uint64_t elements_ = 0;
  std::uint64_t pages_ = 0;
  ElementType element_ = ElementType::kFloat64;
};

// Reads a leaf file, checking every byte that it hands out. Throws Corrupt. For one thread.
class LeafReader {
 public:
  // With an identity, any other file counts as damaged.
  explicit LeafReader(const LeafFile& leaf_file);

  std::uint64_t identity() const { return identity_; }
  std::size_t tensors() const { return tensor_ends_.size(); }
  std::uint64_t elements(std::size_t tensor) const;

  // Elements of `tensor` from `first` on: at least one, and as many as are at hand. They are valid
  // until the next call.
  std::span<const Complex> read(std::size_t tensor, std::uint64_t first);

  // Forgets the first `tensors`, so that the next one has the number 0.
  void skip(std::size_t tensors);

  // Checks the whole file.
  void read_through();

 private:
  void load_page(std::uint64_t page);

  File file_;
  std::uint64_t identity_ = 0;
  std::uint64_t first_element_ = 0;
  std::vector<std::uint64_t> tensor_ends_;
  std::vector<Complex> page_;
  std::uint64_t page_number_ = UINT64_MAX;
};

}  // namespace harrow
