#include "execute/operations/narrow_pieces.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "plan/geometry.h"
#include "plan/liveness.h"
#include "tensor/noise.h"

namespace harrow {
namespace {

// So many groups share their bits, and stay in the cache meanwhile. Fewer than the second have too
// little to share.
constexpr std::uint64_t kGroupsInTurn = 1024, kLeastGradedGroups = 16;
constexpr std::uint64_t kPlaceOfDither = ~std::uint64_t{1};  // No block has this number.

using GroupBytes = std::array<std::byte, kWideGroupBytes>;

// Goes forward through a piece that may be scattered.
class Cursor {
 public:
  explicit Cursor(Allocation& piece, Bytes start = 0) : next_(piece.writable().data()) {
    advance(start, [](std::span<std::byte>) {});
  }

  template <typename Visit>
  void advance(Bytes bytes, Visit visit) {
    while (bytes > 0) {
      if (rest_.empty()) rest_ = *next_++;
      const Bytes here = std::min<Bytes>(bytes, rest_.size());
      visit(std::span(take(here), here));
      bytes -= here;
    }
  }

  // The next bytes where they lie, or else a copy that lasts until the next call.
  const std::byte* read(Bytes bytes) {
    if (bytes <= rest_.size()) return take(bytes);
    std::byte* to = copy_.data();
    advance(bytes, [&](std::span<std::byte> part) { to = std::ranges::copy(part, to).out; });
    return copy_.data();
  }

  std::byte* next_byte() {
    while (rest_.empty()) rest_ = *next_++;
    return take(1);
  }

  // Fills the next bytes with what `kernel` makes.
  void write(Bytes bytes, NarrowKernels::Kernel kernel, const std::byte* from, std::uint64_t seed) {
    if (bytes <= rest_.size()) return kernel(from, take(bytes), seed);
    kernel(from, copy_.data(), seed);
    const std::byte* made = copy_.data();
    advance(bytes, [&](std::span<std::byte> part) {
      made = std::ranges::copy_n(made, std::ssize(part), part.begin()).in;
    });
  }

 private:
  std::byte* take(Bytes bytes) { return std::exchange(rest_, rest_.subspan(bytes)).data(); }

