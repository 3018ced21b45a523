// What a corrected run has learnt of its own error so far: the part of a certificate that depends
// on the values (docs/proof-for-circuits.md). Both figures are in the certificate's unit.
//
// It travels with the running tensor, in place of Magnitude::amplification, and so survives
// exchanges and checkpoints. The variances of all the tensor's parts add up to the whole.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

namespace harrow {

// The bias is at most the root of the variance, divided by this.
inline constexpr double kDeviationsOfBias = 64;

struct Exposure {
  // A word that nobody has written, which is 0, certifies nothing.
  static Exposure of(std::uint32_t word) {
    const std::uint32_t level = word & 0xff;
    if (level == 0 || level == 0xff) return {INFINITY, INFINITY};
    return {std::bit_cast<float>(word >> 8 << 7), std::exp2((level - 128.0) / 4)};
  }

  // Both figures are rounded up.
  std::uint32_t word() const {
    const double level = std::max(std::ceil(4 * std::log2(fault) - 0x1p-30) + 128, 1.0);
    if (!(variance < 0x1p120) || !(fault < 0x1p30)) return 0xff;
    const auto bits = std::bit_cast<std::uint32_t>(static_cast<float>(variance + 0x1p-120));
    return ((bits >> 7) + 1) << 8 | static_cast<std::uint32_t>(level);
  }

  void include(const Exposure& other) {
    variance += other.variance;
    fault = std::max(fault, other.fault);
  }

  Exposure shared_among(std::uint64_t parts) const {
    return {variance / static_cast<double>(parts), fault};
  }

  double variance = 0;  // Of roundings beyond those allowed for. It covers the bias too.
  double fault = 0;     // How far the largest difference of two checksums could move the result.
};

}  // namespace harrow
