// An exchange's pieces in fewer bits (tensor/narrow.h), converted where they lie.
//
// A sender packs a piece's groups into its front. A receiver takes them into its back, and widens
// them from the front on. So neither needs further memory. The few numbers that fill no group stay
// whole, at the piece's end.
#pragma once

#include <optional>

#include "base/pool.h"
#include "plan/plan.h"
#include "tensor/dither.h"
#include "tensor/magnitude.h"
#include "tensor/narrow.h"
#include "wire/transport.h"

namespace harrow {

// `length` is the bytes of a piece before the zeros that pad it, which are left alone. `number`
// tells it from the exchange's others. Both are the same at both ends. For any thread.
class NarrowPieces {
 public:
  explicit NarrowPieces(Dither dither);
  // None if the exchange that ends this phase keeps all bits.
  static std::optional<NarrowPieces> if_planned(const Plan& plan, const Phase& phase,
                                                Dither dither);

  void pack(Allocation& piece, Bytes length, std::uint64_t number) const;
  void append_packed(Transport::Buffers& buffers, Allocation& piece, Bytes length) const;

  void append_room(Transport::Buffers& buffers, Allocation& piece, Bytes length) const;
  void unpack(Allocation& piece, Bytes length, std::uint64_t number) const;

  // Gives a piece that stays the bits that it would have had after a journey.
  void round(Allocation& piece, Bytes length, std::uint64_t number) const;

  // Adds the rounding to the running error estimate, and to the bound on the elements.
  static void note_in(Magnitude& magnitude);

 private:
  Dither dither_;
  NarrowKernels kernels_ = narrow_kernels();
};

}  // namespace harrow
