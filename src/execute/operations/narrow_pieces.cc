#include "execute/operations/narrow_pieces.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/hang_detection/tick.h"
#include "tensor/noise.h"

namespace harrow {
namespace {

constexpr std::uint64_t kGroupsPerTick = 4096;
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

template <typename Visit>
void for_each_seed(std::uint64_t groups, Dither of_piece, Visit visit) {
  for (std::uint64_t group = 0; group < groups; ++group) {
    if (group % kGroupsPerTick == 0) hang_detection::tick();
    visit(of_piece.at(group).seed);
  }
}

}  // namespace

NarrowPieces::NarrowPieces(Dither dither) : dither_(dither.at(kPlaceOfDither)) {}

std::optional<NarrowPieces> NarrowPieces::if_planned(const Plan& plan, const Phase& phase,
                                                     Dither dither) {
  if (!plan.checks.narrow || phase.block_modes.empty() ||
      phase.block_modes == plan.program.values[phase.result].block_modes) {
    return std::nullopt;
  }
  return NarrowPieces(dither);
}

void NarrowPieces::pack(Allocation& piece, Bytes length, std::uint64_t number) const {
  Cursor wide(piece), narrow(piece);
  for_each_seed(groups_in(length), dither_.at(number), [&](std::uint64_t seed) {
    narrow.write(kNarrowGroupBytes, kernels_.narrow, wide.read(kWideGroupBytes), seed);
  });
}

void NarrowPieces::append_packed(Transport::Buffers& buffers, Allocation& piece,
                                 Bytes length) const {
  append(buffers, piece, 0, groups_in(length) * kNarrowGroupBytes);
  append(buffers, piece, groups_in(length) * kWideGroupBytes, length);
}

void NarrowPieces::append_room(Transport::Buffers& buffers, Allocation& piece, Bytes length) const {
  append(buffers, piece, groups_in(length) * (kWideGroupBytes - kNarrowGroupBytes), length);
}

void NarrowPieces::unpack(Allocation& piece, Bytes length, std::uint64_t number) const {
  Cursor wide(piece), narrow(piece, groups_in(length) * (kWideGroupBytes - kNarrowGroupBytes));
  for_each_seed(groups_in(length), dither_.at(number), [&](std::uint64_t seed) {
    wide.write(kWideGroupBytes, kernels_.widen, narrow.read(kNarrowGroupBytes), seed);
  });
}

void NarrowPieces::round(Allocation& piece, Bytes length, std::uint64_t number) const {
  Cursor from(piece), to(piece);
  GroupBytes narrow;
  for_each_seed(groups_in(length), dither_.at(number), [&](std::uint64_t seed) {
    kernels_.narrow(from.read(kWideGroupBytes), narrow.data(), seed);
    to.write(kWideGroupBytes, kernels_.widen, narrow.data(), seed);
  });
}

void NarrowPieces::note_in(Magnitude& magnitude) {
  note_rounding(magnitude, magnitude.rms * kNarrowRounding / kRounding);
  if (magnitude.largest > 0)
    magnitude.largest += std::max(2 * kNarrowRounding * magnitude.largest, kLeastNarrowRounding);
}

}  // namespace harrow
