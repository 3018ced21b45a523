// An exchange's pieces in fewer bits (tensor/narrow.h), converted where they lie.
//
// A sender packs a piece's groups into its front. A receiver takes them into its back, and widens
// them from the front on. So neither needs further memory. The few numbers that fill no group stay
// whole, at the piece's end.
#pragma once

#include "base/pool.h"
#include "tensor/dither.h"
#include "tensor/magnitude.h"
#include "tensor/narrow.h"
#include "wire/transport.h"

namespace harrow {

// `number` tells a piece from the exchange's others, and is the same at both ends. For any thread.
class NarrowPieces {
 public:
  NarrowPieces(Bytes piece_bytes, Dither dither);

  void pack(Allocation& piece, std::uint64_t number) const;
  void append_packed(Transport::Buffers& buffers, Allocation& piece) const;

  void append_room(Transport::Buffers& buffers, Allocation& piece) const;
  void unpack(Allocation& piece, std::uint64_t number) const;

  // Gives a piece that stays the bits that it would have had after a journey.
  void round(Allocation& piece, std::uint64_t number) const;

  // Adds the rounding to the running error estimate, and to the bound on the elements.
  static void note_in(Magnitude& magnitude);

 private:
  const Bytes piece_bytes_;
  const std::uint64_t groups_;
  const Dither dither_;
  const NarrowKernels kernels_ = narrow_kernels();
};

}  // namespace harrow
