#include "execute/lone_product.h"

#include <algorithm>
#include <cmath>

#include "base/pages.h"
#include "base/scratch_volume.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/problems.h"
#include "execute/accuracy/product_bound.h"
#include "execute/accuracy/tunables.h"
#include "execute/loop_nest.h"
#include "execute/spare_threads.h"
#include "execute/transpose.h"
#include "tensor/noise.h"
#include "tensor/simd/product.h"
#include "tensor/simd/simd.h"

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
// Up to so many terms for each element that is read or written, plain loops beat the matrix kernel;
// and up to the second figure a plan.
constexpr double kMostTermsBesideMatrices = 3, kMostTermsBesidePlan = 32;
// A task of small products takes as long as moving this.
constexpr double kBytesPerTask = 1 << 20;
// Arithmetic on a result brings its largest entry near 1, which every problem must survive. Nor
// may its error underflow.
constexpr double kFaintestProblem = 0x1p-900;

Indices followed_by(Indices first, const Indices& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

bool has(const Indices& indices, IndexId index) {
  return std::ranges::count(indices, index) > 0;
}

struct Roles {
  std::size_t left = 0;  // Which of the tensors.
  Indices batch, rows, inner, columns;
};

// None unless each index is on at least two of the three arrays, and at most once on each.
std::optional<Roles> find_roles(const Network& network) {
  if (network.inputs.size() != 2) return std::nullopt;
  const Indices& output = network.output;
  const auto is_on_both = [&](IndexId index) {
    return has(network.inputs[0], index) && has(network.inputs[1], index);
  };
  const auto first = std::ranges::find_if_not(output, is_on_both);
  Roles roles{.left = first != output.end() && has(network.inputs[1], *first) ? 1u : 0u};
  const Indices &left = network.inputs[roles.left], &right = network.inputs[1 - roles.left];
  std::size_t axes = 0;
  for (IndexId index = 0; index < network.sizes.size(); ++index) {
    const int holders = has(left, index) + has(right, index) + has(output, index);
    if (holders < 2 && network.sizes[index] > 1) return std::nullopt;
    axes += holders;
  }
  if (axes != left.size() + right.size() + output.size()) return std::nullopt;

  for (const IndexId index : output) {
    Indices& of_one = has(left, index) ? roles.rows : roles.columns;
    (is_on_both(index) ? roles.batch : of_one).push_back(index);
  }
  // In the order of the larger tensor, which then may need no copy.
  roles.inner = count_elements(network, left) < count_elements(network, right) ? right : left;
  std::erase_if(roles.inner, [&](IndexId index) { return has(output, index); });
  return roles;
}

std::uint32_t parts_of(const Network& network) {
  return is_real(network.element) ? 1 : 2;
}

// Arrays of zeros, as files of the scratch volume. Null stands for a lack of room.
class Arrays {
 public:
  explicit Arrays(const Path& result_file) : folder_(result_file.parent_path()) {}

  double* add(std::uint64_t numbers) {
    const Bytes size = numbers * sizeof(double);
    File file = File::create(folder_.path() / std::to_string(count_++));
    const std::span<std::byte> memory = scratch::reserve_memory(file, size);
    file.resize(memory.size());
    // Threads that first touched a huge page together would each clear one.
    SpareThreads::for_moving(size).for_each(
        memory.size() / kHugePageBytes, [&](std::uint64_t page) {
          supply_pages(memory.subspan(page * kHugePageBytes, kHugePageBytes), {});
        });
    return reinterpret_cast<double*>(memory.data());
  }

  double* add(const Network& network, const Indices& axes) {
    return add(static_cast<std::uint64_t>(count_elements(network, axes)) * parts_of(network));
  }

  void move_first_to(const Path& path) const { move_file(folder_.path() / "0", path); }

 private:
  const TemporaryFolder folder_;
  unsigned count_ = 0;
};

bool are_in_same_order(const Network& network, Indices some, Indices others) {
  for (Indices* axes : {&some, &others})
    std::erase_if(*axes, [&](IndexId index) { return network.sizes[index] == 1; });
  return some == others;
}

// An index may be repeated only if the order stays.
void reorder(const Network& network, const double* from, std::uint32_t from_parts,
             const Indices& from_axes, double* to, const Indices& to_axes) {
  const auto stride = [&](const Indices& axes, IndexId index) -> std::uint64_t {
    return count_elements(network, {std::ranges::find(axes, index) + 1, axes.end()});
  };
  Transposition shape{.from_parts = from_parts, .to_parts = parts_of(network)};
  if (are_in_same_order(network, from_axes, to_axes)) {
    shape.axes.push_back({static_cast<std::uint64_t>(count_elements(network, to_axes)), 1, 1});
  } else {
    for (const IndexId index : to_axes) {
      if (network.sizes[index] == 1) continue;  // Perhaps only one of the two has it.
      shape.axes.push_back(
          {network.sizes[index], stride(from_axes, index), stride(to_axes, index)});
    }
  }
  const Bytes size = 2 * count_elements(network, to_axes) * size_of(network.element);
  transpose(std::move(shape), from, to, SpareThreads::for_moving(size));
}

// A tensor in memory, in the network's type and with these axes.
std::optional<LentArray> in_memory(const Network& network, LeafReader& leaves, std::size_t tensor,
                                   const Indices& axes, Arrays& arrays) {
  const Indices& given = network.inputs[tensor];
  LentArray array{.elements = leaves.elements(tensor), .parts = parts_of(network)};
  if (const LentArray* lent = leaves.lent(tensor)) {
    array = *lent;
  } else {
    double* next = arrays.add(network, given);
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
  if (are_in_same_order(network, given, axes) && array.parts == parts_of(network)) return array;

  double* copy = arrays.add(network, axes);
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

double time_in_moved_bytes(const ProductShape& shape) {
  return (is_real(shape.element) ? 1 : 4) * shape.multiply_adds() / kMultiplyAddsPerMovedByte +
         (shape.rows + shape.columns) * shape.inner * size_of(shape.element);
}

Tally multiply_in_tiles(const ProductShape& shape, const double* left, const double* right,
                        double* sum, Supervisor& supervisor) {
  // The bound holds for plain multiplications and additions. Only a long sum gains by more care.
  const bool is_long = shape.inner > kMostPlainTerms || shape.columns == 1;
  const Dither dither{is_long ? Role::kAnswer : Role::kEnclosure};
  const std::uint64_t parts = is_real(shape.element) ? 1 : 2;
  Workers& workers = SpareThreads::for_moving(time_in_moved_bytes(shape));
  const std::uint64_t across = divide_up(shape.columns, kTileColumns);
  const std::uint64_t rows = rows_per_tile(shape, across, workers.threads());
  const std::uint64_t columns = round_up(divide_up(shape.columns, across), kTileColumns / 8);
  return tally_tasks<Tally>(workers, divide_up(shape.rows, rows) * across, [&](std::uint64_t tile) {
    const std::uint64_t row = tile / across * rows, column = tile % across * columns;
    supervisor.check_alive();
    const UnderflowWatch watch;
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

// One product of a batch. Only an unchecked one needs `squares`, the product of its factors' sums
// of squares.
ProblemBounds multiply_one(const ProductShape& shape, const double* left, const double* right,
                           double* sum, double squares, const AccuracyGoal& goal,
                           Supervisor& supervisor) {
  const Tally tally = multiply_in_tiles(shape, left, right, sum, supervisor);
  if (tally.underflowed) return {.in_doubt = true};
  if (tally.largest == 0) {
    const auto is_zero = [&](const double* numbers, std::uint64_t side) {
      const std::uint64_t count = (is_real(shape.element) ? 1 : 2) * side * shape.inner;
      return std::all_of(numbers, numbers + count, std::logical_not());
    };
    return {.in_doubt = !is_zero(left, shape.rows) && !is_zero(right, shape.columns)};
  }
  // The size that an entry would have if its terms had random signs.
  const double typical = std::sqrt(squares / shape.multiply_adds());
  ProblemBounds found = ProblemBounds::of_one(
      tally.largest, goal.verify == false ? kRounding * std::sqrt(roundings_of_product(shape)) *
                                                std::max(typical, tally.largest)
                                          : bound_product_error(shape, left, right, sum));
  found.in_doubt = !(found.relative_error <= AccuracyGoal().tolerance) ||
                   !(found.error <= allowed_error(goal, found.largest));
  return found;
}

// The threads share each product, or else the batch.
ProblemBounds multiply_batch(ProductShape shape, const LentArray& left, const LentArray& right,
                             double* sum, const AccuracyGoal& goal, Supervisor& supervisor) {
  const std::uint64_t batch = std::exchange(shape.batch, 1);
  const auto factor = [&](const LentArray& all, std::uint64_t number) {
    const std::uint64_t count = all.parts * all.elements / batch;
    return std::span(all.numbers() + number * count, count);
  };
  const auto squares = [&](const LentArray& all, std::uint64_t number) {
    if (batch == 1 || goal.verify != false) return all.squares;
    return simd(ElementType::kFloat64).measure(std::as_bytes(factor(all, number))).squares;
  };
  const auto multiply_share = [&](ThreadShare share) {
    ProblemBounds found;
    for (auto k = share.begin(batch); k < share.end(batch) && !found.in_doubt; ++k) {
      found.include(multiply_one(shape, factor(left, k).data(), factor(right, k).data(),
                                 sum + k * left.parts * shape.rows * shape.columns,
                                 squares(left, k) * squares(right, k), goal, supervisor));
    }
    return found;
  };
  const double each = time_in_moved_bytes(shape), all = each * static_cast<double>(batch);
  Workers& workers = SpareThreads::for_moving(all);
  const bool are_shared_well = each > kBytesPerTask * workers.threads();
  if (batch == 1 || (batch < 4ul * workers.threads() && are_shared_well)) return multiply_share({});

  const std::uint64_t tasks = std::min<std::uint64_t>(batch, all / kBytesPerTask + 1);
  const SpareThreads within_a_task(1);
  return tally_tasks<ProblemBounds>(workers, tasks, [&](std::uint64_t task) {
    return multiply_share({task, tasks});
  });
}

// What the two ways share.
struct Product {
  ProblemBounds as_matrices(const Roles& roles) {
    const auto& [first, batch, rows, inner, columns] = roles;
    const auto axes = [&](const Indices& down, const Indices& across) {
      return followed_by(followed_by(roles.batch, down), across);
    };
    const Indices made = axes(rows, columns);
    double* sum =
        are_in_same_order(network, made, network.output) ? result : arrays.add(network, made);
    const auto left = in_memory(network, leaves, first, axes(rows, inner), arrays);
    const auto right = in_memory(network, leaves, 1 - first, axes(inner, columns), arrays);
    if (!sum || !left || !right) return {.in_doubt = true};

    const auto size = [&](const Indices& own) -> std::uint64_t {
      return count_elements(network, own);
    };
    const ProductShape shape{size(batch), size(rows), size(inner), size(columns), network.element};
    const ProblemBounds found = multiply_batch(shape, *left, *right, sum, goal, supervisor);
    if (!found.in_doubt && sum != result)
      reorder(network, sum, parts_of(network), made, result, network.output);
    return found;
  }

  ProblemBounds in_loops() {
    std::vector<const double*> tensors;
    for (const Indices& axes : network.inputs) {
      const auto tensor = in_memory(network, leaves, tensors.size(), axes, arrays);
      if (!tensor) return {.in_doubt = true};
      tensors.push_back(tensor->numbers());
    }
    const auto new_numbers = [&](std::uint64_t count) { return arrays.add(count); };
    return contract_in_loops(network, tensors, result, goal, new_numbers, supervisor);
  }

  const Network& network;
  LeafReader& leaves;
  const AccuracyGoal& goal;
  Supervisor& supervisor;
  Arrays& arrays;
  double* result = arrays.add(network, network.output);
};

// Of the whole, whose problems have each passed. None if it is in doubt.
std::optional<Accuracy> judge(const Network& network, const LeafFile& leaf_file,
                              const ProblemBounds& found, const AccuracyGoal& goal) {
  if (found.in_doubt || found.largest < kFaintestProblem) return std::nullopt;
  Checks checks = assure(goal, found.error / found.largest, found.largest);
  if (checks.assurance == Assurance::kMeasured) return std::nullopt;
  const Evidence evidence{
      .runs = {0}, .largest = found.largest, .running = {.rounding = found.error}};
  auto accuracy = std::get<Accuracy>(weigh(checks, evidence));
  if (accuracy.inexactness != Inexactness::kNone) return std::nullopt;
  if (const auto axes = find_problem_axes(network); !axes.empty()) {
    if (found.least < kFaintestProblem * std::max(found.largest, 1.0)) return std::nullopt;
    accuracy.problems = {.axes = axes, .error_of_others = found.relative_error};
  }
  // Its bound holds with signs too. Reading the tensors again may take as long as their product.
  if (!all_non_negative(leaf_file)) checks.rounding_bound = 0;
  checks.has_whole_terms = may_hide_last_unit(accuracy) && all_counts(leaf_file);
  return with_claims(std::move(accuracy), checks, evidence);
}

}  // namespace

std::optional<EmbeddedResult> multiply_directly(const Network& network, const LeafFile& leaf_file,
                                                const AccuracyGoal& goal, const Path& result_file,
                                                Supervisor& supervisor) {
  if (network.inputs.size() > kMostLoopedTensors || network.sample_index) return std::nullopt;
  if (goal.verify == true || goal.probe) return std::nullopt;
  double elements = count_elements(network, network.output), terms = 1;
  for (const Indices& axes : network.inputs) elements += count_elements(network, axes);
  if (elements < kLeastElements || elements > 0x1p56) return std::nullopt;
  for (const std::uint64_t size : network.sizes) terms *= static_cast<double>(size);
  const double flops = flops_per_multiply_add(network.element) * terms *
                       static_cast<double>(network.inputs.size() - 1);

  const std::optional<Roles> roles = find_roles(network);
  const bool is_looped =
      flops < kLeastFlopsToAudit &&
      terms <= elements * (roles ? kMostTermsBesideMatrices : kMostTermsBesidePlan);
  if (!roles && !is_looped) return std::nullopt;
  const auto began = Clock::now();
  Arrays arrays(result_file);
  LeafReader leaves(leaf_file);
  Product product{network, leaves, goal, supervisor, arrays};
  if (!product.result) return std::nullopt;
  const std::optional<Accuracy> accuracy =
      judge(network, leaf_file, is_looped ? product.in_loops() : product.as_matrices(*roles), goal);
  if (!accuracy) return std::nullopt;
  arrays.move_first_to(result_file);

  EmbeddedResult done{.accuracy = *accuracy};
  done.summary.element = network.element;
  for (const IndexId index : network.output) done.summary.shape.push_back(network.sizes[index]);
  done.stats = {.flops = flops, .computing = Clock::now() - began};
  return done;
}

}  // namespace harrow
