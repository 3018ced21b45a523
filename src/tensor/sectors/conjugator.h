// Turns a part of a norm's tensor into its image, by exchanging kets with bras and conjugating.
#pragma once

#include "base/element.h"
#include "tensor/sectors/trellis.h"

namespace harrow::sectors {

// By row-major state of legs that are their own image: the state with kets and bras exchanged.
std::vector<std::uint64_t> images_of_states(const ChargeTable& charges,
                                            std::span<const SectorLeg> legs);

// By the same states: the power of i that their images have, which is 0 for bosons.
std::vector<std::uint8_t> turns_of_states(const ChargeTable& charges,
                                          std::span<const SectorLeg> legs);

class Conjugator {
 public:
  // For tensors with these legs and each of these totals. Throws TooWideForTiles unless each leg is
  // near its image.
  Conjugator(const ChargeTable& charges, const SectorLegs& legs, std::span<const Charge> totals);

  // Writes the tensor whose total has that number, from the one with the opposite total. It
  // multiplies each conjugate by `twist`. The legs that it lacks have made so many `turns`.
  void write(ElementType element, std::uint32_t total, const std::byte* from, std::byte* to,
             Complex twist, unsigned turns) const;

  Bytes heap_bytes() const;

 private:
  template <class T>
  void visit(std::size_t level, std::uint32_t node, std::uint32_t source_node, const T* from,
             T*& to, T twist, unsigned turns) const;

  // The last level has a table for each of its nodes, and the others are walked.
  std::vector<std::vector<std::uint64_t>> images_;  // By level and value, but for the last.
  std::vector<std::vector<std::uint8_t>> turns_;    // The same, and for the last as `sources_`.
  bool has_signs_;
  Trellis written_;
  Lookup read_;
  std::vector<std::uint32_t> starts_;  // By node of the last level, in:
  std::vector<std::uint16_t> sources_;
};

}  // namespace harrow::sectors
