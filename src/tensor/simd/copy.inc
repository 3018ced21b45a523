// Part of simd.cc: moving rows between a tensor and a buffer.
//
// Either some lanes are neighbours in the tensor, and each such *run* of lanes is moved at once.
// Or some rows are, and squares of rows and lanes are transposed in the registers on the way. Where
// neither is long enough, the elements are moved one by one.

enum class Direction { kGather, kScatter };

// Finds elements in a tensor's parts. Consecutive ones are mostly in the same part.
template <class T, Direction kDirection>
class Cursor {
 public:
  explicit Cursor(const Source& tensor) : tensor_(tensor) {}

  HWY_INLINE std::byte* move_to(Location location) {
    if (part_of(location) != part_) {
      part_ = part_of(location);
      const Part& part = tensor_.parts[part_];
      data_ = part.data;
      if constexpr (kDirection == Direction::kGather) {
        scale_ = scale_for<RealOf<T>>(part.magnitude, tensor_.exp2);
      }
    }
    return data_ + offset_of(location) * sizeof(T);
  }

  Scale<RealOf<T>> scale() const { return scale_; }

 private:
  const Source tensor_;
  std::uint64_t part_ = ~std::uint64_t{0};
  std::byte* data_ = nullptr;
  Scale<RealOf<T>> scale_;
};

template <class V, class Real>
HWY_INLINE V scaled(V numbers, Scale<Real> scale) {
  return numbers * scale.excess * scale.most;
}

template <Direction kDirection, std::size_t kBytes, class Real>
HWY_INLINE void move(std::byte* tensor, std::byte* buffer, Scale<Real> scale) {
  using V = Vector<Real, std::min(kBytes, kVectorBytes)>;
#pragma GCC unroll 4
  for (std::size_t done = 0; done < kBytes; done += sizeof(V)) {
    if constexpr (kDirection == Direction::kGather) {
      store(scaled(load<V>(tensor + done), scale), buffer + done);
    } else {
      store(load<V>(buffer + done), tensor + done);
    }
  }
}

// A run whose size is no power of two is moved as two overlapping ones whose size is.
template <class T, Direction kDirection, std::size_t kBytes = kRowBytes>
void copy_run(const Source& tensor, const TilePlaces& places, std::size_t lane, std::size_t lanes,
              Row* rows) {
  if constexpr (kBytes > sizeof(T)) {
    if (lanes * sizeof(T) < kBytes) {
      return copy_run<T, kDirection, kBytes / 2>(tensor, places, lane, lanes, rows);
    }
  }
  const std::size_t beyond = lanes * sizeof(T) - kBytes;
  const Location start = places.start + places.lanes[lane];
  Cursor<T, kDirection> cursor(tensor);
  for (const std::span all = places.rows; const RowPlace place : all) {
    std::byte* const memory = cursor.move_to(start + place.location);
    std::byte* const buffer = rows[place.row].bytes + lane * sizeof(T);
    move<kDirection, kBytes>(memory, buffer, cursor.scale());
    if (kBytes == kRowBytes || kBytes == sizeof(T) || beyond == 0) continue;
    move<kDirection, kBytes>(memory + beyond, buffer + beyond, cursor.scale());
  }
}

// Finds kSide lanes at once. They may lie in different parts.
template <class T, Direction kDirection, std::size_t kSide>
class LaneCursors {
 public:
  LaneCursors(const Source& tensor, const Location* lanes) : tensor_(tensor), lanes_(lanes) {}

  // Returns the bytes to add to each lane's start.
  HWY_INLINE std::size_t move_to(Location row) {
    if (part_of(row) != part_) {
      part_ = part_of(row);
      Cursor<T, kDirection> cursor(tensor_);
      for (std::size_t i = 0; i < kSide; ++i) {
        starts[i] = cursor.move_to(row - offset_of(row) + lanes_[i]);
        scales[i] = cursor.scale();
      }
    }
    return offset_of(row) * sizeof(T);
  }

  std::byte* starts[kSide] = {};
  Scale<RealOf<T>> scales[kSide];

 private:
  const Source& tensor_;
  const Location* lanes_;
  std::uint64_t part_ = ~std::uint64_t{0};
};

