// Part of simd.cc: turning a column of an operand into factors.

// Every second element, starting with the first.
template <class D>
HWY_INLINE hn::Vec<D> load_alternate(D tag, const Complex* start, const Location* offsets) {
  if constexpr (hn::MaxLanes(D()) == 2) {
    return hn::LoadU(tag, reinterpret_cast<const double*>(start + *offsets));
  } else {
    const hn::Half<D> half;
    return Combine(tag, load_alternate(half, start, offsets + hn::MaxLanes(half)),
                   load_alternate(half, start, offsets));
  }
}

// The elements from `k` on, in vectors of kCount and then in shorter ones.
template <std::size_t kCount>
HWY_INLINE void pack_from(std::size_t k, const Column& column, Complex* factors, double* weights) {
  const hn::CappedTag<double, kCount> tag;
  const auto scale = hn::Set(tag, column.scale);
  for (; k + kCount <= column.offsets.size(); k += kCount) {
    hn::Vec<decltype(tag)> real, imaginary;
    if constexpr (kCount == 1) {
      real = hn::Set(tag, column.start[column.offsets[k]].real()) * scale;
      imaginary = hn::Set(tag, column.start[column.offsets[k]].imag()) * scale;
    } else {
      const auto even = load_alternate(tag, column.start, &column.offsets[k]) * scale;
      const auto odd = load_alternate(tag, column.start, &column.offsets[k + 1]) * scale;
      real = InterleaveLower(tag, even, odd);
      imaginary = InterleaveUpper(tag, even, odd);
    }
    hn::StoreInterleaved2(real, imaginary, tag, reinterpret_cast<double*>(factors + k));
    hn::StoreU(hn::LoadU(tag, weights + k) + squared(real, imaginary), tag, weights + k);
  }
  if constexpr (kCount > 1) pack_from<kCount / 2>(k, column, factors, weights);
}

void pack(const Column& given, Complex* factors, double* weights) {
  const Column column = given;  // So that the compiler knows that no store changes it.
  pack_from<kWidth>(0, column, factors, weights);
}