  const std::span<std::byte>* next_;
  std::span<std::byte> rest_;
  GroupBytes copy_;
};

void append(Transport::Buffers& buffers, Allocation& piece, Bytes begin, Bytes end) {
  Cursor(piece, begin).advance(end - begin, [&](std::span<std::byte> part) {
    buffers.push_back(part);
  });
}

std::uint64_t groups_in(Bytes length) {
  return length / kWideGroupBytes;
}

// Shares out a mean of `bits` among groups whose largest numbers have these exponents, such that
// their last places are as alike as the widths allow.
void grade(std::span<const std::int16_t> sizes_log2, unsigned bits,
           std::span<std::uint8_t> widths) {
  const auto width_at = [](int last_place, int size_log2) -> int {
    const int wanted = (size_log2 - last_place) & -int{kNarrowBitsStep};
    return std::clamp<int>(wanted, kFewestNarrowBits, kNarrowBits);
  };
  const auto total_at = [&](int last_place) {
    int total = 0;
    for (const int size_log2 : sizes_log2) total += width_at(last_place, size_log2);
    return total;
  };
  const int budget = round_up(bits * sizes_log2.size(), kNarrowBitsStep);
  const auto [least, most] = std::ranges::minmax(sizes_log2);
  const int last_place =
      *std::ranges::partition_point(std::views::iota(least - int{kNarrowBits}, most + 1),
                                    [&](int place) { return total_at(place) > budget; });
  int spare = budget - total_at(last_place);
  for (std::size_t i = 0; i < sizes_log2.size(); ++i) {
    const int width = width_at(last_place, sizes_log2[i]);
    const int more = std::min(spare, width_at(last_place - 1, sizes_log2[i]) - width);
    widths[i] = width + more;
    spare -= more;
  }
  HARROW_CHECK(spare == 0);
}

}  // namespace

NarrowPieces::NarrowPieces(Dither dither, unsigned bits)
    : dither_(dither.at(kPlaceOfDither)), bits_(bits) {}

std::optional<NarrowPieces> NarrowPieces::if_planned(const Plan& plan, const Phase& phase,
                                                     Dither dither) {
  if (!plan.checks.narrow || phase.block_modes.empty() ||
      phase.block_modes == plan.program.values[phase.result].block_modes) {
    return std::nullopt;
  }
  // A trial: the answer's widest tensors get so many bits, and smaller ones half a bit more for
  // each halving. The check keeps its 48.
  const char* const bits = std::getenv("HARROW_TRIAL_ANSWER_BITS");
  if (bits && dither.role == Role::kAnswer) {
    const double elements = whole_elements(plan.program.values[phase.result]);
    double most = 0;
    for (const Value& value : plan.program.values)
      most = std::max<double>(most, whole_elements(value));
    const double more = std::log2(most / elements) / 2;
    return NarrowPieces(dither, std::min<unsigned>(kNarrowBits, std::stoi(bits) + more));
  }
  return NarrowPieces(dither);
}

bool NarrowPieces::is_graded(Bytes length) const {
  return bits_ < kNarrowBits && groups_in(length) >= kLeastGradedGroups;
}

Bytes NarrowPieces::packed_bytes(Bytes length) const {
  const std::uint64_t groups = groups_in(length);
  if (!is_graded(length)) return groups * narrow_group_bytes(kNarrowBits);
  return groups * (1 + narrow_group_bytes(0)) +
         round_up(bits_ * groups, kNarrowBitsStep) * kNumbersInGroup / 8;
}

template <typename Visit>
void NarrowPieces::for_each_group(Allocation& piece, Bytes length, std::uint64_t number,
                                  Visit visit) const {
  const std::uint64_t groups = groups_in(length);
  const Dither of_piece = dither_.at(number);
  Cursor ahead(piece), wide(piece);
  std::array<std::int16_t, kGroupsInTurn> sizes_log2;
  std::array<std::uint8_t, kGroupsInTurn> widths;
  for (std::uint64_t first = 0; first < groups; first += kGroupsInTurn) {
    hang_detection::tick();
    const std::size_t count = std::min(kGroupsInTurn, groups - first);
    if (is_graded(length)) {
      const auto largest_log2 = narrow_kernels().largest_log2;
      for (std::size_t i = 0; i < count; ++i)
        sizes_log2[i] = largest_log2(ahead.read(kWideGroupBytes));
      grade(std::span(sizes_log2).first(count), bits_, widths);
    } else {
      std::fill_n(widths.begin(), count, kNarrowBits);
    }
    for (std::size_t i = 0; i < count; ++i)
      visit(wide.read(kWideGroupBytes), widths[i], of_piece.at(first + i).seed);
  }
}

// A group's width comes before it. That byte is written last, since the first group lies there.
void NarrowPieces::pack(Allocation& piece, Bytes length, std::uint64_t number) const {
  const NarrowKernels& kernels = narrow_kernels();
  const bool has_widths = is_graded(length);
  Cursor narrow(piece);
  for_each_group(piece, length, number, [&](const std::byte* wide, unsigned bits, auto seed) {
    std::byte* const width = has_widths ? narrow.next_byte() : nullptr;
    narrow.write(narrow_group_bytes(bits), kernels.of(bits).narrow, wide, seed);
    if (width) *width = static_cast<std::byte>(bits);
  });
}

void NarrowPieces::append_packed(Transport::Buffers& buffers, Allocation& piece,
                                 Bytes length) const {
  append(buffers, piece, 0, packed_bytes(length));
  append(buffers, piece, groups_in(length) * kWideGroupBytes, length);
}

void NarrowPieces::append_room(Transport::Buffers& buffers, Allocation& piece, Bytes length) const {
  append(buffers, piece, groups_in(length) * kWideGroupBytes - packed_bytes(length), length);
}

void NarrowPieces::unpack(Allocation& piece, Bytes length, std::uint64_t number) const {
  const NarrowKernels& kernels = narrow_kernels();
  const bool has_widths = is_graded(length);
  const std::uint64_t groups = groups_in(length);
  const Dither of_piece = dither_.at(number);
  Bytes left = packed_bytes(length);
  Cursor wide(piece), narrow(piece, groups * kWideGroupBytes - left);
  for (std::uint64_t group = 0; group < groups; ++group) {
    if (group % kGroupsInTurn == 0) hang_detection::tick();
    const unsigned bits = has_widths ? std::to_integer<unsigned>(*narrow.next_byte()) : kNarrowBits;
    const Bytes bytes = narrow_group_bytes(bits);
    HARROW_CHECK(bits >= kFewestNarrowBits && bits <= kNarrowBits && has_widths + bytes <= left);
    left -= has_widths + bytes;
    wide.write(kWideGroupBytes, kernels.of(bits).widen, narrow.read(bytes),
               of_piece.at(group).seed);
  }
}

void NarrowPieces::round(Allocation& piece, Bytes length, std::uint64_t number) const {
  const NarrowKernels& kernels = narrow_kernels();
  Cursor to(piece);
  GroupBytes narrow;
  for_each_group(piece, length, number, [&](const std::byte* wide, unsigned bits, auto seed) {
    kernels.of(bits).narrow(wide, narrow.data(), seed);
    to.write(kWideGroupBytes, kernels.of(bits).widen, narrow.data(), seed);
  });
}

void NarrowPieces::note_in(Magnitude& magnitude) {
  note_rounding(magnitude, magnitude.rms * kNarrowRounding / kRounding);
  const double share = std::ldexp(2 * kNarrowRounding, kNarrowBits - kFewestNarrowBits);
  if (magnitude.largest > 0)
    magnitude.largest += std::max(share * magnitude.largest, kLeastNarrowRounding);
}

}  // namespace harrow
