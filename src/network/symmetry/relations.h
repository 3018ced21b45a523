// Solves sparse linear equations over any abelian group at once, as they arrive.
//
// Each unknown is either *defined*, as an integer combination of others, or a *generator*, which
// has an order n (n times it is 0) or is free. An equation is first written in generators. If one
// of them then has the coefficient 1, it becomes defined. Otherwise Euclid's algorithm changes the
// generators until that is so, or until just one is left, which then has an order. So the
// generators always give the group as a product of cyclic ones, as Smith's normal form would.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/small_vector.h"

namespace harrow::symmetry {

using Unknown = std::uint32_t;

struct Term {
  Unknown unknown = 0;
  std::int32_t times = 0;
};
using Sum = SmallVector<Term, 2>;

class Relations {
 public:
  // Thrown once the coefficients or the definitions outgrow their limits.
  struct TooHard {};

  // It may handle `work` terms in all, and hold `memory` at once in long definitions.
  Relations(std::int64_t work, std::int64_t memory) : work_left_(work), memory_left_(memory) {}

  // Returns the first. The others have the following numbers.
  Unknown add_unknowns(std::size_t count);

  void require_zero(const Sum& sum);

  // Each with its order, which is 0 if it is free.
  std::vector<Term> generators() const;

  const Sum& in_generators(const Sum& sum);

 private:
  static constexpr std::int32_t kDefined = 1;

  struct Entry {
    Sum definition;
    std::int32_t order = 0;  // Or kDefined.
  };

  bool is_defined(Unknown unknown) const { return entries_[unknown].order == kDefined; }
  void flatten(Unknown unknown);
  void expand(const Sum& sum);
  void define(Unknown unknown, const Sum& definition);
  void reduce(const Sum& sum);

  std::deque<Entry> entries_;
  std::vector<Sum> pending_;
  std::vector<Unknown> stack_;
  Sum expanded_;
  std::int64_t work_left_, memory_left_;
};

}  // namespace harrow::symmetry
