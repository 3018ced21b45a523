#include "execute/lone_product.h"

#include <algorithm>
#include <cmath>

#include "base/pages.h"
#include "base/scratch_volume.h"
#include "execute/accuracy/product_bound.h"
#include "execute/spare_threads.h"
#include "execute/transpose.h"
#include "tensor/noise.h"
#include "tensor/simd/product.h"

namespace harrow {
namespace {

// A smaller product takes no time either way, and so is checked as on a cluster.
constexpr double kLeastElements = 1 << 13;
// With sums of squares between this and its inverse, nothing needs an exponent.
constexpr double kMostSquares = 0x1p200;
// A tile's columns decide its roundings, and so do not depend on the threads.
constexpr std::uint64_t kTileColumns = 256;
constexpr std::uint64_t kMostPlainTerms = 1 << 14;
// Ctrl-C is heeded between tiles.
constexpr double kMostMultiplyAddsPerTile = 2e9;
constexpr double kMultiplyAddsPerMovedByte = 2;

Indices followed_by(Indices first, const Indices& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

bool has(const Indices& indices, IndexId index) {
  return std::ranges::count(indices, index) > 0;
}

struct Roles {
  std::size_t left = 0;  // Which of the tensors.
  Indices rows, inner, columns;
};

// None unless each index is on just two of the three arrays, and once on each.
std::optional<Roles> find_roles(const Network& network) {
  if (network.inputs.size() != 2 || network.sample_index) return std::nullopt;
  const Indices& output = network.output;
  Roles roles{.left = !output.empty() && has(network.inputs[1], output.front()) ? 1u : 0u};
  const Indices &left = network.inputs[roles.left], &right = network.inputs[1 - roles.left];
  if (left.size() + right.size() + output.size() != 2 * network.sizes.size()) return std::nullopt;
  for (IndexId index = 0; index < network.sizes.size(); ++index) {
    if (has(left, index) + has(right, index) + has(output, index) != 2) return std::nullopt;
  }
  const double elements = count_elements(network, left) + count_elements(network, right) +
                          count_elements(network, output);
  if (elements < kLeastElements || elements > 0x1p56) return std::nullopt;

  for (const IndexId index : output)
    (has(left, index) ? roles.rows : roles.columns).push_back(index);
  // In the order of the larger tensor, which then may need no copy.
  roles.inner = count_elements(network, left) < count_elements(network, right) ? right : left;
  std::erase_if(roles.inner, [&](IndexId index) { return has(output, index); });
  return roles;
}

// Null if there is no room.
double* new_array(const Path& path, const Network& network, const Indices& axes) {
  const Bytes size = static_cast<Bytes>(count_elements(network, axes)) * size_of(network.element);
  File file = File::create(path);
  const std::span<std::byte> memory = scratch::reserve_memory(file, size);
  file.resize(memory.size());
  // Threads that first touched a huge page together would each clear one.
  SpareThreads::for_moving(size).for_each(memory.size() / kHugePageBytes, [&](std::uint64_t page) {
    supply_pages(memory.subspan(page * kHugePageBytes, kHugePageBytes), {});
  });
  return reinterpret_cast<double*>(memory.data());
}

std::uint32_t parts_of(const Network& network) {
  return is_real(network.element) ? 1 : 2;
}

void reorder(const Network& network, const double* from, std::uint32_t from_parts,
             const Indices& from_axes, double* to, const Indices& to_axes) {
  const auto stride = [&](const Indices& axes, IndexId index) -> std::uint64_t {
    return count_elements(network, {std::ranges::find(axes, index) + 1, axes.end()});
  };
  Transposition shape{.from_parts = from_parts, .to_parts = parts_of(network)};
  for (const IndexId index : to_axes) {
    shape.axes.push_back({network.sizes[index], stride(from_axes, index), stride(to_axes, index)});
  }
  const Bytes size = 2 * count_elements(network, to_axes) * size_of(network.element);
  transpose(std::move(shape), from, to, SpareThreads::for_moving(size));
}

// A tensor in memory, in the network's type and with these axes. Copies are files in `folder`.
std::optional<LentArray> as_matrix(const Network& network, LeafReader& leaves, std::size_t tensor,
                                   const Indices& axes, const Path& folder) {
  const Indices& given = network.inputs[tensor];
  LentArray array{.elements = leaves.elements(tensor), .parts = parts_of(network)};
  if (const LentArray* lent = leaves.lent(tensor)) {
    array = *lent;
  } else {
    double* next = new_array(folder / fmt::format("read-{}", tensor), network, given);
    if (!next) return std::nullopt;
    array.address = std::bit_cast<std::uint64_t>(next);
    for (std::uint64_t done = 0; done < array.elements;) {
      for (const Complex& value : leaves.read(tensor, done)) {
        next = std::copy_n(reinterpret_cast<const double*>(&value), array.parts, next);
        array.squares += square_of(value);
        ++done;
      }
    }
  }
  if (!(1 / kMostSquares < array.squares && array.squares < kMostSquares)) return std::nullopt;
  if (given == axes && array.parts == parts_of(network)) return array;

  double* copy = new_array(folder / fmt::format("reordered-{}", tensor), network, axes);
  if (!copy) return std::nullopt;
  reorder(network, array.numbers(), array.parts, given, copy, axes);
  array.address = std::bit_cast<std::uint64_t>(copy);
  array.parts = parts_of(network);
  return array;
}

struct Tally {
  void include(const Tally& other) {
    largest = std::max(largest, other.largest);
    underflowed |= other.underflowed;
  }

  double largest = 0;  // Of the real and imaginary parts.
  bool underflowed = false;
};

// A tile packs its columns of the right factor anew, so the rows are cut as little as will keep the
// threads busy to the end.
std::uint64_t rows_per_tile(const ProductShape& shape, std::uint64_t across, unsigned threads) {
  auto down =
      static_cast<std::uint64_t>(shape.multiply_adds() / kMostMultiplyAddsPerTile) / across + 1;
  while (10 * down * across < 9 * round_up(down * across, threads)) ++down;
  return round_up(divide_up(shape.rows, down), kPatchRows);
}

Tally multiply_in_tiles(const ProductShape& shape, const double* left, const double* right,
                        double* sum, Supervisor& supervisor) {
  // The bound holds for plain multiplications and additions. Only a long sum gains by more care.
  const bool is_long = shape.inner > kMostPlainTerms || shape.columns == 1;
  const Dither dither{is_long ? Role::kAnswer : Role::kEnclosure};
  const std::uint64_t parts = is_real(shape.element) ? 1 : 2;
  Workers& workers =
      SpareThreads::for_moving(parts * parts * shape.multiply_adds() / kMultiplyAddsPerMovedByte +
                               (shape.rows + shape.columns) * shape.inner * size_of(shape.element));
  const std::uint64_t across = divide_up(shape.columns, kTileColumns);
  const std::uint64_t rows = rows_per_tile(shape, across, workers.threads());
  const std::uint64_t columns = round_up(divide_up(shape.columns, across), kTileColumns / 8);
  return tally_tasks<Tally>(workers, divide_up(shape.rows, rows) * across, [&](std::uint64_t tile) {
    const std::uint64_t row = tile / across * rows, column = tile % across * columns;
    supervisor.check_alive();
    const UnderflowWatch watch(shape.element);
    const Extent extent =
        multiply_matrices(shape.element, {.left = left + parts * row * shape.inner,
                                          .right = right + parts * column,
                                          .sum = sum + parts * (row * shape.columns + column),
                                          .rows = std::min(rows, shape.rows - row),
                                          .inner = shape.inner,
                                          .columns = std::min(columns, shape.columns - column),
                                          .dither = dither.at(column),
                                          .first_row = row,
                                          .row_length = shape.columns});
    return Tally{extent.largest, watch.underflowed()};
  });
}

// None if it is in doubt.
std::optional<Accuracy> judge(const ProductShape& shape, const LentArray& left,
                              const LentArray& right, const double* sum, double largest,
                              const AccuracyGoal& goal) {
  Checks checks{.goal = goal};
  Evidence evidence{.runs = {0}, .largest = largest};
  if (goal.verify == false) {
    // The size that an entry would have if its terms had random signs.
    const double typical = std::sqrt(left.squares * right.squares / shape.multiply_adds());
    evidence.running.rounding =
        kRounding * std::sqrt(roundings_of_product(shape)) * std::max(typical, largest);
  } else {
    checks.assurance = Assurance::kBounded;
    checks.rounding_bound =
        bound_product_error(shape, left.numbers(), right.numbers(), sum) / largest;
  }
  const auto accuracy = std::get<Accuracy>(weigh(checks, evidence));
  const bool passes = accuracy.inexactness == Inexactness::kNone &&
                      accuracy.error_estimate <= AccuracyGoal().tolerance;
  return passes ? std::optional(accuracy) : std::nullopt;
}

}  // namespace

std::optional<EmbeddedResult> multiply_directly(const Network& network, const LeafFile& leaf_file,
                                                const AccuracyGoal& goal, const Path& result_file,
                                                Supervisor& supervisor) {
  const std::optional<Roles> roles = find_roles(network);
  if (!roles || goal.verify == true || goal.probe) return std::nullopt;
  const auto began = Clock::now();
  const auto& [first, rows, inner, columns] = *roles;
  const TemporaryFolder folder(result_file.parent_path());
  const Indices made = followed_by(rows, columns);
  double* result = new_array(folder.path() / "result", network, made);
  double* sum = made == network.output ? result : new_array(folder.path() / "sum", network, made);
  if (!result || !sum) return std::nullopt;
  LeafReader leaves(leaf_file);
  const auto left = as_matrix(network, leaves, first, followed_by(rows, inner), folder.path());
  const auto right =
      as_matrix(network, leaves, 1 - first, followed_by(inner, columns), folder.path());
  if (!left || !right) return std::nullopt;

  const auto size = [&](const Indices& axes) -> std::uint64_t {
    return count_elements(network, axes);
  };
  const ProductShape shape{1, size(rows), size(inner), size(columns), network.element};
  const Tally tally = multiply_in_tiles(shape, left->numbers(), right->numbers(), sum, supervisor);
  if (tally.underflowed || tally.largest == 0) return std::nullopt;
  const std::optional<Accuracy> accuracy = judge(shape, *left, *right, sum, tally.largest, goal);
  if (!accuracy) return std::nullopt;
  if (sum != result) reorder(network, sum, parts_of(network), made, result, network.output);
  move_file(folder.path() / "result", result_file);

  EmbeddedResult done{.summary = {.element = network.element}, .accuracy = *accuracy};
  for (const IndexId index : network.output) done.summary.shape.push_back(network.sizes[index]);
  done.stats = {.flops = flops_per_multiply_add(network.element) * shape.multiply_adds(),
                .computing = Clock::now() - began};
  return done;
}

}  // namespace harrow
