#include "execute/range_sum.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "base/pages.h"
#include "base/scratch_volume.h"
#include "execute/accuracy/auditing.h"
#include "execute/tunables.h"
#include "plan/geometry.h"
#include "tensor/dither.h"

namespace harrow {
namespace {

constexpr std::uint64_t kSumFormat = 1;

struct Trailer {
  Magnitude magnitude;
  Checksum checksum = 0;
};

// Chunks are about as large as the mean leaf, so that rounding up at most doubles the sum.
void lay_out_environments(const Plan& plan, SumLayout& layout) {
  const std::vector<Indices>& environments = plan.program.environments;
  double elements = 0;
  for (const Indices& axes : environments) elements += count_elements(plan.network, axes);
  layout.chunk_elements = std::min<double>(elements / environments.size(), kSumChunkElements);
  if (plan.program.krylov) {
    layout.element = ElementType::kComplex128;  // A real row has complex eigenvalues too.
    layout.chunk_elements =
        std::max<std::uint64_t>(layout.chunk_elements, plan.program.krylov->eigenvalues);
  }
  layout.output_starts = {0, 1};
  for (const Indices& axes : environments) {
    const auto size = static_cast<std::uint64_t>(count_elements(plan.network, axes));
    layout.output_starts.push_back(layout.output_starts.back() +
                                   divide_up(size, layout.chunk_elements));
  }
  layout.chunks_per_section = layout.output_starts.back();
  layout.slices_per_section = plan.slices;
}

}  // namespace

SumLayout::SumLayout(const Plan& plan)
    : element(plan.program.element),
      audited(plan.checks.audited && plan.checks.rounding_bound > 0) {
  const Program& program = plan.program;
  if (!program.environments.empty()) {
    lay_out_environments(plan, *this);
    return;
  }
  const Value& result = program.values[program.result];
  for (Mode mode : program.sliced) {
    const bool open = std::ranges::count(plan.network.output, program.origins[mode.id].index) > 0;
    HARROW_CHECK(!open || slices_per_section == 1);
    if (open) {
      outer.push_back(mode);
    } else {
      slices_per_section *= mode.size;
    }
  }

  Modes leading = result.modes;
  while (leading.size() > result.piece_modes &&
         chunk_elements * leading.back().size <= kSumChunkElements) {
    chunk_elements *= leading.back().size;
    chunk.insert(chunk.begin(), leading.back());
    leading.pop_back();
  }
  leading = followed_by(result.block_modes, leading);
  chunks_per_section = volume(leading);
  outer = followed_by(outer, leading);
}

BlockRange SumLayout::chunks_begun(SliceRange range, std::uint64_t slice) const {
  if (has_environments()) return {0, chunks_per_section};
  if (slice == range.begin) return {};
  return {first_chunk(range.begin), chunks_before(slice)};
}

Bytes SumLayout::record_bytes() const {
  return chunk_bytes() + sizeof(Trailer);
}

RangeSum::RangeSum(const SumLayout& layout, SliceRange range, File file)
    : layout_(layout),
      range_(range),
      file_(std::move(file)),
      first_chunk_(layout.first_chunk(range.begin)),
      end_chunk_(first_chunk_ + file_.size() / layout_.record_bytes()),
      elements_(layout.chunk_bytes()),
      part_{elements_.data()} {
  const Bytes size = (layout.chunks_before(range.end) - first_chunk_) * layout.record_bytes();
  if (size >= kHugePageBytes && file_.size() == 0) scratch::reserve_memory(file_, size);
}

void RangeSum::add(std::uint64_t chunk, const Part& term) {
  if (chunk == end_chunk_) start(chunk);
  hold(chunk);
  if (!changed_) unchanged_ -= held_checksum_;
  const DitherScope of_chunk(chunk);
  if (layout_.audited) return add_twice(term);
  add_to(layout_.element, part_, term, layout_.chunk_elements);
  note_change();
}

// In this order, the chunk has a checksum or a twin at every moment.
void RangeSum::add_twice(const Part& term) {
  twin_ = elements_;
  Part twin{twin_.data(), part_.magnitude};
  check_held();
  add_to(layout_.element, twin, term, layout_.chunk_elements);
  add_to(layout_.element, part_, term, layout_.chunk_elements);
  note_change();
  if (twin_ != elements_ || twin.magnitude != part_.magnitude) fail_repetition();
}

void RangeSum::note_change() {
  changed_ = true;
  if (layout_.audited) held_checksum_ = record_checksum(*held_);
}

Checksum RangeSum::current_checksum() const {
  return changed_ && !layout_.audited ? record_checksum(*held_) : held_checksum_;
}

void RangeSum::check_held() const {
  if (layout_.audited && held_ && record_checksum(*held_) != held_checksum_) fail_memory();
}

void RangeSum::start_all() {
  while (end_chunk_ < layout_.chunks_before(range_.end)) start(end_chunk_);
}

Magnitude RangeSum::magnitude_of(std::uint64_t first, std::uint64_t end) {
  Magnitude whole = read(first).magnitude;
  while (++first < end) whole = joined(whole, read(first).magnitude);
  return whole;
}

const Part& RangeSum::read(std::uint64_t chunk) {
  hold(chunk);
  ++reads_;
  checksums_read_ += current_checksum();
  return part_;
}

Checksum RangeSum::fingerprint() const {
  return unchanged_ + (changed_ ? current_checksum() : 0);
}

void RangeSum::confirm_reads(Checksum fingerprint) {
  check_held();
  const std::uint64_t chunks = std::max<std::uint64_t>(end_chunk_ - first_chunk_, 1);
  const std::uint64_t reads = std::exchange(reads_, 0);
  if (reads % chunks != 0 || std::exchange(checksums_read_, 0) != reads / chunks * fingerprint) {
    throw Corrupt("the disk has lost a write to the sum of slices {} to {}", range_.begin,
                  range_.end);
  }
}

void RangeSum::include_reads(const RangeSum& other) {
  reads_ += other.reads_;
  checksums_read_ += other.checksums_read_;
}

void RangeSum::hold(std::uint64_t chunk) {
  hang_detection::tick();
  if (held_ == chunk) return;
  flush();
  held_.reset();
  const Bytes offset = (chunk - first_chunk_) * layout_.record_bytes();
  const auto bytes = std::span(elements_);
  Trailer trailer;
  file_.read(offset, bytes);
  file_.read(offset + bytes.size(), std::as_writable_bytes(std::span(&trailer, 1)));
  part_.magnitude = trailer.magnitude;
  if (trailer.checksum != record_checksum(chunk)) {
    throw Corrupt("the sum of slices {} to {} fails its checksum at chunk {}", range_.begin,
                  range_.end, chunk);
  }
  held_ = chunk;
  held_checksum_ = trailer.checksum;
}

void RangeSum::restore(std::uint64_t chunk, const Part& sum) {
  start(chunk);
  std::copy_n(sum.data, elements_.size(), elements_.data());
  part_.magnitude = sum.magnitude;
  note_change();
}

void RangeSum::flush() {
  check_held();
  if (!changed_) return;
  const Bytes offset = (*held_ - first_chunk_) * layout_.record_bytes();
  const auto bytes = std::span(elements_);
  const Trailer trailer{part_.magnitude, current_checksum()};
  file_.write(offset, bytes);
  file_.write(offset + bytes.size(), std::as_bytes(std::span(&trailer, 1)));
  held_checksum_ = trailer.checksum;
  unchanged_ += held_checksum_;
  changed_ = false;
}

void RangeSum::start(std::uint64_t chunk) {
  HARROW_CHECK(chunk == end_chunk_);
  flush();
  std::ranges::fill(elements_, std::byte());
  part_.magnitude = {};
  held_ = end_chunk_++;
  note_change();
}

// The checksum also covers the range and the chunk, so that a misplaced record is detected.
Checksum RangeSum::record_checksum(std::uint64_t chunk) const {
  const std::uint64_t identity[] = {kSumFormat, range_.begin, range_.end, chunk};
  Checksum sum = checksum(std::as_bytes(std::span(identity)));
  sum = checksum(std::as_bytes(std::span(&part_.magnitude, 1)), sum);
  return checksum(elements_, sum);
}

}  // namespace harrow
