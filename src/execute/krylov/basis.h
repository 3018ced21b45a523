// One member's part of the vectors of a search. They hold plain numbers, with no exponent, since
// each has norm 1. Vectors that are not blocked are rank 0's alone.
//
// Every pass goes through all its vectors together, a tile at a time, so it reads each from memory
// once. No sum depends on the number of threads. All members make the same calls.
#pragma once

#include <functional>

#include "execute/context.h"
#include "execute/krylov/search.h"

namespace harrow::krylov {

class Basis {
 public:
  Basis(Context& context, const KrylovStep& step);

  void allocate();

  // These two write a vector. Random parts are uniform in [-1, 1), and the same on any gang.
  void draw(std::uint32_t vector, std::uint64_t seed);
  void copy_from(ValueId product, std::int64_t exp2, std::uint32_t vector);  // Over 2^exp2.

  void copy_to(ValueId value, std::uint32_t vector);

  struct Remainder {
    std::vector<Complex> overlaps;
    double norm = 0;  // It is 0 if only roundings remained.
  };
  // Takes the earlier vectors out of this one, and normalises what remains.
  Remainder orthogonalise(std::uint32_t vector);

  // Of this vector with each earlier one.
  std::vector<Complex> overlaps(std::uint32_t vector) {
    return subtract(vector, {}, true).overlaps;
  }
  // Makes this vector the sum of those multiples of the first ones. A real basis takes real parts.
  void combine(std::uint32_t vector, std::span<const Complex> multiples);

  void rotate(const Rotation& rotation);

  // Those of this member's pieces of a value like the vectors.
  std::vector<Magnitude> magnitudes(ValueId value) const;

 private:
  // The same stretch of several values, in doubles.
  struct Tile {
    std::span<double* const> starts;
    std::size_t size = 0;
    std::uint64_t piece = 0, offset = 0;
    std::span<double> sums;  // To add to.
  };
  using Work = std::function<void(const Tile&)>;

  // The work may change the last `written` of the values. Returns the member's sums.
  std::vector<double> pass(std::span<const ValueId> values, std::size_t written, std::size_t sums,
                           const Work& work);
  enum class Access { kRead, kWrite };
  std::span<double> stretch_at(ValueId value, std::uint64_t piece, std::uint64_t offset,
                               Access access) const;
  // Subtracts those multiples of the earlier vectors. Returns the overlaps that remain, if it
  // `measures` them, and the norm.
  Remainder subtract(std::uint32_t vector, std::span<const Complex> multiples, bool measures);
  void count_flops(double multiply_adds_per_element);

  Context& context_;
  const std::vector<ValueId>& vectors_;
  const bool is_real_, is_blocked_;
  std::uint64_t first_piece_ = 0, pieces_ = 0, piece_doubles_ = 0;
};

// Combines every member's numbers, place by place, and gives all of them the result.
void combine_across_gang(Context& context, std::span<double> numbers,
                         const std::function<double(double, double)>& combine = std::plus());

}  // namespace harrow::krylov
