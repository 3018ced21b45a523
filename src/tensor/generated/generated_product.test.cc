#include "tensor/generated/generated_product.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <sys/prctl.h>

#include <cstring>
#include <thread>

#include "tensor/passes/care.h"
#include "tensor/simd/chunk_copy.h"
#include "tensor/simd/spread.h"
#include "tensor/testing/reference.h"

namespace harrow::generated {
namespace {

using harrow::testing::Elements;
using harrow::testing::Random;
using harrow::testing::random_values;
using harrow::testing::stored_value;

// A product of random numbers, whose output rows are in the order [column, batch, group].
struct RandomProduct {
  RandomProduct(ElementType type, std::size_t inner, Random& random)
      : batches(1 + random() % 2),
        groups(1 + random() % 19),
        columns(1 + random() % (random() % 2 == 0 ? 30 : 8)),
        input(type, random_values(batches.size() * groups.size() * inner * lanes_of(type), random)),
        matrix(type,
               random_values(2 * batches.size() * columns.size() * inner + kMostLanes, random)),
        weights(batches.size() * inner, 3) {
    RowOffset stride = sizeof(Row);
    for (std::vector<RowOffset>* offsets : {&groups, &batches, &columns}) {
      for (std::size_t i = 0; i < offsets->size(); ++i) (*offsets)[i] = i * stride;
      stride *= offsets->size();
    }
    output.resize(stride / sizeof(Row));
    product = {.input = reinterpret_cast<const Row*>(input.at(0)),
               .matrix = matrix.at(0),
               .output = output.data(),
               .inner = inner,
               .batch_rows = batches,
               .group_rows = groups,
               .column_rows = columns};
    if (random() % 2 == 0) thin_out(type, random);
    zeros = zeros_of(type, matrix.at(0), batches.size(), columns.size() * inner);
    if (inner <= kMostRowTermsForThree && random() % 2 == 0) {
      product.shared =
          simd(type).prepare_three(matrix.at(0), batches.size() * columns.size(), inner, 1);
    }
  }

  // Makes most elements zero, or most of their parts.
  void thin_out(ElementType type, Random& random) {
    const Bytes size = size_of(type) / (is_real(type) ? 1 : 1 + random() % 2);
    for (Bytes place = 0; place < matrix.bytes().size(); place += size) {
      if (random() % 8 > 2) std::memset(matrix.at(0) + place, 0, size);
    }
  }

  Zeros zeros;
  std::vector<RowOffset> batches, groups, columns;
  Elements input, matrix;
  std::vector<double> weights;
  std::vector<Row> output;
  RowProduct product;
};

bool kernels_are_generated() {
  return GeneratedProduct::serves(ElementType::kFloat64, {});
}

void with_every_instruction_set(const std::function<void()>& check) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    SCOPED_TRACE(hwy::TargetName(target));
    if (kernels_are_generated()) check();
  }
  hwy::SetSupportedTargetsForTest(0);
}

// The same product in the form of generated kernels. A wide row has each lane twice.
class Reformed {
 public:
  Reformed(ElementType type, RandomProduct& made)
      : product(made.product), type_(type), offsets_{made.batches, made.groups, made.columns} {
    product.form = form_for(type);
    const std::size_t lines = product.form.lines;
    for (std::vector<RowOffset>& offsets : offsets_) {
      for (RowOffset& offset : offsets) offset *= lines;
    }
    for (std::size_t i = 0; i < lines * lanes_of(type); ++i) lanes_.push_back(i % lanes_of(type));
    input_.resize(made.input.bytes().size() / sizeof(Row) * lines);
    output_.resize(made.output.size() * lines);
    const Part source{made.input.at(0), {.largest = 1}};
    chunk_kernels(type).read({{&source, 1}}, places_of(input_), input_.data());
    product.input = input_.data();
    product.output = output_.data();
    product.batch_rows = offsets_[0];
    product.group_rows = offsets_[1];
    product.column_rows = offsets_[2];
  }

  void expect_output(const std::vector<Row>& expected, double tolerance = 0) {
    std::vector<Row> plain(expected.size());
    const Part target{plain[0].bytes};
    std::vector<Row> spoilt = output_;
    chunk_kernels(type_).write(spoilt.data(), places_of(output_), {&target, 1}, false);
    for (std::size_t i = 0; i < plain.size() * lanes_of(type_); ++i) {
      ASSERT_LE(
          std::abs(stored_value(type_, target.data, i) - stored_value(type_, expected[0].bytes, i)),
          tolerance);
    }
  }

  RowProduct product;

 private:
  ChunkPlaces places_of(const std::vector<Row>& lines) {
    rows_.resize(lines.size() / product.form.lines);
    for (std::size_t i = 0; i < rows_.size(); ++i)
      rows_[i] = {i * lanes_of(type_), i * product.form.lines};
    return {.places = {.lanes = lanes_, .rows = rows_}, .form = product.form};
  }

