#include "execute/operations/load.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "base/hang_detection/tick.h"
#include "execute/accuracy/guarding.h"
#include "execute/accuracy/rounding_mode.h"
#include "execute/transpose.h"
#include "execute/tunables.h"
#include "execute/wide/leaves.h"
#include "network/norms/wide_numbers.h"
#include "tensor/guards/fold.h"
#include "tensor/noise.h"

namespace harrow {
namespace {

using Place = ArrayMap::Place;

// A sum that is rounded only once, at the end. Every run takes a leaf's traces alike, so no check
// could see what they lost on the way. It is held as parts whose digits do not overlap, in
// ascending order, and there are seldom more than two (Shewchuk's expansions, as in Python's fsum).
// Long doubles keep them from overflowing. The thread must round to the nearest while it adds.
class WideSum {
 public:
  void add(long double term) {
    std::size_t kept = 0;
    for (const long double part : parts_) {
      const long double total = term + part;
      const long double lost =
          std::abs(term) >= std::abs(part) ? (term - total) + part : (part - total) + term;
      if (lost != 0) parts_[kept++] = lost;
      term = total;
    }
    parts_.resize(kept);
    if (term != 0) parts_.push_back(term);
  }

  // A check rounds it at random, since the answer's rounding may go the same way in every sum.
  double scaled_down(int shift, const Dither& dither) const {
    const long double sum = std::accumulate(parts_.rbegin(), parts_.rend(), 0.0L);
    const long double scaled = std::ldexp(sum, -shift);
    // Rounding downward would turn an overflow into the largest double.
    if (std::abs(scaled) > std::numeric_limits<double>::max()) return INFINITY;
    const double rounded = scaled;
    if (!dither.checks()) return rounded;
    const norms::Ball exact{.high = rounded, .low = static_cast<double>(scaled - rounded)};
    return exact.rounded_at_random((dither.seed >> 11) * 0x1p-53);
  }

  // What `high`, which scaled_down() gave, has left of it.
  double rest_after(double high, int shift, const Dither& dither) const {
    WideSum rest = *this;
    rest.add(-std::ldexp(static_cast<long double>(high), shift));
    return rest.scaled_down(shift, dither);
  }

 private:
  boost::container::small_vector<long double, 2> parts_;
};

// Where one block's elements come from, and where they go.
struct Target {
  Place start;
  Allocation::Stretches stretches;
  ElementType type;  // Of doubles, or of wide numbers.

  // A real element takes only the real part, which comes first. Only a wide one takes `low`.
  void store(std::uint64_t element, Complex value, Complex low = 0) const {
    HARROW_CHECK(!is_real(type) || value.imag() == 0);
    const Bytes element_size = size_of(type);
    const double plain[] = {value.real(), value.imag()};
    const double wide[] = {value.real(), low.real(), value.imag(), low.imag()};
    Bytes offset = element * element_size;
    auto stretch = stretches.begin();
    for (; offset >= stretch->size(); ++stretch) offset -= stretch->size();
    std::copy_n(is_wide(type) ? wide : plain, element_size / sizeof(double),
                reinterpret_cast<double*>(&(*stretch)[offset]));
  }
};

Seal seal_of(const std::vector<Target>& targets, std::int64_t exp2) {
  Seal seal;
  for (const Target& target : targets) {
    for (const std::span<std::byte> stretch : target.stretches)
      seal += seal_of(Part{stretch.data(), {.exp2 = exp2}}, stretch.size());
  }
  return seal;
}

// Goes through a leaf in the file's order, for all targets at once, so that a page is read about
// once however the value is laid out. A *row* is the result's modes that lie within about a page.
class LeafScan {
 public:
  LeafScan(SampleReader& reader, std::uint32_t leaf, const ArrayMap& map, const Modes& layout,
           const Modes& summed)
      : reader_(reader),
        leaf_(leaf),
        map_(map),
        terms_(volume(summed)),
        term_(map.locator(summed)) {
    Modes outer = shared_with(map.modes(), layout);
    Modes row;
    while (!outer.empty() && map.stride(outer.back()) * outer.back().size <= kLeafRowElements) {
      row.insert(row.begin(), outer.back());
      outer.pop_back();
    }
    rows_ = volume(outer);
    row_source_ = map.locator(outer);
    row_target_ = Projection(outer, layout);

    const ArrayMap::Locator source = map.locator(row);
    const Projection target(row, layout);
    row_.resize(volume(row));
    for (std::uint64_t i = 0; i < row_.size(); ++i) row_[i] = {source(i), target(i)};
  }

