// Reading and walking through tensors that are small enough to be held whole.
#pragma once

#include <cstdint>
#include <vector>

#include "base/hang_detection/tick.h"
#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow::norms {

std::vector<Complex> read_leaf(LeafReader& leaves, std::size_t tensor);

// How far a row-major tensor with these `axes` moves when `index` grows by one. It is 0 for an
// index that the tensor lacks, and goes along the diagonal for one that it repeats.
std::int64_t stride_of(const Network& network, const Indices& axes, IndexId index);

// By each of `indices`.
std::vector<std::int64_t> strides_of(const Network& network, const Indices& axes,
                                     const Indices& indices);

// Without repeats, in the order of first appearance.
Indices distinct(const Indices& indices);

// Counts through all values of some indices, in row-major order.
class Odometer {
 public:
  explicit Odometer(std::vector<std::int64_t> sizes)
      : sizes_(std::move(sizes)), digits_(sizes_.size()) {}
  Odometer(const Network& network, const Indices& indices);

  std::int64_t operator[](std::size_t axis) const { return digits_[axis]; }
  std::span<const std::int64_t> values() const { return digits_; }

  // Of the present values, in a tensor that has these strides for the indices.
  std::int64_t offset(const std::vector<std::int64_t>& strides) const {
    std::int64_t sum = 0;
    for (std::size_t axis = 0; axis < digits_.size(); ++axis) sum += digits_[axis] * strides[axis];
    return sum;
  }

  // Returns false when it has come round to zero.
  bool advance() {
    hang_detection::tick();
    for (std::size_t axis = digits_.size(); axis-- > 0;) {
      if (++digits_[axis] < sizes_[axis]) return true;
      digits_[axis] = 0;
    }
    return false;
  }

 private:
  std::vector<std::int64_t> sizes_;
  std::vector<std::int64_t> digits_;
};

}  // namespace harrow::norms
