// Where a program's modes lie in an array that the user sees: a leaf, or the result.
#pragma once

#include <vector>

#include "plan/geometry.h"
#include "plan/plan.h"

namespace harrow {

// Each index's modes, without a search through all of them.
class ModesByIndex {
 public:
  explicit ModesByIndex(const Program& program);

  Modes of(IndexId index) const;

 private:
  const Program& program_;
  Modes sorted_;
};

// An array is row-major over its axes. An index on several axes picks the diagonal.
class ArrayMap {
 public:
  ArrayMap(const Plan& plan, const ModesByIndex& modes_by_index, const Indices& axes);

  // All of the array's modes, by falling stride.
  const Modes& modes() const { return modes_; }
  std::uint64_t stride(Mode mode) const;
  std::uint64_t elements() const { return elements_; }

  // A sum of contributions of digits: an offset in the array, and the value of each padded index.
  struct Place {
    std::uint64_t offset = 0;
    std::vector<std::uint64_t> padded_values;

    Place operator+(Place other) const;
  };

  // Takes row-major numbers over some modes to their contributions.
  class Locator {
   public:
    Place operator()(std::uint64_t number) const;

   private:
    friend class ArrayMap;
    Projection offset_;
    std::vector<Projection> padded_values_;
  };

  // Modes that the array lacks contribute nothing.
  Locator locator(const Modes& modes) const;

  // Whether the sum of two places is in the array and not in its padding.
  bool holds(const Place& first, const Place& second) const {
    for (std::size_t i = 0; i < padded_.size(); ++i) {
      if (first.padded_values[i] + second.padded_values[i] >= sizes_[padded_[i]]) return false;
    }
    return true;
  }

 private:
  const std::vector<ModeOrigin>& origins_;
  const std::vector<std::uint64_t>& sizes_;
  std::vector<std::pair<IndexId, std::uint64_t>> axis_strides_;
  Modes modes_;
  Indices padded_;
  std::uint64_t elements_ = 1;
};

}  // namespace harrow
