// Part of chunk_copy.cc. Full rows are moved, measured and changed in form at once: as whole lines,
// as squares of rows and lanes, or by elements. Any other chunk takes a sweep for each of those.

template <class Real>
void take_rows_apart(std::span<Row> lines) {
  using V = Vector<Real>;
  const std::span bytes = std::as_writable_bytes(lines);
  for (std::size_t done = 0; done < bytes.size(); done += 2 * sizeof(V)) {
    std::byte* const row = &bytes[done];
    TileRow<Real, true>::set(row, {load<V>(row), load<V>(row + sizeof(V))});
  }
}

template <class Real>
void put_rows_together(std::span<Row> lines) {
  const std::span bytes = std::as_writable_bytes(lines);
  for (std::size_t done = 0; done < bytes.size(); done += 2 * kVectorBytes) {
    std::byte* const row = &bytes[done];
    const auto first = TileRow<Real, true>::get(row, 0), second = TileRow<Real, true>::get(row, 1);
    store(first, row);
    store(second, row + kVectorBytes);
  }
}

// Calls `visit(place, parity)` for each row. Neighbours differ in parity, and so can use other sums.
HWY_INLINE void for_each_row(std::span<const RowPlace> rows, auto visit) {
  const RowPlace *next = rows.data(), *const end = next + rows.size();
  if (rows.size() % 2 == 1) visit(*next++, 1);
  for (; next != end; next += 2) {
    visit(next[0], 0);
    visit(next[1], 1);
  }
}

// Calls `visit(rows)` for those of each part.
HWY_INLINE void for_each_part(const ChunkPlaces& chunk, auto visit) {
  const std::size_t count = chunk.rows_in_part;
  for (std::span rows = chunk.places.rows; !rows.empty(); rows = rows.subspan(count)) {
    visit(rows.first(count));
  }
}

// Finds one lane of the rows that share a part with the given one.
template <class T>
class LaneInPart {
 public:
  LaneInPart() = default;
  HWY_INLINE LaneInPart(const ChunkPlaces& chunk, std::size_t lane, RowPlace row) {
    const Location start = chunk.places.start + chunk.places.lanes[lane];
    part_ = &chunk.parts[part_of(start + row.location)];
    origin_ = part_->origin + start * sizeof(T);
  }

  HWY_INLINE RealOf<T> scale() const { return load<RealOf<T>>(part_->scale); }
  HWY_INLINE std::byte* at(RowPlace row) const {
    return std::bit_cast<std::byte*>(origin_ + row.location * sizeof(T));
  }

 private:
  const PartAddress* part_;
  std::uintptr_t origin_;
};

template <class T, bool kApart>
double read_lines(const ChunkPlaces& chunk, Row* rows) {
  using Real = RealOf<T>;
  using Own = TileRow<Real, kApart>;
  constexpr std::size_t kLastLine = (Own::kVectors - 1) / kRowVectors * lanes_of(kTypeOf<T>);
  Squares<Real> squares;
  for_each_part(chunk, [&](std::span<const RowPlace> places) HARROW_INLINE_LAMBDA {
    const LaneInPart<T> lines[] = {{chunk, 0, places[0]}, {chunk, kLastLine, places[0]}};
    const Vector<Real> scales[] = {broadcast(lines[0].scale()), broadcast(lines[1].scale())};
    for_each_row(places, [&](RowPlace place, std::size_t parity) HARROW_INLINE_LAMBDA {
      Vector<Real> plain[Own::kVectors];
#pragma GCC unroll 4
      for (std::size_t v = 0; v < Own::kVectors; ++v) {
        const std::byte* const line = lines[v / kRowVectors].at(place);
        plain[v] = scales[v / kRowVectors] * load<Vector<Real>>(line + v % kRowVectors * kVectorBytes);
        squares.add_product((2 * parity + v) % kChains, plain[v], plain[v]);
      }
      Own::set(rows[place.row].bytes, plain);
    });
  });
  return squares.total();
}

