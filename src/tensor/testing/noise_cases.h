// For tests and benchmarks: families of networks that lose digits in different ways, or only look
// as if they might. Each is one run, small enough to repeat in long double.
#pragma once

#include <functional>
#include <numbers>

#include "tensor/testing/reference.h"

namespace harrow::testing {

// A square matrix, row-major. A row vector is multiplied by it from the right.
struct Square {
  static Square diagonal(const std::vector<Complex>& entries) {
    Square result{entries.size(), std::vector<Complex>(entries.size() * entries.size())};
    for (std::size_t i = 0; i < result.size; ++i) result.at(i, i) = entries[i];
    return result;
  }

  // A product of reflections.
  static Square unitary(std::size_t size, Random& random) {
    Square result = diagonal(std::vector<Complex>(size, 1));
    for (int count = 0; count < 3; ++count) {
      const std::vector<Complex> normal = random_values(size, random);
      double squares = 0;
      for (const Complex entry : normal) squares += std::norm(entry);
      Square reflection = diagonal(std::vector<Complex>(size, 1));
      for (std::size_t i = 0; i < size * size; ++i) {
        reflection.entries[i] -= 2 / squares * normal[i / size] * std::conj(normal[i % size]);
      }
      result = result * reflection;
    }
    return result;
  }

  Complex& at(std::size_t row, std::size_t column) { return entries[row * size + column]; }

  std::vector<Complex> row(std::size_t index) const {
    return {entries.begin() + index * size, entries.begin() + (index + 1) * size};
  }

  Square adjoint() const {
    Square result = *this;
    for (std::size_t i = 0; i < entries.size(); ++i) {
      result.at(i % size, i / size) = std::conj(entries[i]);
    }
    return result;
  }

  Square operator*(const Square& other) const {
    Square result{size, std::vector<Complex>(entries.size())};
    for (std::size_t i = 0; i < entries.size(); ++i) {
      for (std::size_t k = 0; k < size; ++k) {
        result.entries[i] += entries[i / size * size + k] * other.entries[k * size + i % size];
      }
    }
    return result;
  }

  Square kronecker(const Square& other) const {
    const std::size_t both = size * other.size;
    Square result{both, std::vector<Complex>(both * both)};
    for (std::size_t i = 0; i < result.entries.size(); ++i) {
      const std::size_t row = i / both, column = i % both;
      result.entries[i] = entries[row / other.size * size + column / other.size] *
                          other.entries[row % other.size * other.size + column % other.size];
    }
    return result;
  }

  std::size_t size = 0;
  std::vector<Complex> entries;
};

// A tensor with some wires, and matrices that act on them.
class Wires {
 public:
  Wires(std::size_t count, std::uint32_t size, std::vector<Complex> start) {
    while (wires_.size() < count) wires_.push_back({next_id_++, size});
    shape_.input = wires_;
    tensors_.push_back(std::move(start));
  }

  void apply(const Square& matrix, std::initializer_list<std::size_t> wires = {0}) {
    Modes summed, fresh;
    for (const std::size_t wire : wires) {
      summed.push_back(wires_[wire]);
      wires_[wire].id = next_id_++;
      fresh.push_back(wires_[wire]);
    }
    shape_.steps.push_back(dense_step(followed_by(summed, fresh), summed));
    tensors_.push_back(matrix.entries);
  }

  // Contracts the last wire with a vector.
  void close(std::vector<Complex> vector) {
    shape_.steps.push_back(dense_step({wires_.back()}, {wires_.back()}));
    tensors_.push_back(std::move(vector));
    wires_.pop_back();
  }

  struct Errors {
    double actual = 0, estimated = 0;
    double between_runs = 0;  // With each leaf moved by up to two units in its last place.
  };

  Errors errors() {
    shape_.output = wires_;
    const std::uint64_t elements = volume(wires_);
    WholeRun first(shape_, tensors_), second(shape_, perturbed());
    const Part result = first.execute(), other = second.execute();
    const std::vector<Precise> values = true_values({&result, 1}, elements);
    return {std::min(difference(values, reference()), 1.0), relative_error(result.magnitude),
            difference(true_values({&other, 1}, elements), values)};
  }

 private:
  std::vector<Precise> reference() const {
    Reference state{shape_.input, {tensors_[0].begin(), tensors_[0].end()}};
    for (std::size_t i = 1; const RunStep& step : shape_.steps) {
      const Modes all = followed_by(state.modes, without(step.operand, state.modes));
      const Reference operand{step.operand, {tensors_[i].begin(), tensors_[i].end()}};
      state = contract(state, operand, without(all, step.summed));
      ++i;
    }
    return contract(state, {{}, {1}}, wires_).values;
  }

  std::vector<std::vector<Complex>> perturbed() const {
    Random random(1);
    std::uniform_real_distribution change(-0x1p-51, 0x1p-51);
    std::vector<std::vector<Complex>> tensors = tensors_;
    for (std::vector<Complex>& tensor : tensors) {
      for (Complex& value : tensor) value += value * change(random);
    }
    return tensors;
  }

