// Part of lane_machine.cc: the arithmetic, for one instruction set.

using Row = Vector<double>;
using Words = Vector<std::uint64_t>;

constexpr std::uint64_t kExponentBits = std::uint64_t{0x7ff} << 52;

HWY_INLINE Row size_of_each(Row row) {
  return reinterpret_cast<Row>(reinterpret_cast<Words>(row) & (~std::uint64_t{0} >> 1));
}

HWY_INLINE Row larger(Row first, Row second) {
  return first > second ? first : second;
}

// A tensor's true elements are the stored ones times `scale`, times 2^exp2.
struct Head {
  Row scale;
  Words exp2;
};
static_assert(sizeof(Head) == kLaneHeadRows * sizeof(Row));

HWY_INLINE Head head_of(const Row* tensor) {
  return {tensor[-2], reinterpret_cast<Words>(tensor[-1])};
}

// A scale that is left for later is kept so small that the product of two is finite.
void set_head(Row* memory, LaneTensor tensor, Row largest, Words exp2, bool levels) {
  Row* rows = memory + tensor.start;
  largest = larger(largest, broadcast(levels ? 0x1p-1000 : 0x1p-500));
  largest = largest < 0x1p1022 ? largest : broadcast(0x1p1022);
  const Words power = reinterpret_cast<Words>(largest) & kExponentBits;
  const Row scale = reinterpret_cast<Row>((std::uint64_t{2046} << 52) - power);
  for (std::uint32_t i = 0; levels && i < tensor.rows; ++i) rows[i] *= scale;
  rows[-2] = levels ? broadcast(1.0) : scale;
  rows[-1] = reinterpret_cast<Row>(exp2 + (power >> 52) - 1023);
}

struct PassState {
  Row scale;    // For the last step's result,
  Row largest;  // which has had this size so far.
  std::uint64_t random;
  double unit;  // Of the noise, for each of a 64-bit number.

  // Uniform within half a last place of 1, times the loudness, and the same in all lanes.
  HWY_INLINE Row noise() {
    random = random * 6364136223846793005 + 1442695040888963407;  // Knuth's, for MMIX.
    return broadcast(static_cast<std::int64_t>(random) * unit);
  }
};

// Calls add(number of the sum, factor, factor) for each real product of a patch of the result.
template <int kParts, int kRows, int kColumns>
HWY_INLINE void for_each_product(const Row* const* left, const Row* const* right,
                                 std::span<const LaneOffsets> terms, const auto& add) {
  for (const LaneOffsets& term : terms) {
#pragma GCC unroll 4
    for (int row = 0; row < kRows; ++row) {
      const Row* a = left[row] + term.left;
#pragma GCC unroll 4
      for (int column = 0; column < kColumns; ++column) {
        const Row* b = right[column] + term.right;
        const int sum = (row * kColumns + column) * kParts;
        add(sum, a[0], b[0]);
        if constexpr (kParts == 2) {
          add(sum + 1, a[0], b[1]);
          add(sum, -a[1], b[1]);
          add(sum + 1, a[1], b[0]);
        }
      }
    }
  }
}

template <int kParts, bool kChecks, bool kEnds>
struct StepKernel {
  // As many sums as the registers hold.
  static constexpr int kMostSums = (kVectorBytes == 64 ? 16 : 8) / (kChecks ? 2 : 1) / kParts;
  static constexpr int kMostRows = kMostSums >= 8 ? 4 : 2;
  static constexpr int kMostColumns = kMostSums / kMostRows;