  ElementType type_;
  std::vector<RowOffset> offsets_[3];
  std::vector<Location> lanes_;
  std::vector<RowPlace> rows_;
  std::vector<Row> input_, output_;
};

void expect_portable_bits(ElementType type, Random& random) {
  RandomProduct made(type, 1 + random() % (random() % 4 == 0 ? 256 : 16), random);
  if (random() % 2 == 0) made.product.stretches = divide_up(made.product.inner, kPlainTerms);
  Reformed reformed(type, made);
  GeneratedProduct(type, reformed.product, made.zeros).multiply_plainly(reformed.product);
  simd(type).multiply_plainly(made.product);
  reformed.expect_output(made.output);
}

TEST(GeneratedProduct, GivesThePortableKernelsBitsEvenAsItsCacheOverflows) {
  with_every_instruction_set([] {
    Random random(1);
    const std::uint64_t before = KernelCache::of_this_thread()->clearings();
    for (int trial = 0; trial < 150; ++trial) {
      for (const ElementType type : harrow::testing::kAllTypes) expect_portable_bits(type, random);
    }
    EXPECT_GT(KernelCache::of_this_thread()->clearings(), before);
  });
}

// They are the plain sums but for rounding, and so are the portable kernel's.
TEST(GeneratedProduct, LiftedSumsAreRightInEveryShape) {
  with_every_instruction_set([] {
    Random random(4);
    for (int trial = 0; trial < 600; ++trial) {
      const ElementType type = trial % 3 == 0 ? ElementType::kFloat64 : ElementType::kComplex128;
      const std::size_t inner = 1 + random() % (random() % 8 == 0 ? kMostTileExtent : 12);
      RandomProduct made(type, inner, random);
      made.product.dither = Dither{.role = Role::kDoubleCheck, .turned = trial % 3 == 1}.at(trial);
      Reformed reformed(type, made);
      GeneratedProduct(type, reformed.product, made.zeros).multiply_lifted(reformed.product);
      simd(type).multiply_plainly(made.product);
      reformed.expect_output(made.output, 2e-15 * (inner + 2));
      simd(type).multiply_lifted(made.product);
      reformed.expect_output(made.output, 2e-15 * (inner + 2));
    }
  });
}

TEST(GeneratedProduct, CarefulSumsAreTheSameInItsForm) {
  with_every_instruction_set([] {
    Random random(3);
    for (int trial = 0; trial < 40; ++trial) {
      const ElementType type = harrow::testing::kAllTypes[trial % 2];
      RandomProduct made(type, 1 + random() % 40, random);
      Reformed reformed(type, made);
      simd(type).multiply_carefully(reformed.product);
      simd(type).multiply_carefully(made.product);
      reformed.expect_output(made.output);
    }
  });
}

TEST(GeneratedProduct, InItsFormACheckFindsOneTinyNumberButPassesOverZeros) {
  with_every_instruction_set([] {
    Random random(2);
    for (int trial = 0; trial < 100; ++trial) {
      const ElementType type = trial % 2 == 0 ? ElementType::kFloat64 : ElementType::kComplex128;
      RandomProduct made(type, 2 + random() % 40, random);
      made.product.dither.role = Role::kDoubleCheck;
      const std::span numbers(reinterpret_cast<double*>(made.input.at(0)),
                              made.input.bytes().size() / sizeof(double));
      std::ranges::fill(numbers, -1);
      double& chosen = numbers[random() % numbers.size()];
      for (const double number : {1e-5, 0.0, 1e-7, -1e-300}) {
        chosen = number;
        const std::span lines(made.product.input, numbers.size_bytes() / sizeof(Row));
        EXPECT_EQ(chunk_kernels(type).spread_log2(lines, INT_MAX),
                  number == 0 ? 1 : -std::ilogb(number));
        EXPECT_EQ(simd(type).has_lopsided_rows(Reformed(type, made).product),
                  number != 0 && std::abs(number) * kLopsidedInChecks < 1);
      }
    }
  });
}

