// A fold sums some modes of a tensor with random weights, in one sweep through its memory.
//
// The weights depend only on a mode's id, so a tensor has the same folds in any layout, and modes
// may be folded in any order. Folding all of them gives its *signature*.
#pragma once

#include <vector>

#include "tensor/loops.h"
#include "tensor/magnitude.h"
#include "tensor/workers.h"

namespace harrow {

// For each choice of their digits, the product of the modes' weights. Each is about 1 or -1.
std::vector<double> weights_of(const Modes& modes);
double weight_of(const Modes& modes, std::uint64_t digits);

// Of doubles.
Seal seal_of(const Part& part, Bytes bytes);

// Both numbers are in units of 2^exp2.
struct Signature {
  // `sum` is that of so many elements with this magnitude.
  static Signature of(Complex sum, const Magnitude& magnitude, double elements);

  Complex sum;
  double slack = 0;  // What rounding may have changed it by.
  std::int64_t exp2 = 0;
};

Signature operator+(const Signature& first, const Signature& second);
// Of how far the two differ.
double log2_gap(const Signature& first, const Signature& second);
bool agree(const Signature& first, const Signature& second);

class Fold {
 public:
  // Short rows are slow, so it may be allowed to keep some of the modes that are not wanted.
  enum class Keeps : std::uint8_t { kNoMore, kLongRows };

  // The first `part_modes` of the layout choose the part.
  Fold(ElementType element, const Modes& layout, std::size_t part_modes, const Modes& unwanted,
       Keeps keeps = Keeps::kNoMore);

  std::uint64_t elements() const { return volume(top_) * tabled_.size() * groups_ * terms_; }
  // The layout of the result.
  const Modes& kept() const { return kept_.modes; }

  // Writes doubles, in units of 2^exp2. Returns the seal of what it read, if that was doubles too.
  Seal apply(std::span<const Part> parts, std::int64_t exp2, std::byte* target,
             Workers& workers) const;

  // For a fold that keeps nothing, of parts with one magnitude.
  std::pair<Signature, Seal> sign(std::span<const Part> parts, Workers& workers) const;

 private:
  // The tensor is read as [top, tabled, group, term]. A *row* has all the groups and terms.
  struct RowFold {
    double weight;
    std::uint64_t target;
  };
  struct Patch {
    std::uint64_t first_row, end_row, first_group, end_group;
  };

  Seal fold_patch(std::span<const Part> parts, std::int64_t exp2, const Patch& patch,
                  double* target) const;

  ElementType element_;
  Layout kept_;
  Modes top_;
  std::vector<RowFold> tabled_;
  std::uint64_t groups_ = 1, terms_ = 1;
  std::vector<std::byte> term_weights_;
};

}  // namespace harrow