template <class V, std::size_t... kPlaces>
HWY_INLINE auto side_by_side(V first, V second, std::index_sequence<kPlaces...>) {
  return __builtin_shufflevector(first, second, kPlaces...);
}

template <std::size_t kWhich, class V, std::size_t... kPlaces>
HWY_INLINE auto half_of(V whole, std::index_sequence<kPlaces...>) {
  return __builtin_shufflevector(whole, whole, (kWhich * sizeof...(kPlaces) + kPlaces)...);
}

// A vector of so many bytes, from one element of each lane.
template <class T, std::size_t kBytes = kVectorBytes>
HWY_INLINE Vector<RealOf<T>, kBytes> load_lanes(const LaneInPart<T>* lanes, RowPlace row) {
  using V = Vector<RealOf<T>, kBytes>;
  if constexpr (kBytes == sizeof(T)) {
    return load<V>(lanes->at(row));
  } else if constexpr (kBytes == 2 * sizeof(double)) {
    return V(Vector<double, kBytes>{load<double>(lanes[0].at(row)), load<double>(lanes[1].at(row))});
  } else {
    return side_by_side(load_lanes<T, kBytes / 2>(lanes, row),
                        load_lanes<T, kBytes / 2>(lanes + kBytes / 2 / sizeof(T), row),
                        std::make_index_sequence<kNumbersIn<V>>());
  }
}

template <class T, class V>
HWY_INLINE void store_lanes(V numbers, const LaneInPart<T>* lanes, RowPlace row) {
  if constexpr (sizeof(V) == sizeof(T)) {
    store(numbers, lanes->at(row));
  } else if constexpr (sizeof(V) == 2 * sizeof(double)) {
    store(Vector<double, sizeof(V)>(numbers)[0], lanes[0].at(row));
    store(Vector<double, sizeof(V)>(numbers)[1], lanes[1].at(row));
  } else {
    constexpr std::make_index_sequence<kNumbersIn<V> / 2> kHalf;
    store_lanes(half_of<0>(numbers, kHalf), lanes, row);
    store_lanes(half_of<1>(numbers, kHalf), lanes + sizeof(V) / 2 / sizeof(T), row);
  }
}

// All the lanes of a full row.
template <class T, bool kApart>
HWY_INLINE auto lanes_in_part(const ChunkPlaces& chunk, RowPlace row) {
  std::array<LaneInPart<T>, TileRow<RealOf<T>, kApart>::kVectors * kVectorBytes / sizeof(T)> lanes;
#pragma GCC unroll 16
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) lanes[lane] = {chunk, lane, row};
  return lanes;
}

// For full rows whose lanes lie anywhere, as odd bonds have them.
template <class T, bool kApart>
double read_elements(const ChunkPlaces& chunk, Row* rows) {
  using Real = RealOf<T>;
  using Own = TileRow<Real, kApart>;
  constexpr std::size_t kSide = kVectorBytes / sizeof(T), kNumbers = kNumbersIn<Vector<Real>>;
  Squares<Real> squares;
  for_each_part(chunk, [&](std::span<const RowPlace> places) HARROW_INLINE_LAMBDA {
    const auto lanes = lanes_in_part<T, kApart>(chunk, places[0]);
    std::array<Real, Own::kVectors * kNumbers> by_place;
#pragma GCC unroll 32
    for (std::size_t i = 0; i < by_place.size(); ++i) by_place[i] = lanes[i * kSide / kNumbers].scale();
    Vector<Real> scales[Own::kVectors];
    std::memcpy(scales, by_place.data(), sizeof scales);
    for_each_row(places, [&](RowPlace place, std::size_t parity) HARROW_INLINE_LAMBDA {
      Vector<Real> plain[Own::kVectors];
#pragma GCC unroll 4
      for (std::size_t v = 0; v < Own::kVectors; ++v) {
        plain[v] = scales[v] * load_lanes(&lanes[v * kSide], place);
        squares.add_product((2 * parity + v) % kChains, plain[v], plain[v]);
      }
      Own::set(rows[place.row].bytes, plain);
    });
  });
  return squares.total();
}

