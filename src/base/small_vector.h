// Boost's small_vector, made fit for confined work (base/confinement.h).
//
// Boost's forgets its inline room once its heap block has been moved away. A move back into it, as
// in any swap, then allocates, and since that move is noexcept, a Breach would end the process.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

namespace harrow {

template <typename T, std::size_t kInline>
class SmallVector : public boost::container::small_vector<T, kInline> {
  using Base = boost::container::small_vector<T, kInline>;

 public:
  using Base::Base;
  SmallVector() noexcept {}  // Not defaulted, or `{}` would zero the inline room.
  SmallVector(const SmallVector&) = default;
  SmallVector(SmallVector&&) = default;
  SmallVector& operator=(const SmallVector&) = default;

  SmallVector& operator=(SmallVector&& other) noexcept {
    if (this->capacity() < kInline) {
      std::destroy_at(this);
      std::construct_at(this);
    }
    Base::operator=(static_cast<Base&&>(other));
    return *this;
  }
};

}  // namespace harrow