  std::uint32_t next_id_ = 0;
  Modes wires_;
  RunShape shape_;
  std::vector<std::vector<Complex>> tensors_;
};

// Each family takes a severity from 0 to 1.
using Family = std::function<Wires(double, Random&)>;

inline Wires random_chain(double severity, Random& random) {
  const std::uint32_t size = 2 + 6 * severity;
  Wires wires(1, size, random_values(size, random));
  for (int step = 0; step < 4000; ++step) {
    Square matrix{size, random_values(size * size, random)};
    for (Complex& entry : matrix.entries) entry = entry.real();
    wires.apply(matrix);
  }
  return wires;
}

inline Wires circuit_amplitude(double severity, Random& random) {
  constexpr std::size_t kQubits = 8;
  std::vector<Complex> start(1 << kQubits);
  start[0] = 1;
  Wires wires(kQubits, 2, start);
  for (int gate = 0; gate < 100 + 3900 * severity; ++gate) {
    const std::size_t qubit = random() % (kQubits - 1);
    wires.apply(Square::unitary(4, random), {qubit, qubit + 1});
  }
  for (std::size_t qubit = 0; qubit < kQubits; ++qubit) wires.close({1, 0});
  return wires;
}

// A strip of random sites. Each bond carries a matrix with this condition number, and its inverse.
inline Wires gauged_strip(double condition, int sites, Random& random) {
  constexpr std::size_t kWidth = 7;
  Wires wires(kWidth, 2, random_values(1 << kWidth, random));
  std::vector<Square> inverses(kWidth, Square::diagonal({1, 1}));
  for (int site = 0; site < sites; ++site) {
    const std::size_t column = 1 + site % (kWidth - 1);
    const Square undo = inverses[0].kronecker(inverses[column]);
    const auto new_gauge = [&](std::size_t wire) {
      const Square left = Square::unitary(2, random), right = Square::unitary(2, random);
      inverses[wire] = right.adjoint() * Square::diagonal({1, condition}) * left.adjoint();
      return left * Square::diagonal({1, 1 / condition}) * right;
    };
    const Square across = new_gauge(0), down = new_gauge(column);
    wires.apply(undo * Square{4, random_values(16, random)} * across.kronecker(down), {0, column});
  }
  for (std::size_t wire = 0; wire < kWidth; ++wire) wires.apply(inverses[wire], {wire});
  return wires;
}

inline Wires mild_gauges(double severity, Random& random) {
  return gauged_strip(1 + 9 * severity, 2000, random);
}

inline Wires harsh_gauges(double severity, Random& random) {
  return gauged_strip(std::pow(10, 1 + 3 * severity), 200, random);
}

// Matrices whose entries span up to 40 orders of magnitude, all positive.
inline Wires cold_spin_chain(double severity, Random& random) {
  Wires wires(1, 2, {1, 1});
  std::uniform_real_distribution energy(-46 * severity, 46 * severity);
  for (int step = 0; step < 200; ++step) {
    const double bond = std::exp(energy(random) / 2), field = std::exp(energy(random) / 2);
    wires.apply({2, {bond * field, 1 / bond / field, field / bond, bond / field}});
  }
  return wires;
}

// Starts in the second eigenvector of a matrix, which shrinks it by `ratio` beside the first.
inline Wires subdominant(double ratio, int steps, Random& random) {
  const Square basis = Square::unitary(4, random);
  const Square matrix = basis.adjoint() * Square::diagonal({1, ratio, 0, 0}) * basis;
  Wires wires(1, 4, basis.row(1));
  for (int step = 0; step < steps; ++step) wires.apply(matrix);
  return wires;
}

// Loses up to 14 digits in this many steps.
inline Family loss_over(int steps) {
  return [steps](double severity, Random& random) {
    return subdominant(std::pow(10, -14 * severity / steps), steps, random);
  };
}

// High-order finite differences of a sampled wave: a transfer matrix with alternating signs.
inline Wires alternating_signs(double severity, Random& random) {
  constexpr std::uint32_t kPoints = 32;
  const double phase = std::uniform_real_distribution()(random);
  std::vector<Complex> wave;
  Square difference = Square::diagonal(std::vector<Complex>(kPoints, 0.7));
  for (std::uint32_t i = 0; i < kPoints; ++i) {
    wave.push_back(std::polar(1.0, phase + 2 * std::numbers::pi * i / kPoints));
    difference.at(i, (i + 1) % kPoints) = -0.7;
  }
  Wires wires(1, kPoints, wave);
  for (int step = 0; step < 14 * severity; ++step) wires.apply(difference);
  return wires;
}

// One entry cancels while its neighbour stays large, and a later step picks it out.
inline Wires cancelled_then_selected(double severity, Random& random) {
  const Square basis = Square::unitary(2, random);
  const Square start = Square{2, {1, std::pow(10, -14 * severity), 0, 0}} * basis;
  Wires wires(1, 2, start.row(0));
  wires.apply(basis.adjoint());
  wires.close({0, 1});
  return wires;
}

// The same selection of an entry that was small all along, and has all its digits.
inline Wires small_then_selected(double severity, Random& random) {
  Wires wires(1, 2, {1, std::pow(10, -14 * severity)});
  wires.apply(Square::diagonal(random_values(2, random)));
  wires.close({0, 1});
  return wires;
}

}  // namespace harrow::testing