// The last square of a stretch may overlap the one before.
template <class T, Direction kDirection, std::size_t kSide>
HWY_NOINLINE void copy_squares(const Source& tensor, const TilePlaces& given, std::size_t lane, Row* rows) {
  using V = Vector<RealOf<T>, kSide * sizeof(T)>;
  const TilePlaces places = given;  // So that the compiler knows that no store changes it.
  LaneCursors<T, kDirection, kSide> lanes(tensor, &places.lanes[lane]);
  for (std::size_t first = 0; first < places.rows.size(); first += places.stretch) {
    for (std::size_t done = 0; done < places.stretch; done += kSide) {
      const RowPlace* square = &places.rows[first + std::min(done, places.stretch - kSide)];
      const std::size_t offset = lanes.move_to(places.start + square->location);
      V lines[kSide];
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kSide; ++i) {
        lines[i] = kDirection == Direction::kGather
                       ? scaled(load<V>(lanes.starts[i] + offset), lanes.scales[i])
                       : load<V>(rows[square[i].row].bytes + lane * sizeof(T));
      }
      transpose(lines);
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kSide; ++i) {
        store(lines[i], kDirection == Direction::kGather
                            ? rows[square[i].row].bytes + lane * sizeof(T)
                            : lanes.starts[i] + offset);
      }
    }
  }
}

// All the lanes of full rows.
template <class T, Direction kDirection>
HWY_NOINLINE void copy_elements(const Source& tensor, const TilePlaces& places, Row* rows) {
  constexpr std::size_t kLanes = lanes_of(kTypeOf<T>);
  LaneCursors<T, kDirection, kLanes> lanes(tensor, places.lanes.data());
  const Location start = places.start;
  for (const std::span all = places.rows; const RowPlace place : all) {
    const std::size_t offset = lanes.move_to(start + place.location);
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kLanes; ++i) {
      move<kDirection, sizeof(T)>(lanes.starts[i] + offset, rows[place.row].bytes + i * sizeof(T),
                                  lanes.scales[i]);
    }
  }
}

// Moves as many lanes from `lane` on as go well together, and returns their number.
template <class T, Direction kDirection, std::size_t kSide = kVectorBytes / sizeof(T)>
std::size_t copy_lanes(const Source& tensor, const TilePlaces& places, std::size_t lane,
                       Row* rows) {
  const std::span lanes = places.lanes.subspan(lane);
  if constexpr (kSide >= kLeastSide) {
    if (places.stretch < kSide || lanes.size() < kSide) {
      return copy_lanes<T, kDirection, kSide / 2>(tensor, places, lane, rows);
    }
    copy_squares<T, kDirection, kSide>(tensor, places, lane, rows);
    return kSide;
  } else {
    std::size_t run = 1;
    while (run < lanes.size() && lanes[run] == lanes[0] + run) ++run;
    copy_run<T, kDirection>(tensor, places, lane, run, rows);
    return run;
  }
}

template <class T, Direction kDirection>
void copy_rows(const Source& tensor, const TilePlaces& places, Row* rows) {
  constexpr std::size_t kLanes = lanes_of(kTypeOf<T>);
  if (places.lanes.size() == kLanes && places.stretch < kLeastSide) {
    std::size_t runs = 1;
    for (std::size_t i = 1; i < kLanes; ++i) runs += places.lanes[i] != places.lanes[i - 1] + 1;
    if (runs > kMostRuns) return copy_elements<T, kDirection>(tensor, places, rows);
  }
  for (std::size_t lane = 0; lane < places.lanes.size();) {
    lane += copy_lanes<T, kDirection>(tensor, places, lane, rows);
  }
}

template <class T>
void gather(const Source& source, const TilePlaces& places, Row* rows) {
  if (places.lanes.size() < lanes_of(kTypeOf<T>)) {
    for (const RowPlace place : places.rows) rows[place.row] = {};
  }
  copy_rows<T, Direction::kGather>(source, places, rows);
}

template <class T>
void scatter(const Row* rows, const TilePlaces& places, std::span<const Part> target) {
  copy_rows<T, Direction::kScatter>({target}, places, const_cast<Row*>(rows));
}
