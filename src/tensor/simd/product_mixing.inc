// Part of product.cc: mixing the packed factors (tensor/mixer.h). Each real product of a complex one
// is mixed by itself, with the same real numbers.

constexpr bool kCanMix = HWY_NATIVE_FMA && sizeof(Real) == sizeof(double);

// The columns of one patch, as [term, vector].
template <std::size_t kVectors = kPatchVectors>
HWY_INLINE void mix_columns(const MixingNumbers& mixing, Real gain, std::size_t depth, std::size_t vectors,
                            Real* numbers) {
  if constexpr (kVectors > 1) {
    if (vectors < kVectors) return mix_columns<kVectors - 1>(mixing, gain, depth, vectors, numbers);
  }
  Vector totals[kVectors];
  for (Vector& total : totals) total = hn::Zero(kTag);
  for (std::size_t k = 0; k < depth; ++k) {
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kVectors; ++v) {
      totals[v] = hn::MulAdd(hn::Load(kTag, numbers + (k * kVectors + v) * kWidth),
                             hn::Set(kTag, mixing.shares()[k]), totals[v]);
    }
  }
  for (Vector& total : totals) total *= hn::Set(kTag, gain);
  for (std::size_t k = 0; k < depth; ++k) {
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kVectors; ++v) {
      Real* const place = numbers + (k * kVectors + v) * kWidth;
      const Vector weight = hn::Set(kTag, mixing.weights()[k]);
      hn::Store(hn::MulAdd(totals[v], weight, hn::Load(kTag, place)), kTag, place);
    }
  }
}

// Each patch has room for some parts, of which the first are in use.
void mix_panel(MixingNumbers& mixing, const Panel& panel, std::size_t room, std::size_t parts, Real* packed) {
  mixing.prepare(panel.depth);
  const Real gain = -1 / (1 + mixing.overlap(panel.depth));
  for (std::size_t first = 0; first < panel.columns; first += kPatchColumns) {
    const std::size_t width = round_up(std::min(kPatchColumns, panel.columns - first), kWidth);
    for (std::size_t part = 0; part < parts; ++part) {
      mix_columns(mixing, gain, panel.depth, width / kWidth,
                  packed + (room * first + part * width) * panel.depth);
    }
  }
}

// Its rows are padded with zeros to whole vectors.
void mix_strip(const MixingNumbers& mixing, std::size_t depth, std::span<StripPart> parts) {
  const auto numbers = [](const double* first) HARROW_INLINE_LAMBDA {
    return hn::LoadU(kTag, reinterpret_cast<const Real*>(first));
  };
  for (std::size_t part = 0; kCanMix && part < parts.size(); ++part) {
    StripPart& rows = parts[part];
    Vector totals[kPatchRows];
    for (Vector& total : totals) total = hn::Zero(kTag);
    for (std::size_t k = 0; k < depth; k += kWidth) {
      const Vector weights = numbers(mixing.weights() + k);
#pragma GCC unroll 6
      for (std::size_t row = 0; row < kPatchRows; ++row) {
        totals[row] = hn::MulAdd(hn::Load(kTag, &rows[row][k]), weights, totals[row]);
      }
    }
    for (Vector& total : totals) total = hn::SumOfLanes(kTag, total);
    for (std::size_t k = 0; k < depth; k += kWidth) {
      const Vector shares = numbers(mixing.shares() + k);
#pragma GCC unroll 6
      for (std::size_t row = 0; row < kPatchRows; ++row) {
        Real* const place = &rows[row][k];
        hn::Store(hn::MulAdd(totals[row], shares, hn::Load(kTag, place)), kTag, place);
      }
    }
  }
}