  // Writes the values times 2^-shift. Returns false if a sum overflowed.
  bool fill(const std::vector<Target>& targets, int shift) {
    for (std::uint64_t row = 0; row < rows_; ++row) {
      for (const Target& target : targets) {
        const Place start = target.start + row_source_(row);
        if (terms_ == 1) {
          copy_row(start, target, row_target_(row));
        } else if (!sum_row(start, target, row_target_(row), shift)) {
          return false;
        }
      }
    }
    return true;
  }

 private:
  struct Element {
    Place source;
    std::uint64_t target = 0;
  };

  void copy_row(const Place& start, const Target& target, std::uint64_t offset) {
    for (const Element& element : row_) {
      target.store(offset + element.target, read(start, element));
    }
  }

  bool sum_row(const Place& start, const Target& target, std::uint64_t offset, int shift) {
    const std::vector<std::pair<WideSum, WideSum>> sums = exact_sums(start);
    for (std::size_t i = 0; i < row_.size(); ++i) {
      const Dither dither = thread_dither().at(start.offset + row_[i].source.offset);
      const Complex sum(sums[i].first.scaled_down(shift, dither.at(0)),
                        sums[i].second.scaled_down(shift, dither.at(1)));
      if (!std::isfinite(sum.real()) || !std::isfinite(sum.imag())) return false;
      Complex low;
      if (is_wide(target.type)) {
        low = {sums[i].first.rest_after(sum.real(), shift, dither.at(2)),
               sums[i].second.rest_after(sum.imag(), shift, dither.at(3))};
      }
      target.store(offset + row_[i].target, sum, low);
    }
    return true;
  }

  std::vector<std::pair<WideSum, WideSum>> exact_sums(const Place& start) {
    const RoundingMode nearest(Rounding::kPlain);
    std::vector<std::pair<WideSum, WideSum>> sums(row_.size());
    for (std::uint64_t term = 0; term < terms_; ++term) {
      const Place term_start = start + term_(term);
      for (std::size_t i = 0; i < row_.size(); ++i) {
        const Complex value = read(term_start, row_[i]);
        sums[i].first.add(value.real());
        sums[i].second.add(value.imag());
      }
    }
    return sums;
  }

  Complex read(const Place& start, const Element& element) {
    hang_detection::tick();
    if (!map_.holds(start, element.source)) return 0;
    const std::uint64_t offset = start.offset + element.source.offset;
    if (offset - at_hand_from_ >= at_hand_.size()) {
      at_hand_ = reader_.read(leaf_, offset);
      at_hand_from_ = offset;
    }
    return at_hand_[offset - at_hand_from_];
  }

