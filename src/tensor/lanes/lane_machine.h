// Executes a LaneProgram. For one thread.
#pragma once

#include <array>
#include <span>

#include "base/pool.h"
#include "tensor/lanes/lane_program.h"

namespace harrow {

// A step's loops, written out.
struct LaneTables {
  std::span<const LaneOffsets> batch, rows, columns, terms;
};

class LaneMachine {
 public:
  // The program must outlive it.
  explicit LaneMachine(const LaneProgram& program);

  std::uint32_t lanes() const { return lanes_; }

  // Writes elements of a leaf. Returns whether all are real and not negative.
  bool put(LaneTensor leaf, std::uint32_t lane, std::uint64_t first,
           std::span<const Complex> values) {
    const bool real = is_real(program_.element);
    double* place = row(leaf.start + (real ? first : 2 * first)) + lane;
    bool has_signs = false;
    for (const Complex value : values) {
      has_signs |= value.real() < 0;
      *place = value.real();
      place += lanes_;
      if (real) continue;
      has_signs |= value.imag() != 0;
      *place = value.imag();
      place += lanes_;
    }
    return !has_signs;
  }

  // Writes a whole leaf, from doubles in the layout of its type. Returns as put() does.
  bool put_all(LaneTensor leaf, std::uint32_t lane, const double* numbers) {
    const std::uint32_t imaginary = is_real(program_.element) ? 0 : 1;
    double* place = row(leaf.start) + lane;
    bool has_signs = false;
    for (std::uint32_t i = 0; i < leaf.rows; ++i, place += lanes_) {
      has_signs |= (i & imaginary) != 0 ? numbers[i] != 0 : numbers[i] < 0;
      *place = numbers[i];
    }
    return !has_signs;
  }

  // Writes the program's constant anew.
  void put_one();

  // Gives a leaf its exponents, once all its lanes are written.
  void level(LaneTensor leaf);

  // Rounds as the thread does, and leaves the thread's flag raised if any lane underflows.
  //
  // If the thread's dither is that of a check, it shares no rounding with the answer. It makes each
  // sum with twice the digits, adds a random fraction of the last place of the sum of the terms'
  // sizes, and only then rounds. That is the remedy of tensor/dither.h for small terms and for sums
  // that cancel. It has none for underflow. That fraction is multiplied by `loudness`.
  void run(double loudness = 1);

  // In the last run, which was a check: see tensor/amplification.h.
  bool is_amplified(std::uint32_t lane) const;

  // One lane of an output, as doubles in the layout of its type. Returns its exponent.
  std::int64_t get(LaneTensor output, std::uint32_t lane, std::span<double> into) const;

 private:
  double* row(std::uint64_t number) const {
    return reinterpret_cast<double*>(memory_.planned().data()) + number * lanes_;
  }

  const LaneProgram& program_;
  const std::uint32_t lanes_;
  Pool memory_;
  std::vector<LaneOffsets> offsets_;
  std::vector<LaneTables> tables_;                          // By step, in `offsets_`.
  std::array<double, kSamplesPerVector> amplifications_{};  // In bits.
};

}  // namespace harrow
