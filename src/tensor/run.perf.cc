// The speed of runs like those of the standard workloads, beside zgemm's on the same core.
//
//   tensor_run_perf [NAME_PART [THREADS]]
//
// Flops are counted as if the numbers were complex, so that the types can be compared.
#include <fmt/format.h>

#include <functional>

#include "tensor/blas.h"
#include "tensor/matrix_product.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

// A tensor with several indices, each split into modes, and the steps that it goes through.
class Chain {
 public:
  explicit Chain(const std::vector<std::vector<std::uint32_t>>& factors) {
    for (const auto& sizes : factors) {
      Modes& index = indices_.emplace_back();
      for (const std::uint32_t size : sizes) index.push_back({next_id_++, size});
    }
    shape_.input = modes();
  }

  // A square operand that replaces these indices with new ones.
  void replace(std::initializer_list<std::size_t> indices) {
    Modes summed, fresh;
    for (const std::size_t index : indices) {
      summed = followed_by(summed, indices_[index]);
      for (Mode& mode : indices_[index]) mode.id = next_id_++;
      fresh = followed_by(fresh, indices_[index]);
    }
    shape_.steps.push_back(dense_step(followed_by(summed, fresh), summed));
  }

  // An operand that multiplies each element by a number, as a diagonal gate does.
  void weight(std::size_t first, std::size_t second) {
    shape_.steps.push_back(dense_step(followed_by(indices_[first], indices_[second]), {}));
  }

  RunShape finish() {
    shape_.output = modes();
    return shape_;
  }

 private:
  Modes modes() const {
    Modes all;
    for (const Modes& index : indices_) all = followed_by(all, index);
    return all;
  }

  std::vector<Modes> indices_;
  std::uint32_t next_id_ = 0;
  RunShape shape_;
};

// Site tensors across a boundary: each takes the horizontal bond and one vertical bond.
RunShape strip(std::size_t bonds, const std::vector<std::uint32_t>& bond) {
  Chain chain({bonds, bond});
  for (std::size_t site = 1; site < bonds; ++site) chain.replace({0, site});
  return chain.finish();
}

// Two-qubit gates in a staircase, three deep.
RunShape circuit(std::size_t qubits) {
  Chain chain({qubits, {2}});
  for (std::size_t front = 0; front + 1 < qubits; ++front) {
    for (std::size_t depth = 0; depth < 3 && depth <= front; ++depth) {
      chain.replace({front - depth, front - depth + 1});
    }
  }
  return chain.finish();
}

// Diagonal gates on the first `gates` pairs of neighbours, round and round a ring.
RunShape diagonal_gates(std::size_t qubits, std::size_t gates) {
  Chain chain({qubits, {2}});
  for (std::size_t gate = 0; gate < gates; ++gate) chain.weight(gate % qubits, (gate + 1) % qubits);
  return chain.finish();
}

RunShape one_qubit_gates(std::size_t qubits, std::size_t gates) {
  Chain chain({qubits, {2}});
  for (std::size_t gate = 0; gate < gates; ++gate) chain.replace({gate});
  return chain.finish();
}

RunShape single_step(const std::vector<std::vector<std::uint32_t>>& factors) {
  Chain chain(factors);
  chain.replace({0, 2});
  return chain.finish();
}

// The best of several short timings, since the machine may be busy.
double best_seconds(const std::function<void()>& action, Seconds duration) {
  double best = INFINITY;
  for (const auto end = Clock::now() + duration; Clock::now() < end;) {
    const auto start = Clock::now();
    int count = 0;
    for (; Clock::now() - start < Seconds(0.002); ++count) action();
    best = std::min(best, Seconds(Clock::now() - start).count() / count);
  }
  return best;
}

void report(std::string_view name, const RunShape& shape, unsigned threads) {
  Random random(1);
  std::vector<std::vector<Complex>> tensors{random_values(volume(shape.input), random)};
  for (const RunStep& step : shape.steps) {
    tensors.push_back(random_values(volume(step.operand), random));
  }
  WholeRun run(shape, tensors, threads);
  run.execute();  // Touches all the memory.
  const RunCost cost = run_cost(shape, threads);
  const double seconds = best_seconds([&] { run.execute(); }, Seconds(0.3));
  double zgemm_rate = 0;
  for (int i = 0; i < 10; ++i) {
    zgemm_rate = std::max(zgemm_rate, threads * measure_zgemm_rate(Seconds(0.005), 384));
  }
  const double rate =
      flops_per_multiply_add(ElementType::kComplex128) * cost.multiply_adds / seconds;
  fmt::print("{:<20}{:>6}{:>7.1f}{:>11.2f}{:>9.1f}{:>9.0f}%{:>9.0f}%{:>11.1f}{:>8.1f}\n", name,
             shape.steps.size(), cost.elements_moved / 2 / volume(shape.input), seconds * 1e6,
             rate / 1e9, 100 * rate / zgemm_rate,
             100 * cost.multiply_adds / cost.weighted_multiply_adds,
             best_seconds([&] { Run(shape, threads); }, Seconds(0.01)) * 1e6,
             best_seconds([&] { run_cost(shape, threads); }, Seconds(0.01)) * 1e6);
}

}  // namespace
}  // namespace harrow::testing

int main(int count, char** arguments) {
  using namespace harrow::testing;
  const std::pair<std::string_view, harrow::RunShape> cases[] = {
      {"strip 1MiB", strip(8, {2, 2})},
      {"strip 4MiB", strip(9, {2, 2})},
      {"strip 64MiB", strip(11, {2, 2})},
      {"bonds 3 3MiB", strip(11, {3})},
      {"bonds 5 6MiB", strip(8, {5})},
      {"bonds 6 4MiB", strip(7, {2, 3})},
      {"bonds 9 8MiB", strip(6, {3, 3})},
      {"circuit 1MiB", circuit(16)},
      {"circuit 8MiB", circuit(19)},
      {"circuit 64MiB", circuit(22)},
      {"diagonal 64MiB", diagonal_gates(22, 1)},
      {"diagonal 64MiB", diagonal_gates(22, 11)},
      {"diagonal 64MiB", diagonal_gates(22, 44)},
      {"1-qubit 64MiB", one_qubit_gates(22, 12)},
      {"large operand", single_step({{20}, {30}, {30}, {20}})},
      {"small 16KiB", strip(5, {2, 2})},
      {"tiny", single_step({{2}, {2}, {2}})},
  };
  constexpr std::string_view kTypeNames[] = {"c128", "f64", "c64", "f32"};
  fmt::print("{:<20}{:>6}{:>7}{:>11}{:>9}{:>10}{:>10}{:>11}{:>8}\n", "run", "steps", "passes", "us",
             "GFlop/s", "of zgemm", "modelled", "compile us", "cost us");
  for (const auto& [name, shape] : cases) {
    if (count > 1 && name.find(arguments[1]) == name.npos) continue;
    for (std::size_t type = 0; type < std::size(kAllTypes); ++type) {
      harrow::RunShape typed = shape;
      typed.element = kAllTypes[type];
      report(fmt::format("{} {}", name, kTypeNames[type]), typed,
             count > 2 ? std::atoi(arguments[2]) : 1);
    }
  }
}
