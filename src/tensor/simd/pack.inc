// Part of simd.cc: copying a matrix of an operand into the order in which the kernel reads it.

// Several columns at once, since they share the terms' offsets and often their cache lines. No term
// may choose the part.
template <class T, std::size_t kColumns>
HWY_INLINE void pack_columns(const Source& source, const MatrixPlaces& places, std::size_t first,
                             T* matrix) {
  const std::span terms = places.terms;
  Cursor<T, Direction::kGather> cursor(source);
  const T* starts[kColumns];
  Scale<RealOf<T>> scales[kColumns];
#pragma GCC unroll 4
  for (std::size_t c = 0; c < kColumns; ++c) {
    starts[c] = reinterpret_cast<T*>(cursor.move_to(places.start + places.columns[first + c]));
    scales[c] = cursor.scale();
  }
  using Element = Vector<RealOf<T>, sizeof(T)>;
  for (T* packed = matrix + first * terms.size(); const Location term : terms) {
#pragma GCC unroll 4
    for (std::size_t c = 0; c < kColumns; ++c) {
      if constexpr (is_real(kTypeOf<T>)) {
        packed[c * terms.size()] = scaled(starts[c][term], scales[c]);
      } else {
        store(scaled(load<Element>(reinterpret_cast<const std::byte*>(starts[c] + term)), scales[c]),
              reinterpret_cast<std::byte*>(packed + c * terms.size()));
      }
    }
    ++packed;
  }
}

// Sums the squares of each term over the columns, for as many terms at once as kBytes hold. The
// last vector may overlap the one before.
template <class T, std::size_t kBytes = kVectorBytes>
void find_weights(const T* matrix, std::size_t columns, std::size_t terms, double* weights) {
  using Real = RealOf<T>;
  using V = Vector<Real, kBytes>;
  constexpr std::size_t kTerms = kBytes / sizeof(T), kParts = sizeof(T) / sizeof(Real);
  if constexpr (kTerms > 1) {
    if (terms < kTerms) return find_weights<T, kBytes / 2>(matrix, columns, terms, weights);
  }
  for (std::size_t done = 0; done < terms; done += kTerms) {
    const std::size_t first = std::min(done, terms - kTerms);
    V squares = V() + kSquaresFloor<Real>;
    for (std::size_t column = 0; column < columns; ++column) {
      const V numbers = load<V>(reinterpret_cast<const std::byte*>(matrix + column * terms + first));
      squares += numbers * numbers;
    }
    squares -= kSquaresFloor<Real>;
    for (std::size_t k = 0; k < kTerms; ++k) {
      weights[first + k] = squares[kParts * k] + (kParts == 2 ? squares[kParts * k + kParts - 1] : 0);
    }
  }
}

template <class T>
void pack(const Source& source, const MatrixPlaces& places, std::byte* bytes, double* weights) {
  constexpr std::size_t kAtOnce = 4;
  T* const matrix = reinterpret_cast<T*>(bytes);
  const std::size_t columns = places.columns.size(), terms = places.terms.size();
  if (std::ranges::any_of(places.terms, part_of)) {
    Cursor<T, Direction::kGather> cursor(source);
    for (T* packed = matrix; const Location column : places.columns) {
      for (const Location term : places.terms) {
        const std::byte* element = cursor.move_to(places.start + column + term);
        *packed++ = scaled(*reinterpret_cast<const T*>(element), cursor.scale());
      }
    }
  } else {
    std::size_t done = 0;
    for (; done + kAtOnce <= columns; done += kAtOnce) {
      pack_columns<T, kAtOnce>(source, places, done, matrix);
    }
    for (; done < columns; ++done) pack_columns<T, 1>(source, places, done, matrix);
  }
  find_weights(matrix, columns, terms, weights);
}
