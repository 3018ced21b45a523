// Part of chunk_copy.cc. Whole lines, and squares of rows and lanes, are moved, measured and
// changed in form at once. Any other chunk takes a sweep for each of those.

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

template <class T>
HWY_INLINE std::byte* address_of(const PartAddress* parts, Location location) {
  return std::bit_cast<std::byte*>(parts[part_of(location)].origin + location * sizeof(T));
}

// Calls `visit(place, parity)` for each row. Neighbours differ in parity, and so can use other sums.
HWY_INLINE void for_each_row(std::span<const RowPlace> rows, auto visit) {
  if (rows.size() % 2 == 1) visit(rows.front(), 1);
  for (std::size_t i = rows.size() % 2; i < rows.size(); i += 2) {
    visit(rows[i], 0);
    visit(rows[i + 1], 1);
  }
}

// Where the lines of a row of so many vectors start.
template <class T, std::size_t kVectors>
HWY_INLINE std::array<Location, 2> line_starts(const TilePlaces& places) {
  return {places.start + places.lanes[0],
          places.start + places.lanes[(kVectors - 1) / kRowVectors * lanes_of(kTypeOf<T>)]};
}

template <class T, bool kApart>
double read_lines(const TilePlaces& places, const PartAddress* parts, Row* rows) {
  using Real = RealOf<T>;
  using Own = TileRow<Real, kApart>;
  const auto starts = line_starts<T, Own::kVectors>(places);
  Squares<Real> squares;
  for_each_row(places.rows, [&](RowPlace place, std::size_t parity) HARROW_INLINE_LAMBDA {
    Vector<Real> plain[Own::kVectors];
#pragma GCC unroll 4
    for (std::size_t v = 0; v < Own::kVectors; ++v) {
      const Location line = starts[v / kRowVectors] + place.location;
      plain[v] = broadcast(load<Real>(parts[part_of(line)].scale)) *
                 load<Vector<Real>>(address_of<T>(parts, line) + v % kRowVectors * kVectorBytes);
      squares.add_product((2 * parity + v) % kChains, plain[v], plain[v]);
    }
    Own::set(rows[place.row].bytes, plain);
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

template <class T>
double read_chunk(const Source& source, const ChunkPlaces& chunk, Row* rows) {
  constexpr bool kComplex = !is_real(kTypeOf<T>);
  if (chunk.parts && chunk.whole_lines) {
    return chunk.form.parts_apart ? read_lines<T, kComplex>(chunk.places, chunk.parts, rows)
                                  : read_lines<T, false>(chunk.places, chunk.parts, rows);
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

  HWY_INLINE void measure(std::size_t chain, V numbers) {
    largest_[chain % 2] = larger(largest_[chain % 2], absolute(numbers));
    squares_[chain % 2] = multiply_add(numbers, numbers, squares_[chain % 2]);
  }

  HWY_INLINE static void write(V numbers, std::byte* memory) {
    kStreams ? stream(numbers, memory) : store(numbers, memory);
  }

  HWY_INLINE Extent extent() const {
    return {reduce<false, Real>(larger(largest_[0], largest_[1])),
            reduce<true, Real>(squares_[0] + squares_[1] - 2 * kSquaresFloor<Real>)};
  }

 private:
  V largest_[2] = {}, squares_[2] = {V() + kSquaresFloor<Real>, V() + kSquaresFloor<Real>};
};

template <class T, bool kApart, bool kStreams>
Extent write_lines(const Row* rows, const TilePlaces& places, const PartAddress* parts) {
  using Own = TileRow<RealOf<T>, kApart>;
  const auto starts = line_starts<T, Own::kVectors>(places);
  Writer<RealOf<T>, kStreams> writer;
  for_each_row(places.rows, [&](RowPlace place, std::size_t parity) HARROW_INLINE_LAMBDA {
    std::byte* const lines[] = {address_of<T>(parts, starts[0] + place.location),
                                address_of<T>(parts, starts[1] + place.location)};
    typename Own::V plain[Own::kVectors];
#pragma GCC unroll 4
    for (std::size_t v = 0; v < Own::kVectors; ++v) plain[v] = Own::get(rows[place.row].bytes, v);
#pragma GCC unroll 4
    for (std::size_t v = 0; v < Own::kVectors; ++v) {
      writer.measure(parity + v, plain[v]);
      writer.write(plain[v], lines[v / kRowVectors] + v % kRowVectors * kVectorBytes);
    }
  });
  return writer.extent();
}

// The rows of a square fill one line for each lane. The last square of a stretch may overlap the
// one before, whose rows it does not measure again.
template <class T, bool kApart, bool kStreams>
Extent write_squares(const Row* rows, const TilePlaces& given, const PartAddress* parts) {
  using Own = TileRow<RealOf<T>, kApart>;
  constexpr std::size_t kRows = lanes_of(kTypeOf<T>), kSide = kVectorBytes / sizeof(T);
  const TilePlaces places = given;  // So that the compiler knows that no store changes it.
  Writer<RealOf<T>, kStreams> writer;
  const auto write = [&](const RowPlace* square, std::size_t measured) HARROW_INLINE_LAMBDA {
    const Location start = places.start + square->location;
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
        std::byte* const line = address_of<T>(parts, start + places.lanes[v * kSide + lane]);
#pragma GCC unroll 4
        for (std::size_t i = 0; i < kRowVectors; ++i) {
          writer.write(sides[i][lane], line + i * kVectorBytes);
        }
      }
    }
  };
  for (std::size_t first = 0; first < places.rows.size(); first += places.stretch) {
    const std::size_t last = first + places.stretch - kRows;
    std::size_t next = first;
    for (; next <= last; next += kRows) write(&places.rows[next], 0);
    if (!kStreams && next < last + kRows) write(&places.rows[last], next - last);
  }
  return writer.extent();
}

template <class T, bool kApart, bool kStreams>
Extent write_at_once(const Row* rows, const ChunkPlaces& chunk) {
  return chunk.whole_lines ? write_lines<T, kApart, kStreams>(rows, chunk.places, chunk.parts)
                           : write_squares<T, kApart, kStreams>(rows, chunk.places, chunk.parts);
}

template <class T>
Extent write_chunk(Row* rows, const ChunkPlaces& chunk, std::span<const Part> target, bool streams) {
  constexpr bool kComplex = !is_real(kTypeOf<T>);
  constexpr std::size_t kLanes = lanes_of(kTypeOf<T>);
  const bool has_squares =
      chunk.places.stretch >= kLanes && chunk.places.lanes.size() == kLanes * chunk.form.lines;
  if (chunk.parts && (chunk.whole_lines || has_squares)) {
    if (chunk.form.parts_apart) {
      return streams ? write_at_once<T, kComplex, true>(rows, chunk)
                     : write_at_once<T, kComplex, false>(rows, chunk);
    }
    return streams ? write_at_once<T, false, true>(rows, chunk)
                   : write_at_once<T, false, false>(rows, chunk);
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
