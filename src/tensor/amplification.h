// Amplification: by how many bits a tensor's steps would have enlarged white noise, more than they
// enlarged the tensor. It travels in the Magnitude, as one word.
//
// A check's noise can shrink a part of the value away only if it is about as large as that part,
// again and again. So each time, the steps must enlarge a last place some 2^50 times. There are two
// counts, for steps that do so gently and steeply. If either gets far enough, the run is
// *amplified* for good, and its job needs a loud run (accuracy/verdict.h). A steep gauge counts
// too, and then costs that run but raises no alarm.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "tensor/tunables.h"

namespace harrow {

class Amplification {
 public:
  explicit Amplification(std::uint32_t word) : gentle_(word >> 16), steep_(word & 0xffff) {}
  std::uint32_t word() const { return std::uint32_t{gentle_} << 16 | steep_; }

  bool is_suspect() const {
    return gentle_ >= kSuspectGentleBits * kUnits || steep_ >= kSuspectSteepBits * kUnits;
  }

  // After a step that multiplies the sizes of noise and of the tensor by these.
  Amplification after(double of_noise, double of_signal) const {
    if (!(of_noise > 0 && of_signal > 0)) return *this;
    const double bits = std::log2(of_noise / of_signal);
    return plus(std::min(bits, kLeastSteepBits) - kUsualGentleBits,
                bits > kLeastSteepBits ? std::min(bits, kMostSteepBits) : -kForgottenSteepBits);
  }

  // Of a whole that gains a part, with this share of all the squares. Its gentle count is their
  // mean: the most of many blocks would rise by their scatter at every exchange.
  Amplification with_part(Amplification part, double share) const {
    if (is_suspect() || part.is_suspect()) return or_else(part);
    if (!(share > 0)) return *this;
    if (part.steep_ > steep_) part = part.plus(0, std::log2(share) / 2);
    part.steep_ = std::max(part.steep_, steep_);
    part.gentle_ = gentle_ + (part.gentle_ - gentle_) * share;
    return part;
  }

  Amplification or_else(Amplification other) const {
    other.gentle_ = std::max(other.gentle_, gentle_);
    other.steep_ = std::max(other.steep_, steep_);
    return other;
  }

 private:
  static constexpr double kUnits = 256;  // In a bit.

  Amplification plus(double gentle_bits, double steep_bits) const {
    if (is_suspect()) return *this;
    Amplification sum = *this;
    sum.gentle_ = std::clamp<double>(gentle_ + gentle_bits * kUnits, 0, UINT16_MAX);
    sum.steep_ = std::clamp<double>(steep_ + steep_bits * kUnits, 0, UINT16_MAX);
    return sum;
  }

  std::uint16_t gentle_, steep_;
};

}  // namespace harrow
