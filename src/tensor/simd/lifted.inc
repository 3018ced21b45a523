// Part of simd.cc: a check's sums of plain rows, as in tensor/lift.h.

// What each term of the matrix brings to a sum.
enum class Links {
  kOne,     // One real product.
  kTwo,     // The two real products of a complex one, each lifted by itself.
  kPaired,  // The same, lifted together.
};

// Some neighbouring columns of a matrix, and where their sums go.
struct LiftedColumns {
  const double *factors, *shared;
  const RowOffset* offsets;
  std::size_t inner;
  Lift::Block lift;
};

// Each vector of lanes has its terms one row apart, from `inputs` on.
template <Links kLinks, std::size_t kVectors, std::size_t kColumns>
HWY_NOINLINE void lift_block(const LiftedColumns& columns, const std::byte* const* inputs,
                             std::byte* const* outputs) {
  using V = Vector<double>;
  constexpr std::size_t kParts = kLinks == Links::kOne ? 1 : 2, kAll = kVectors * kColumns;
  const std::size_t inner = columns.inner;
  const double* share = columns.lift.shares + (kLinks == Links::kTwo ? 2 : 1) * inner;
  V signs, sums[kColumns][kVectors];
#pragma GCC unroll 8
  for (std::size_t place = 0; place < kNumbersIn<V>; ++place) signs[place] = place % 2 ? 1 : -1;

  const auto add_term = [&](std::size_t k, auto is_first) HARROW_INLINE_LAMBDA {
    const V own = load_doubles(--share), second = kLinks == Links::kTwo ? load_doubles(--share) : own;
    V values[kVectors], times_i[kVectors], real = {}, imaginary = {};
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kAll; ++i) {
      const std::size_t c = i / kVectors, v = i % kVectors, element = c * inner + k;
      if (c == 0) values[v] = in_register(load<V>(inputs[v] + k * sizeof(Row)));
      if (c == 0 && kParts == 2) times_i[v] = swap_parts(values[v]) * signs;
      if (v == 0) {
        const bool is_rewritten = kParts == 2 && columns.shared;
        real = broadcast(columns.factors[kParts * element]);
        if (kParts == 2)
          imaginary = broadcast(is_rewritten ? columns.shared[element] : columns.factors[2 * element + 1]);
        if (is_rewritten) real += imaginary;  // Exact: three.h.
        if (is_first) real *= own;
        if (is_first && kLinks == Links::kPaired) imaginary *= own;
      }
      V& sum = sums[c][v];
      V term = is_first ? values[v] * real : multiply_add(values[v], real, sum);
      if (kLinks == Links::kPaired) term = multiply_add(times_i[v], imaginary, term);
      sum = is_first ? term : multiply_add(term, own, sum);
      if (kLinks == Links::kTwo)
        sum = multiply_add(multiply_add(times_i[v], imaginary, sum), second, sum);
    }
  };
  add_term(0, std::true_type());
  for (std::size_t k = 1; k < inner; ++k) add_term(k, std::false_type());

  const V scale = load_doubles(columns.lift.scales());
#pragma GCC unroll 16
  for (std::size_t i = 0; i < kAll; ++i) {
    const std::size_t c = i / kVectors, v = i % kVectors;
    const V nudged = scale + load_doubles(columns.lift.nudges(i));
    store(sums[c][v] * nudged, outputs[v] + columns.offsets[c]);
  }
}

constexpr std::size_t kLiftedVectors = kRowVectors == 1 ? 4 : 2, kLiftedColumns = 4;

template <Links kLinks, std::size_t... kShapes>
constexpr auto list_lifted_blocks(std::index_sequence<kShapes...>) {
  return std::array{&lift_block<kLinks, kShapes / kLiftedColumns + 1, kShapes % kLiftedColumns + 1>...};
}

template <Links kLinks>
void lift_with(const RowProduct& product) {
  static constexpr auto kBlocks =
      list_lifted_blocks<kLinks>(std::make_index_sequence<kLiftedVectors * kLiftedColumns>());
  const std::size_t inner = product.inner, columns = product.column_rows.size();
  const std::size_t groups = product.group_rows.size(), vectors = groups * kRowVectors;
  HARROW_CHECK(inner <= kMostTileExtent && product.form.lines == 1);
  Lift lift(product.dither, (kLinks == Links::kTwo ? 2 : 1) * inner);
  const auto* const factors = reinterpret_cast<const double*>(product.matrix);
  const auto* const shared = reinterpret_cast<const double*>(product.shared);
  Requests requests(product.ahead, product.batch_rows.size() * divide_up(vectors, kLiftedVectors) *
                                       divide_up(columns, kLiftedColumns));
  for (std::size_t batch = 0; batch < product.batch_rows.size(); ++batch) {
    for (std::size_t first = 0; first < vectors; first += kLiftedVectors) {
      const std::size_t height = std::min(kLiftedVectors, vectors - first);
      const std::byte* inputs[kLiftedVectors];
      std::byte* outputs[kLiftedVectors];
      for (std::size_t v = 0; v < height; ++v) {
        const std::size_t group = (first + v) / kRowVectors;
        const Bytes in_row = (first + v) % kRowVectors * kVectorBytes;
        inputs[v] = product.input[(batch * groups + group) * inner].bytes + in_row;
        outputs[v] = product.output->bytes + product.batch_rows[batch] + product.group_rows[group] + in_row;
      }
      for (std::size_t column = 0; column < columns; column += kLiftedColumns) {
        const std::size_t width = std::min(kLiftedColumns, columns - column);
        const std::size_t element = (batch * columns + column) * inner;
        requests.make_some();
        kBlocks[(height - 1) * kLiftedColumns + width - 1](
            {factors + (kLinks == Links::kOne ? 1 : 2) * element, shared ? shared + element : nullptr,
             &product.column_rows[column], inner, lift.next_block()},
            inputs, outputs);
      }
    }
  }
}

void lift_complex(const RowProduct& product) {
  product.dither.turned ? lift_with<Links::kPaired>(product) : lift_with<Links::kTwo>(product);
}

template <class T>
constexpr void (*kMultiplyLifted)(const RowProduct&) = !HWY_NATIVE_FMA ? nullptr
    : is_real(kTypeOf<T>) ? lift_with<Links::kOne> : lift_complex;