// One number of each factor is small.
TEST(GeneratedProduct, ACheckLiftsJustTheProductsWhoseFactorsTogetherAreTooSpread) {
  with_every_instruction_set([] {
    Random random(3);
    for (int trial = 0; trial < 1000; ++trial) {
      const ElementType type = trial % 2 == 0 ? ElementType::kFloat64 : ElementType::kComplex128;
      const std::size_t inner = 2 + random() % 40, in_sum = inner * size_of(type) / sizeof(double);
      RandomProduct made(type, inner, random);
      made.product.dither.role = Role::kDoubleCheck;
      made.product.shared = nullptr;
      const std::size_t batches = made.batches.size(), groups = made.groups.size(),
                        columns = made.columns.size();
      // Returns its spread.
      const auto fill = [&](Elements& factor, std::size_t stretches, std::size_t each) {
        const std::span numbers(reinterpret_cast<double*>(factor.at(0)), stretches * each);
        std::ranges::fill(numbers, -3);
        const std::size_t place = random() % numbers.size();
        const auto halvings = static_cast<int>(random() % 40);
        numbers[place] = std::ldexp(3, -halvings);
        return halvings + 1;
      };
      const int of_rows = fill(made.input, batches * groups, in_sum * lanes_of(type));
      const int of_column = fill(made.matrix, batches * columns, in_sum);
      const Reformed reformed(type, made);
      const RowProduct& product = trial % 4 < 2 ? reformed.product : made.product;
      const Care care(type, product.matrix, batches * columns, inner, 1, product.dither);
      const bool is_screened = batches * columns * in_sum > kMostUsesOfUnscreenedRow * inner &&
                               of_column + kLeastRoomForRows <= kMostSpreadLog2;
      const bool is_plain = is_screened && of_rows + of_column <= kMostSpreadLog2;
      ASSERT_EQ(care.summation_for(product), is_plain ? Summation::kPlain : Summation::kLifted)
          << trial;
    }
  });
}

// Small whole numbers make every sum exact.
template <class T>
void expect_large_run(bool transposes) {
  constexpr std::uint32_t kSide = 16;
  const Mode row{0, std::bit_ceil<std::uint32_t>(kStreamedBytes / sizeof(T) / kSide)};
  const Mode term{1, kSide}, column{2, kSide};
  const RunShape shape{.input = {term, row},
                       .steps = {harrow::testing::dense_step({term, column}, {term})},
                       .output = transposes ? Modes{row, column} : Modes{column, row},
                       .element = kTypeOf<T>};
  Random random(4);
  std::vector<T> input(volume(shape.input)), matrix(std::size_t{kSide} * kSide);
  const auto small = [&] { return static_cast<double>(random() % 9); };
  const auto draw = [&] { return cast_element<T>(Complex{small(), small()}); };
  std::ranges::generate(input, draw);
  std::ranges::generate(matrix, draw);
  const auto part_of = [](std::vector<T>& elements) {
    return std::array{
        Part{reinterpret_cast<std::byte*>(elements.data()), {.largest = 8, .rms = 5}}};
  };
  std::vector<Row> lines(input.size() * sizeof(T) / sizeof(Row));
  std::vector<std::byte> workspace(run_cost(shape, 1).workspace_elements * sizeof(T));
  Part output{lines[0].bytes};
  Workers workers(1);
  Run(shape, 1).execute(part_of(input), part_of(matrix), {&output, 1}, workspace, workers);
  for (std::size_t i = 0; i < input.size(); i += 7) {
    const std::size_t r = transposes ? i / kSide : i % row.size;
    const std::size_t c = transposes ? i % kSide : i / row.size;
    T sum{};
    for (std::size_t k = 0; k < kSide; ++k) sum += input[k * row.size + r] * matrix[k * kSide + c];
    ASSERT_EQ(Complex(harrow::testing::true_value(output, i, shape.element)), Complex(sum));
  }
}

TEST(GeneratedProduct, ATensorThatIsWrittenPastTheCachesIsRight) {
  with_every_instruction_set([] {
    for (const ElementType type : harrow::testing::kAllTypes) {
      for (const bool transposes : {false, true}) {
        visit_element(type, [&]<class T>(T) { expect_large_run<T>(transposes); });
      }
    }
  });
}

TEST(GeneratedProductDeathTest, ARunIsRightWhereNoGeneratedCodeMayRun) {
  constexpr int kSetMdwe = 65, kGetMdwe = 66;  // What systemd's MemoryDenyWriteExecute uses.
  if (prctl(kGetMdwe, 0L, 0L, 0L, 0L) < 0) GTEST_SKIP() << "this needs Linux 6.3";
  const auto is_right_without = [] {
    const Mode row{0, 4096}, term{1, 8}, column{2, 8};
    const RunShape shape{.input = {term, row},
                         .steps = {harrow::testing::dense_step({term, column}, {term})},
                         .output = {column, row}};
    harrow::testing::WholeRun run(
        shape, {std::vector<Complex>(volume(shape.input), 3), std::vector<Complex>(64, 5)});
    return harrow::testing::true_value(run.execute(), 77) == 120.0L && !kernels_are_generated();
  };
  const auto try_it = [&] {
    prctl(kSetMdwe, 1L, 0L, 0L, 0L);
    std::thread([&] { _exit(is_right_without() ? 0 : 1); }).join();
  };
  EXPECT_EXIT(try_it(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace harrow::generated
