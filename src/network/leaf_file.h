// A network's values as nodes keep them: real or complex doubles that can be read by offset, with a
// checksum for each page (docs/formats/network.md). Each file has a random identity, which those
// cover. So a disk that loses a write cannot give another job's page in place of this one's.
#pragma once

#include <bit>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/element.h"
#include "base/file.h"

namespace harrow {

bool all_real(std::span<const Complex> values);

// The bytes of a leaf file, wherever they are. Several threads may read at once.
class LeafSource {
 public:
  using Check = std::function<void()>;

  virtual ~LeafSource() = default;
  virtual Bytes size() const = 0;
  // Fills `into` and calls `check`. If that throws Corrupt, it may try another copy.
  virtual void read(Bytes offset, std::span<std::byte> into, const Check& check) = 0;
};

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

  LeafFile with_identity(std::optional<std::uint64_t> expected) const {
    LeafFile same = *this;
    same.identity = expected;
    return same;
  }

  Path path;
  std::optional<std::uint64_t> identity;
  std::shared_ptr<LeafSource> source;  // If it is on other nodes. `path` then only names it.
};

// A tensor that stays in the memory of the engine's caller, who keeps it there while the job runs.
// Only a leaf file in a ScratchVolume can refer to one.
struct LentArray {
  std::uint64_t address = 0;
  std::uint64_t elements = 0;
  std::uint32_t parts = 1;  // The doubles of each.
  bool has_imaginary_part = false;
  bool has_sign_bit = false;
  double squares = 0;  // Their sum.

  const double* numbers() const { return std::bit_cast<const double*>(address); }
};

// Writes a leaf file: tensor after tensor, each in row-major order.
class LeafWriter {
 public:
  explicit LeafWriter(const LeafFile& leaf_file);

  void append(std::span<const Complex> values);
  void end_tensor();
  void add_lent_tensor(const LentArray& array);
  void finish();

  // Real if no value so far has had an imaginary part.
  ElementType element() const { return element_; }

 private:
  void end_page();
  void write_pages();

  File file_;
  std::uint64_t identity_;
  std::vector<double> unwritten_;  // Whole pages, with their checksums.
  std::uint64_t filled_ = 0;       // Words of the last of those.
  std::vector<std::uint64_t> tensor_ends_;
  // The elements at which it goes from real numbers to complex ones, then back, and so on.
  std::vector<std::uint64_t> changes_;
  std::vector<LentArray> lent_;  // By tensor, up to the last that is lent.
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

  // Null if the tensor lies in the file. read() serves either kind.
  const LentArray* lent(std::size_t tensor) const {
    return tensor < lent_.size() && lent_[tensor].address != 0 ? &lent_[tensor] : nullptr;
  }

  // Of the file, with its lent tensors.
  Bytes size() const;

  // The next read() goes to the file.
  void forget() { at_hand_ = {}; }

  // Forgets the first `tensors`, so that the next one has the number 0.
  void skip(std::size_t tensors);

  // Checks the whole file.
  void read_through();

 private:
  struct Stretch {
    std::uint64_t first_element = 0;
    std::uint64_t first_word = 0;
  };

  void turn_to(std::uint64_t element);
  void load_page(std::uint64_t page);

  std::string name_;
  std::shared_ptr<LeafSource> source_;
  std::uint64_t identity_ = 0;
  std::uint64_t first_element_ = 0;
  std::vector<std::uint64_t> tensor_ends_;
  std::vector<LentArray> lent_;
  std::vector<Stretch> stretches_;  // Real and complex in turn, and then the end.
  std::vector<Complex> page_;       // As on the disk, with its checksum.
  std::vector<Complex> widened_;
  std::span<const Complex> at_hand_;  // In one of those two.
  std::uint64_t at_hand_from_ = 0;
};

}  // namespace harrow