  template <int kRows, int kColumns>
  static HWY_INLINE void patch(Row* memory, LaneOffsets start, const LaneOffsets* rows,
                               const LaneOffsets* columns, std::span<const LaneOffsets> terms,
                               PassState& state) {
    constexpr int kSums = kRows * kColumns * kParts;
    const Row *left[kRows], *right[kColumns];
#pragma GCC unroll 4
    for (int i = 0; i < kRows; ++i) left[i] = memory + (start.left + rows[i].left);
#pragma GCC unroll 4
    for (int i = 0; i < kColumns; ++i) right[i] = memory + (start.right + columns[i].right);

    Row sums[kSums];
#pragma GCC unroll 16
    for (Row& sum : sums) sum = Row{};
    for_each_product<kParts, kRows, kColumns>(
        left, right, terms, [&](int i, Row a, Row b) HARROW_INLINE_LAMBDA {
          sums[i] = kChecks ? multiply_add(size_of_each(a), size_of_each(b), sums[i])
                            : multiply_add(a, b, sums[i]);
        });
    if constexpr (kChecks) {
      // A sum that starts well above its terms' sizes changes by an exact amount at each term. A
      // fused multiply-add then gives what the rounding has dropped.
      Row high[kSums], low[kSums];
#pragma GCC unroll 16
      for (int i = 0; i < kSums; ++i) {
        high[i] = 4 * sums[i];
        low[i] = state.noise() * sums[i];
      }
      for_each_product<kParts, kRows, kColumns>(
          left, right, terms, [&](int i, Row a, Row b) HARROW_INLINE_LAMBDA {
            const Row after = fused(a, b, high[i]);
            low[i] += fused(a, b, high[i] - after);
            high[i] = after;
          });
#pragma GCC unroll 16
      for (int i = 0; i < kSums; ++i) sums[i] = (high[i] - 4 * sums[i]) + low[i];
    }
#pragma GCC unroll 16
    for (int i = 0; i < kSums; ++i) {
      if constexpr (kEnds) sums[i] *= state.scale;
      const int element = i / kParts;
      Row* row = memory + (start.result + rows[element / kColumns].result);
      row[columns[element % kColumns].result + i % kParts] = sums[i];
    }
    if constexpr (kEnds) {
      // By itself first, so that a patch need not wait for the last one's comparisons.
      Row largest = size_of_each(sums[0]);
#pragma GCC unroll 16
      for (int i = 1; i < kSums; ++i) largest = larger(largest, size_of_each(sums[i]));
      state.largest = larger(state.largest, largest);
    }
  }

  static HWY_INLINE Row fused(Row a, Row b, Row c) {
    if constexpr (kVectorBytes > 16) return multiply_add(a, b, c);
    for (std::size_t lane = 0; lane < kNumbersIn<Row>; ++lane) {
      c[lane] = std::fma(a[lane], b[lane], c[lane]);
    }
    return c;
  }

  template <int kRows, int kColumns = kMostColumns>
  static HWY_INLINE void strip(Row* memory, LaneOffsets start, const LaneOffsets* rows,
                               const LaneTables& tables, std::size_t column, PassState& state) {
    for (; column + kColumns <= tables.columns.size(); column += kColumns) {
      patch<kRows, kColumns>(memory, start, rows, &tables.columns[column], tables.terms, state);
    }
    if constexpr (kColumns > 1) {
      strip<kRows, kColumns / 2>(memory, start, rows, tables, column, state);
    }
  }

  template <int kRows = kMostRows>
  static HWY_INLINE void product(Row* memory, LaneOffsets start, const LaneTables& tables,
                                 std::size_t row, PassState& state) {
    for (; row + kRows <= tables.rows.size(); row += kRows) {
      strip<kRows>(memory, start, &tables.rows[row], tables, 0, state);
    }
    if constexpr (kRows > 1) product<kRows / 2>(memory, start, tables, row, state);
  }

  static HWY_NOINLINE void step(Row* memory, LaneOffsets start, LaneTables tables,
                                PassState& shared) {
    PassState state = shared;
    for (const LaneOffsets& batch : tables.batch) {
      product(memory, start.plus(batch), tables, 0, state);
    }
    shared = state;
  }
};

// Returns the largest element of the result, over those of all its factors.
template <int kParts, bool kChecks>
Row run_pass_as(Row* memory, const LanePass& pass, const LaneTables* tables, std::uint64_t seed,
                double loudness) {
  Head head = head_of(memory + pass.steps.front().start.left);
  for (const LaneStep& step : pass.steps) {
    const Head operand = head_of(memory + step.start.right);
    head = {head.scale * operand.scale, head.exp2 + operand.exp2};
  }
  if (pass.clears) std::memset(memory + pass.result.start, 0, pass.result.rows * sizeof(Row));

  PassState state{head.scale, Row{}, seed, loudness * 0x1p-116};
  const std::vector<LaneLoop>& tiles = pass.steps.front().tiles;
  std::array<std::uint32_t, 32> digits;  // Each loop has a size of 2 at least.
  std::fill_n(digits.begin(), tiles.size(), 0);
  while (true) {
    for (std::size_t i = 0; i < pass.steps.size(); ++i) {
      LaneOffsets start = pass.steps[i].start;
      for (std::size_t loop = 0; loop < tiles.size(); ++loop) {
        start = start.plus(pass.steps[i].tiles[loop].stride, digits[loop]);
      }
      if (i + 1 < pass.steps.size()) {
        StepKernel<kParts, kChecks, false>::step(memory, start, tables[i], state);
      } else {
        StepKernel<kParts, kChecks, true>::step(memory, start, tables[i], state);
      }
    }
    std::size_t loop = tiles.size();
    while (loop > 0 && ++digits[loop - 1] == tiles[loop - 1].size) digits[--loop] = 0;
    if (loop == 0) break;
  }
  set_head(memory, pass.result, state.largest, head.exp2, pass.levels);
  return state.largest;
}
