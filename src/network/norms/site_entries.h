// Computes a site's entries in the real basis of its bonds, each right to its own last bit.
//
// A *bond* here is an index of the ket together with its image. Let X[x, y] be the site where the
// first has the value x and the second y. The site's new entry (x, y) is
//
//                at the bond's first end       at its second end
//     x = y      X[x, x]                       X[x, x]
//     x < y      X[x, y] + X[y, x]             (X[x, y] + X[y, x]) / 2
//     x > y      -i (X[x, y] - X[y, x])        i (X[x, y] - X[y, x]) / 2
//
// The two columns are inverses, so a sum over the bond keeps its value, and neither rounds
// anything. If X is Hermitian, these are its real and imaginary parts. With several bonds the table
// is applied to each in turn, and a Hermitian site is again real.
#pragma once

#include <optional>
#include <vector>

#include "network/norms/sites.h"
#include "network/norms/wide_numbers.h"

namespace harrow::norms {

// A bond of this size D has the value s * D + y, where s = x + y modulo D is its *class*. The table
// above then stays within a class, which parted_form.h makes use of.
inline std::pair<std::int64_t, std::int64_t> ends_of_bond(std::int64_t value, std::int64_t size) {
  const std::int64_t y = value % size;
  return {(value / size + size - y) % size, y};
}

// An axis of a site's real tensor.
struct Leg {
  IndexId index = 0;
  IndexId image = 0;  // If it differs, the leg is a bond.
  bool second_end = false;
  // Of fermions (mirror_signs.h). Half of the mirror's turns are taken out of each site beforehand,
  // which makes it Hermitian, and cancels at the bond's other end.
  int turn = 0;
  std::uint64_t odd_values = 0;

  bool is_bond() const { return index != image; }
  std::int64_t size(const Network& network) const {
    return network.sizes[index] * (is_bond() ? network.sizes[index] : 1);
  }
};

enum class Part { kReal, kImaginary };

// Of an element of the ket's layer, and of one of the bra's.
struct Offsets {
  std::int64_t ket = 0;
  std::int64_t bra = 0;

  Offsets operator+(Offsets other) const { return {ket + other.ket, bra + other.bra}; }
  Offsets operator*(std::int64_t times) const { return {ket * times, bra * times}; }
};

// One entry of a site is i^quarter_turns * scale times a sum of products of the two layers'
// elements: one product for each of the `terms` at each of the `summed` offsets.
class EntryTerms {
 public:
  struct Term {
    Offsets offsets;
    bool negative = false;
  };

  // Every index of the site that is not among its `legs` is summed.
  EntryTerms(const Network& network, const Site& site, std::vector<Leg> legs);

  // For the entry where the legs have these values.
  void list_all(std::span<const std::int64_t> values) { list(values, false); }
  // In a Hermitian site, the terms with every bond swapped are the conjugates of the others. Half
  // of them, doubled, have the same real part.
  void list_half(std::span<const std::int64_t> values) { list(values, true); }

  std::vector<Term> terms;
  std::vector<Offsets> summed;
  int quarter_turns = 0;
  double scale = 1;

 private:
  void list(std::span<const std::int64_t> values, bool may_halve);

  const Network& network_;
  const std::vector<Leg> legs_;
  std::vector<std::pair<Offsets, Offsets>> leg_strides_;  // Of its index, and of its image.
};

class SiteEntries {
 public:
  SiteEntries(const Network& network, LeafReader& leaves, const Site& site, std::vector<Leg> legs,
              Bytes memory);

  // Of the entry where the legs have these values. It is sharp, or there is none: if it is near the
  // ends of the doubles' range, or needs exact arithmetic for which `memory` is too little.
  std::optional<Ball> part(Part part, std::span<const std::int64_t> values);

  // What it holds without exact arithmetic, if none of the site's tensors has more `elements`.
  static Bytes memory_for(std::uint64_t elements);

  // About how many products one part of an entry takes.
  static double products_for(const Network& network, const Site& site,
                             const std::vector<Leg>& legs);

 private:
  template <typename Number>
  struct Layers {
    struct Element {
      Number real, imaginary;
    };
    std::vector<Element> ket, bra;
  };

  template <typename Number>
  Layers<Number> read_layers() const;
  template <typename Number>
  Number add_terms(const Layers<Number>& layers, Part part) const;

  const Network& network_;
  LeafReader& leaves_;
  const Site& site_;
  const Bytes memory_;
  EntryTerms entry_;
  Layers<Ball> fast_;
  std::optional<Layers<Exact>> exact_;  // Made when an entry first needs it.
};

}  // namespace harrow::norms
