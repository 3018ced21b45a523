// Part of simd.cc: moving rows between a tensor and a tile.

// The second square is the fused one, so a negligible imaginary part raises no underflow flag.
template <class AnyVector>
HWY_INLINE AnyVector squared(AnyVector first, AnyVector second) {
  return hn::MulAdd(second, second, first * first);
}

HWY_INLINE double total(Vector vector) {
  return hn::GetLane(hn::SumOfLanes(kTag, vector));
}

struct VectorExtent {
  HWY_INLINE VectorExtent() : largest(hn::Zero(kTag)), squares(hn::Zero(kTag)) {}

  HWY_INLINE void include(Vector first, Vector second) {
    largest = hn::Max(largest, hn::Max(hn::Abs(first), hn::Abs(second)));
    squares += squared(first, second);
  }

  HWY_INLINE Extent extent() const {
    return {hn::GetLane(hn::MaxOfLanes(kTag, largest)), total(squares)};
  }

  Vector largest, squares;
};

// Turns two vectors of complex numbers into one of real and one of imaginary parts, and back.
HWY_INLINE void transpose([[maybe_unused]] Vector& first, [[maybe_unused]] Vector& second) {
#if HWY_TARGET != HWY_SCALAR
  const Vector lower = hn::InterleaveLower(kTag, first, second);
  second = hn::InterleaveUpper(kTag, first, second);
  first = lower;
#endif
}

// The addresses of the lanes of the rows that lie in one part. A row is 2 * kLanes numbers.
class Lanes {
 public:
  Lanes(std::span<const Part> parts, std::span<const Location> locations)
      : parts_(parts.data()), count_(locations.size()) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const Location location = locations[lane < count_ ? lane : 0];
      lane_parts_[lane] = part_of(location);
      offsets_[lane] = offset_of(location);
      adjacent_ = adjacent_ && location == locations[0] + lane;
      in_one_part_ = in_one_part_ && lane_parts_[lane] == lane_parts_[0];
    }
  }

  // Returns whether the row's part is not the last one's.
  HWY_INLINE bool move_to(Location row) {
    offset_ = 2 * offset_of(row);
    if (HWY_LIKELY(part_of(row) == part_)) return false;
    part_ = part_of(row);
    starts_[0] = start(0);
    if (adjacent_) return true;
#pragma GCC unroll 8
    for (std::size_t lane = 1; lane < kLanes; ++lane) starts_[lane] = start(lane);
    return true;
  }

  // One for each number of a row.
  HWY_INLINE void find_scales(std::int64_t exp2, double* scales) const {
    if (in_one_part_ && count_ == kLanes) {
      const Vector scale = hn::Set(kTag, scale_for(part(0).magnitude, exp2));
      for (std::size_t i = 0; i < 2 * kLanes; i += kWidth) hn::Store(scale, kTag, scales + i);
      return;
    }
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const double scale = lane < count_ ? scale_for(part(lane).magnitude, exp2) : 0;
      scales[2 * lane] = scales[2 * lane + 1] = scale;
    }
  }

  HWY_INLINE Vector load(std::size_t number) const {
    return adjacent_ ? hn::LoadU(kTag, starts_[0] + offset_ + number) : load_apart(kTag, number);
  }

  // Missing lanes have the first one's address, so a row must be stored from its end.
  HWY_INLINE void store(Vector vector, std::size_t number) const {
    if (adjacent_) return hn::StoreU(vector, kTag, starts_[0] + offset_ + number);
    store_apart(vector, kTag, number);
  }

 private:
  HWY_INLINE const Part& part(std::size_t lane) const {
    return parts_[part_ + lane_parts_[lane]];
  }

  HWY_INLINE double* start(std::size_t lane) const {
    return reinterpret_cast<double*>(part(lane).data + offsets_[lane]);
  }

  HWY_INLINE double* address(std::size_t number) const {
    return starts_[number / 2] + offset_ + number % 2;
  }

  template <class D>
  HWY_INLINE hn::Vec<D> load_apart(D tag, std::size_t number) const {
    if constexpr (hn::MaxLanes(D()) <= 2) {
      return hn::LoadU(tag, address(number));
    } else {
      const hn::Half<D> half;
      return Combine(tag, load_apart(half, number + hn::MaxLanes(half)), load_apart(half, number));
    }
  }

  template <class D>
  HWY_INLINE void store_apart(hn::Vec<D> vector, D tag, std::size_t number) const {
    if constexpr (hn::MaxLanes(D()) <= 2) {
      hn::StoreU(vector, tag, address(number));
    } else {
      const hn::Half<D> half;
      store_apart(UpperHalf(half, vector), half, number + hn::MaxLanes(half));
      store_apart(LowerHalf(half, vector), half, number);
    }
  }

  const Part* parts_;
  std::size_t count_;
  std::uint64_t lane_parts_[kLanes], offsets_[kLanes];
  bool adjacent_ = true, in_one_part_ = true;

  std::uint64_t part_ = ~std::uint64_t{0}, offset_ = 0;  // Of the current row.
  double* starts_[kLanes] = {};
};

double gather(const Source& source, const TilePlaces& places, Row* tile) {
  Lanes lanes(source.parts, places.lanes);
  alignas(64) double scales[2 * kLanes];
  Vector squares = hn::Zero(kTag);
  const Location start = places.start;
  for (const RowPlace place : places.rows) {
    if (lanes.move_to(start + place.location)) lanes.find_scales(source.exp2, scales);
    Row& row = tile[place.row];
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLanes; lane += kWidth) {
      Vector first = lanes.load(2 * lane) * hn::Load(kTag, scales + 2 * lane);
      Vector second = lanes.load(2 * lane + kWidth) * hn::Load(kTag, scales + 2 * lane + kWidth);
      transpose(first, second);
      squares += squared(first, second);
      hn::Store(first, kTag, row.real + lane);
      hn::Store(second, kTag, row.imaginary + lane);
    }
  }
  return total(squares);
}

Extent scatter(const Row* tile, const TilePlaces& places, std::span<const Part> target) {
  Lanes lanes(target, places.lanes);
  VectorExtent seen;
  const Location start = places.start;
  for (const RowPlace place : places.rows) {
    lanes.move_to(start + place.location);
    const Row& row = tile[place.row];
#pragma GCC unroll 8
    for (std::size_t done = kWidth; done <= kLanes; done += kWidth) {
      const std::size_t lane = kLanes - done;
      Vector first = hn::Load(kTag, row.real + lane);
      Vector second = hn::Load(kTag, row.imaginary + lane);
      seen.include(first, second);
      transpose(first, second);
      lanes.store(second, 2 * lane + kWidth);
      lanes.store(first, 2 * lane);
    }
  }
  return seen.extent();
}