// Each lane has one line for the rows of a square. Its first `measured` rows were in the last one.
template <class T, bool kApart>
HWY_INLINE void read_square(Row* rows, const RowPlace* square, std::size_t measured,
                            const LaneInPart<T>* lanes, Squares<RealOf<T>>& squares) {
  using Own = TileRow<RealOf<T>, kApart>;
  using V = typename Own::V;
  constexpr std::size_t kSide = kVectorBytes / sizeof(T);
  const RowPlace first = *square;
#pragma GCC unroll 4
  for (std::size_t done = 0; done < kRowVectors * kSide; done += kSide) {
    V sides[Own::kVectors][kSide];
#pragma GCC unroll 4
    for (std::size_t v = 0; v < Own::kVectors; ++v) {
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kSide; ++i) {
        const LaneInPart<T>& lane = lanes[v * kSide + i];
        sides[v][i] = broadcast(lane.scale()) * load<V>(lane.at(first) + done * sizeof(T));
      }
      if constexpr (kSide > 1) transpose(sides[v]);
    }
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kSide; ++i) {
      if (done + i < measured) continue;
      V plain[Own::kVectors];
#pragma GCC unroll 4
      for (std::size_t v = 0; v < Own::kVectors; ++v) {
        plain[v] = sides[v][i];
        squares.add_product((2 * i + v) % kChains, plain[v], plain[v]);
      }
      Own::set(rows[square[done + i].row].bytes, plain);
    }
  }
}

// The last square of a stretch may overlap the one before.
template <class T, bool kApart>
double read_squares(const ChunkPlaces& chunk, Row* rows) {
  constexpr std::size_t kRows = lanes_of(kTypeOf<T>);
  const std::size_t stretch = chunk.places.stretch;
  Squares<RealOf<T>> squares;
  for_each_part(chunk, [&](std::span<const RowPlace> places) HARROW_INLINE_LAMBDA {
    const auto lanes = lanes_in_part<T, kApart>(chunk, places[0]);
    for (std::size_t first = 0; first < places.size(); first += stretch) {
      const std::size_t last = first + stretch - kRows;
      std::size_t next = first;
      for (; next <= last; next += kRows) {
        read_square<T, kApart>(rows, &places[next], 0, lanes.data(), squares);
      }
      if (next == last + kRows) continue;
      read_square<T, kApart>(rows, &places[last], next - last, lanes.data(), squares);
    }
  });
  return squares.total();
}

// The places of one line of each row. It may have no lanes.
template <class T>
TilePlaces places_of_line(TilePlaces places, std::size_t line) {
  constexpr std::size_t kLanes = lanes_of(kTypeOf<T>);
  const std::size_t first = std::min(line * kLanes, places.lanes.size());
  places.lanes = places.lanes.subspan(first, std::min(kLanes, places.lanes.size() - first));
  return places;
}

// And the addresses of its parts.
template <class T>
bool has_full_rows(const ChunkPlaces& chunk) {
  return chunk.parts && chunk.places.lanes.size() == lanes_of(kTypeOf<T>) * chunk.form.lines;
}

