// The running sum of a range of slices, in its sum file (docs/formats/sum.md). Terms are added in
// the order of their slices, whatever the gang.
#pragma once

#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/file.h"
#include "plan/block_map.h"
#include "plan/plan.h"
#include "tensor/magnitude.h"

namespace harrow {

// The whole output is row-major over `outer` and then `chunk`. Slices that agree on the sliced open
// modes add into the same *section* of it. With environments there is one section, which holds all
// the outputs: see environments.h.
struct SumLayout {
  explicit SumLayout(const Plan& plan);

  std::uint64_t first_chunk(std::uint64_t slice) const {
    return slice / slices_per_section * chunks_per_section;
  }
  // One past the last chunk that the slices before `slice` add into.
  std::uint64_t chunks_before(std::uint64_t slice) const {
    return divide_up(slice, slices_per_section) * chunks_per_section;
  }

  // The chunks of a range that have been added into by the time that `slice` is under way.
  BlockRange chunks_begun(SliceRange range, std::uint64_t slice) const;

  bool has_environments() const { return !output_starts.empty(); }

  Bytes chunk_bytes() const { return chunk_elements * size_of(element); }
  Bytes record_bytes() const;  // Of one chunk, in a sum file.

  ElementType element;  // Doubles, in whatever precision the terms were computed.
  bool audited;         // No second run would show a fault in it.
  Modes outer;
  Modes chunk;
  std::uint64_t chunk_elements = 1;
  std::uint64_t chunks_per_section = 1;
  std::uint64_t slices_per_section = 1;
  std::vector<std::uint64_t> output_starts;  // The first chunk of each, and then the end.
};

// Chunks are numbered over the whole output. The latest one stays in memory, so that summing a
// small output costs no I/O.
//
// A chunk is written again for each term, so a disk that loses a write gives an earlier version,
// whose checksum is sound. The *fingerprint* shows that. It is the sum of the checksums written,
// less those read in order to be written again, and so the sum of those that the file must hold.
//
// An audited sum makes each addition twice, and checks the chunk in memory against its checksum
// before it uses it. It throws Miscalculated if either fails.
class RangeSum {
 public:
  // `file` is empty, or is a whole sum file of this range.
  RangeSum(const SumLayout& layout, SliceRange range, File file);

  std::uint64_t first_chunk() const { return first_chunk_; }

  // Adds to one chunk. No chunk may be skipped on first use.
  void add(std::uint64_t chunk, const Part& term);

  // Makes zeros of the chunks that have not been used, so that any may be added to.
  void start_all();

  // Of the chunks [first, end) taken together, as joined() gives it.
  Magnitude magnitude_of(std::uint64_t first, std::uint64_t end);

  // Valid until the next call. Throws Corrupt if the file does not hold it intact.
  const Part& read(std::uint64_t chunk);

  // Of all that has been added or restored here.
  Checksum fingerprint() const;

  // What read() and magnitude_of() have given may be used only after this. They must have given
  // every chunk equally often since the last call. Throws Corrupt if any was not of that sum.
  void confirm_reads(Checksum fingerprint);

  // Counts the reads of another thread, which had the same file open.
  void include_reads(const RangeSum& other);

  // Appends a chunk as it was once read.
  void restore(std::uint64_t chunk, const Part& sum);

  void flush();

 private:
  void start(std::uint64_t chunk);
  void hold(std::uint64_t chunk);
  void add_twice(const Part& term);
  void note_change();
  void check_held() const;
  Checksum current_checksum() const;
  Checksum record_checksum(std::uint64_t chunk) const;

  const SumLayout& layout_;
  SliceRange range_;
  File file_;
  std::uint64_t first_chunk_;
  std::uint64_t end_chunk_;  // Those before it have been started.

  std::optional<std::uint64_t> held_;
  bool changed_ = false;
  Checksum held_checksum_ = 0;  // Unless it has changed, in a sum that is not audited.
  Checksum unchanged_ = 0;      // The fingerprint, but for a chunk that has.
  std::uint64_t reads_ = 0;
  Checksum checksums_read_ = 0;
  std::vector<std::byte> elements_;
  std::vector<std::byte> twin_;  // For the second addition.
  Part part_;
};

}  // namespace harrow