  SampleReader& reader_;
  std::uint32_t leaf_;
  const ArrayMap& map_;
  std::uint64_t terms_;
  ArrayMap::Locator term_;
  std::uint64_t rows_ = 1;
  ArrayMap::Locator row_source_;
  Projection row_target_;
  std::vector<Element> row_;
  std::span<const Complex> at_hand_;
  std::uint64_t at_hand_from_ = 0;
};

// Gives each of this member's blocks its memory, for doubles. They are listed in the file's order.
std::vector<Target> make_targets(Context& context, ValueId result, const ArrayMap& map,
                                 const Place& slice_start) {
  const Value& value = context.program.values[result];
  const ElementType type = context.program.element;
  const Bytes size = volume(value.modes) * size_of(type);
  Values& values = context.values;
  std::vector<Target> targets;
  if (!value.blocked()) {
    targets.push_back({slice_start, {{values.replicated(result).data, size}}, type});
    return targets;
  }
  Share& share = values.start_share(result);
  const ArrayMap::Locator block_start = map.locator(value.block_modes);
  for (std::uint64_t block = share.blocks.begin; block < share.blocks.end; ++block) {
    Allocation& allocation = share.block(block).front().elements;
    allocation = values.pool().allocate(size);
    targets.push_back({slice_start + block_start(block), allocation.writable(), type});
  }
  std::ranges::sort(targets, {}, [](const Target& target) { return target.start.offset; });
  return targets;
}

// Copies straight from the caller's memory, on all threads. Returns false if the leaf has padding,
// or a block is not in one stretch or is wide.
bool copy_lent(Context& context, const double* numbers, std::uint32_t parts, const ArrayMap& map,
               const Modes& layout, const std::vector<Target>& targets) {
  const auto is_plain = [](const Target& target) {
    return target.start.padded_values.empty() && target.stretches.size() == 1;
  };
  if (is_wide(context.program.element) || !std::ranges::all_of(targets, is_plain)) return false;
  Transposition copy{.from_parts = parts, .to_parts = is_real(context.program.element) ? 1u : 2u};
  const std::vector<std::uint64_t> strides = strides_in(layout, layout);
  for (std::size_t i = 0; i < layout.size(); ++i) {
    copy.axes.push_back({layout[i].size, map.stride(layout[i]), strides[i]});
  }
  context.workers.for_each(targets.size(), [&](std::uint64_t number) {
    const Target& target = targets[number];
    Workers alone(1);
    transpose(copy, numbers + parts * target.start.offset,
              reinterpret_cast<double*>(target.stretches.front().data()),
              targets.size() == 1 ? context.workers : alone);
  });
  return true;
}

// A small leaf that is wanted whole, and lies in one page, needs none of LeafScan's tables.
bool copy_small(SampleReader& reader, std::uint32_t leaf, const ArrayMap& map, const Modes& layout,
                const std::vector<Target>& targets) {
  const std::uint64_t elements = reader.elements(leaf);
  if (elements > kLeafRowElements || elements != volume(layout) || targets.size() != 1 ||
      !targets.front().start.padded_values.empty() || volume(map.modes()) != elements) {
    return false;
  }
  const std::span<const Complex> values = reader.read(leaf, 0);
  if (values.size() < elements) return false;
  const Projection place(map.modes(), layout);
  for (std::uint64_t i = 0; i < elements; ++i) targets.front().store(place(i), values[i]);
  return true;
}

}  // namespace

Loader::Loader(Context& context, const LeafFile& leaf_file)
    : context_(context),
      reader_(leaf_file.with_identity(context.plan.leaf_identity), context.plan.network,
              context.plan.sampling ? &context.plan.sampling->samples : nullptr),
      cache_(context.program.cache_bytes / kCacheParts) {
  const std::size_t leaves = context.plan.network.inputs.size();
  if (context.plan.given_network.empty() ? reader_.tensors() != leaves
                                         : reader_.tensors() < leaves) {
    throw Corrupt("{} holds {} tensors, but the plan has {}", leaf_file.path.string(),
                  reader_.tensors(), leaves);
  }
}

void Loader::load(const Load& load, std::uint64_t slice, std::uint32_t run, std::uint64_t sample) {
  if (std::exchange(sample_, sample) != sample) {
    reader_.select(sample);
    cache_.clear();
  }
  if (std::exchange(cached_run_, run) != run) cache_.clear();
  Part& part = context_.values.replicated(load.result);
  if (cache_.fetch(load.leaf, slice, part)) return;

  const ArrayMap map(context_.plan, context_.modes_by_index,
                     context_.plan.network.inputs[load.leaf]);
  read(load, map, slice, run);
  const Value& value = context_.program.values[load.result];
  const Modes own = shared_with(context_.program.sliced, map.modes());
  if (value.blocked() || own.empty()) return;
  cache_.admit(load.leaf, context_.program.sliced, own, context_.values.bytes(volume(value.modes)));
  cache_.store(load.leaf, slice, part);
}

void Loader::read(const Load& load, const ArrayMap& map, std::uint64_t slice, std::uint32_t run) {
  const Value& value = context_.program.values[load.result];
  const Modes& sliced = context_.program.sliced;
  const bool has_copies = reader_.elements(load.leaf) != map.elements();
  HARROW_CHECK(!has_copies ||
               reader_.elements(load.leaf) == (1 + 2 * kShiftedPairs) * map.elements());
  const Rounding rounding = context_.plan.checks.runs[run];
  HARROW_CHECK(!has_copies || run == 0 || rounding == Rounding::kShifted ||
               rounding == Rounding::kLoud);
  const std::uint64_t elements = volume(value.modes);
  Place slice_start = map.locator(sliced)(slice);
  if (has_copies && rounding == Rounding::kShifted) slice_start.offset += run * map.elements();
  Values& values = context_.values;

  const std::vector<Target> targets = make_targets(context_, load.result, map, slice_start);

  const Modes summed =
      without(without(without(map.modes(), value.modes), value.block_modes), sliced);
  // By the leaf's place alone, since the cache keeps it for other slices.
  const DitherScope of_leaf(Dither{thread_dither().role}
                                .at(context_.plan.checks.seed_of(run))
                                .at(load.leaf)
                                .at(slice_start.offset));
  constexpr int kShiftStep = 64;  // No sum has 2^64 terms.
  int shift = 0;
  const UnderflowWatch watch;
  const auto copy_quickly = [&] {
    const LentArray* lent = reader_.lent(load.leaf);
    return copy_small(reader_, load.leaf, map, value.modes, targets) ||
           (lent && copy_lent(context_, lent->numbers() + sample_ * map.elements() * lent->parts,
                              lent->parts, map, value.modes, targets));
  };
  const auto copy = [&] {
    if (summed.empty() && copy_quickly()) return;
    LeafScan scan(reader_, load.leaf, map, value.modes, summed);
    while (!scan.fill(targets, shift)) shift += kShiftStep;
  };
  copy();
  // No second run would show a fault in copying or scaling a proved norm's leaf. So it is copied
  // twice, and gets the seal of the first copy, which scaling leaves as it is.
  std::optional<Seal> of_first_copy;
  if (is_proved(context_)) {
    of_first_copy = seal_of(targets, shift);
    copy();
  }
  const bool underflowed = watch.underflowed();

  const auto finish = [&](Part& part, std::uint64_t block) {
    const DitherScope of_block(block);
    Magnitude unscaled;
    if (underflowed) cover_underflow(context_.program.element, {&part, 1}, elements, unscaled);
    set_magnitude(part, elements, run,
                  {load.leaf, slice_start.offset, block, load.scaled, context_.plan.checks.turned,
                   !is_real(context_.program.element)},
                  gauge_of(load, run, slice, block));
    if (!summed.empty())
      note_rounding(part.magnitude, part.magnitude.rms, context_.program.element);
    part.magnitude.lost_log2 =
        std::max<float>(part.magnitude.lost_log2, unscaled.lost_log2 - part.magnitude.exp2);
    part.magnitude.exp2 += shift;
    seal_part(context_, part, elements);
    if (of_first_copy) part.magnitude.seal = std::exchange(*of_first_copy, Seal());
  };
  if (!value.blocked()) {
    finish(values.replicated(load.result), 0);
  } else {
    Share& share = values.share(load.result);
    for (std::uint64_t block = share.blocks.begin; block < share.blocks.end; ++block) {
      Piece& piece = share.block(block).front();
      Part part = piece.writable(values.workspace().data());
      finish(part, block);
      piece.update(part);
    }
  }
}

GaugeWalk Loader::gauge_of(const Load& load, std::uint32_t run, std::uint64_t slice,
                           std::uint64_t block) {
  if (!has_gauge(context_.plan, run)) return {};
  if (!gauge_) gauge_.emplace(context_.plan);
  return gauge_->walk(load, run, slice, block);
}

void Loader::set_magnitude(Part& part, std::uint64_t elements, std::uint32_t run,
                           const LeafPlace& place, GaugeWalk gauge) const {
  const ElementType type = context_.program.element;
  const std::span bytes(part.data, elements * size_of(type));
  part.magnitude = normalize(type, bytes);
  if (!is_perturbed(context_.plan.checks.runs[run])) return;
  if (is_wide(type)) {
    wide::perturb(bytes, context_.plan.checks, run, place);
  } else {
    perturb_leaf(bytes, context_.plan.checks, run, place, std::move(gauge));
  }
  const Magnitude unperturbed = std::exchange(part.magnitude, normalize(type, bytes));
  part.magnitude.exp2 += unperturbed.exp2;
  part.magnitude.lost_log2 = std::max(part.magnitude.lost_log2, unperturbed.lost_log2);
}

}  // namespace harrow