template <class T>
double read_chunk(const Source& source, const ChunkPlaces& chunk, Row* rows) {
  constexpr bool kComplex = !is_real(kTypeOf<T>);
  if (chunk.parts && chunk.whole_lines) {
    return chunk.form.parts_apart ? read_lines<T, kComplex>(chunk, rows)
                                  : read_lines<T, false>(chunk, rows);
  }
  if constexpr (sizeof(T) >= sizeof(double)) {
    if (has_full_rows<T>(chunk) && chunk.places.stretch >= lanes_of(kTypeOf<T>)) {
      return chunk.form.parts_apart ? read_squares<T, kComplex>(chunk, rows)
                                    : read_squares<T, false>(chunk, rows);
    }
    if (has_full_rows<T>(chunk)) {
      return chunk.form.parts_apart ? read_elements<T, kComplex>(chunk, rows)
                                    : read_elements<T, false>(chunk, rows);
    }
  }
  for (std::size_t line = 0; line < chunk.form.lines; ++line) {
    simd(kTypeOf<T>).gather(source, places_of_line<T>(chunk.places, line), rows + line);
  }
  const std::span lines(rows, chunk.places.rows.size() * chunk.form.lines);
  if (chunk.form.parts_apart) take_rows_apart<RealOf<T>>(lines);
  return measure<RealOf<T>>(std::as_bytes(lines)).squares;
}

// Stores vectors, and finds their extent.
template <class Real, bool kStreams>
class Writer {
 public:
  using V = Vector<Real>;

  HWY_INLINE Writer() : largest_{} {}

  HWY_INLINE void measure(std::size_t chain, V numbers) {
    largest_[chain % 2] = larger(largest_[chain % 2], absolute(numbers));
    squares_.add_product(chain % kChains, numbers, numbers);
  }

  HWY_INLINE static void write(V numbers, std::byte* memory) {
    kStreams ? stream(numbers, memory) : store(numbers, memory);
  }

  HWY_INLINE Extent extent() const {
    return {reduce<false, Real>(larger(largest_[0], largest_[1])), squares_.total()};
  }

 private:
  V largest_[2];
  Squares<Real> squares_;
};

template <class T, bool kApart, bool kStreams>
Extent write_lines(const Row* rows, const ChunkPlaces& chunk) {
  using Own = TileRow<RealOf<T>, kApart>;
  constexpr std::size_t kLastLine = (Own::kVectors - 1) / kRowVectors * lanes_of(kTypeOf<T>);
  Writer<RealOf<T>, kStreams> writer;
  for_each_part(chunk, [&](std::span<const RowPlace> places) HARROW_INLINE_LAMBDA {
    const LaneInPart<T> lines[] = {{chunk, 0, places[0]}, {chunk, kLastLine, places[0]}};
    for_each_row(places, [&](RowPlace place, std::size_t parity) HARROW_INLINE_LAMBDA {
      typename Own::V plain[Own::kVectors];
#pragma GCC unroll 4
      for (std::size_t v = 0; v < Own::kVectors; ++v) plain[v] = Own::get(rows[place.row].bytes, v);
#pragma GCC unroll 4
      for (std::size_t v = 0; v < Own::kVectors; ++v) {
        writer.measure(2 * parity + v, plain[v]);
        writer.write(plain[v], lines[v / kRowVectors].at(place) + v % kRowVectors * kVectorBytes);
      }
    });
  });
  return writer.extent();
}

// The rows of a square fill one line for each lane. Its first `measured` rows were in the last one.
template <class T, bool kApart>
HWY_INLINE void write_square(const Row* rows, const RowPlace* square, std::size_t measured,
                             const LaneInPart<T>* lanes, auto& writer) {
  using Own = TileRow<RealOf<T>, kApart>;
  constexpr std::size_t kRows = lanes_of(kTypeOf<T>), kSide = kVectorBytes / sizeof(T);
  const RowPlace first = *square;
#pragma GCC unroll 2
  for (std::size_t v = 0; v < Own::kVectors; ++v) {
    typename Own::V sides[kRowVectors][kSide];
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kRows; ++i) {
      sides[i / kSide][i % kSide] = Own::get(rows[square[i].row].bytes, v);
      if (i >= measured) writer.measure(i, sides[i / kSide][i % kSide]);
      if constexpr (kSide > 1) {
        if (i % kSide == kSide - 1) transpose(sides[i / kSide]);
      }
    }
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < kSide; ++lane) {
      std::byte* const line = lanes[v * kSide + lane].at(first);
#pragma GCC unroll 4
      for (std::size_t i = 0; i < kRowVectors; ++i) {
        writer.write(sides[i][lane], line + i * kVectorBytes);
      }
    }
  }
}

// The last square of a stretch may overlap the one before.
template <class T, bool kApart, bool kStreams>
Extent write_squares(const Row* rows, const ChunkPlaces& chunk) {
  constexpr std::size_t kRows = lanes_of(kTypeOf<T>);
  const std::size_t stretch = chunk.places.stretch;
  Writer<RealOf<T>, kStreams> writer;
  for_each_part(chunk, [&](std::span<const RowPlace> places) HARROW_INLINE_LAMBDA {
    const auto lanes = lanes_in_part<T, kApart>(chunk, places[0]);
    for (std::size_t first = 0; first < places.size(); first += stretch) {
      const std::size_t last = first + stretch - kRows;
      std::size_t next = first;
      for (; next <= last; next += kRows) {
        write_square<T, kApart>(rows, &places[next], 0, lanes.data(), writer);
      }
      if (kStreams || next == last + kRows) continue;
      write_square<T, kApart>(rows, &places[last], next - last, lanes.data(), writer);
    }
  });
  return writer.extent();
}

template <class T, bool kApart>
Extent write_elements(const Row* rows, const ChunkPlaces& chunk) {
  using Own = TileRow<RealOf<T>, kApart>;
  Writer<RealOf<T>, false> writer;
  for_each_part(chunk, [&](std::span<const RowPlace> places) HARROW_INLINE_LAMBDA {
    const auto lanes = lanes_in_part<T, kApart>(chunk, places[0]);
    for_each_row(places, [&](RowPlace place, std::size_t parity) HARROW_INLINE_LAMBDA {
#pragma GCC unroll 4
      for (std::size_t v = 0; v < Own::kVectors; ++v) {
        const auto plain = Own::get(rows[place.row].bytes, v);
        writer.measure(2 * parity + v, plain);
        store_lanes(plain, &lanes[v * kVectorBytes / sizeof(T)], place);
      }
    });
  });
  return writer.extent();
}

template <class T, bool kApart, bool kStreams>
Extent write_at_once(const Row* rows, const ChunkPlaces& chunk) {
  return chunk.whole_lines ? write_lines<T, kApart, kStreams>(rows, chunk)
                           : write_squares<T, kApart, kStreams>(rows, chunk);
}

template <class T>
Extent write_chunk(Row* rows, const ChunkPlaces& chunk, std::span<const Part> target, bool streams) {
  constexpr bool kComplex = !is_real(kTypeOf<T>);
  if (has_full_rows<T>(chunk) && (chunk.whole_lines || chunk.places.stretch >= lanes_of(kTypeOf<T>))) {
    if (chunk.form.parts_apart) {
      return streams ? write_at_once<T, kComplex, true>(rows, chunk)
                     : write_at_once<T, kComplex, false>(rows, chunk);
    }
    return streams ? write_at_once<T, false, true>(rows, chunk)
                   : write_at_once<T, false, false>(rows, chunk);
  }
  if constexpr (sizeof(T) >= sizeof(double)) {
    if (has_full_rows<T>(chunk)) {
      return chunk.form.parts_apart ? write_elements<T, kComplex>(rows, chunk)
                                    : write_elements<T, false>(rows, chunk);
    }
  }
  const std::span lines(rows, chunk.places.rows.size() * chunk.form.lines);
  if (chunk.form.parts_apart) put_rows_together<RealOf<T>>(lines);
  for (std::size_t line = 0; line < chunk.form.lines; ++line) {
    simd(kTypeOf<T>).scatter(rows + line, places_of_line<T>(chunk.places, line), target);
  }
  return measure<RealOf<T>>(std::as_bytes(lines));
}

void finish_streaming() {
  hwy::FlushStream();
}
