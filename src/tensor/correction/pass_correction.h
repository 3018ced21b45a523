// Sampled correction of a tile pass: what its steps are given, and what they report. The plain
// kernels run as always, and sampling.h follows each of them while its chunk is in the cache.
#pragma once

#include <limits>
#include <mutex>

#include "tensor/correction/sampling.h"
#include "tensor/correction/wide_tensor.h"

namespace harrow {

struct TileStep;

// A step's exact operand, for all the blocks of a phase.
struct ExactOperand {
  // Lemma 2 of docs/proof-for-circuits.md, for a sample of norm 1, in the units of `exact`.
  struct Limits {
    double plain = 0, three = 0;  // On the error of a plain kernel, and with three multiplications.
    double bias = 0;              // On what is left of it in the mean.
  };

  // The first call does the work. `plain` is the operand that the kernels have, from its start.
  void pack(const TileStep& step, const Part& plain);

  WideTensor exact;
  std::vector<std::uint64_t> starts;  // Of each block's view. Sorted and distinct.

  std::once_flag once;
  std::vector<wide::Row> rows;  // For each view, as in StepSampler.
  Limits limits;
};

// One step on one block. Logarithms are of true values.
struct StepCorrection {
  static constexpr double kNothing = -std::numeric_limits<double>::infinity();

  ExactOperand* operand = nullptr;
  std::uint64_t start = 0;
  double log2_noise = kNothing;  // No sample's worst error exceeds this times its weight's root.
  double least_weight = kLeastWeight;

  double log2_rounding = kNothing;  // Half the largest gap over which a number was rounded.
  double log2_bias = kNothing;      // The norm of the whole output's mean error, at most.
};

struct PassCorrection {
  std::vector<StepCorrection> steps;
  std::mutex mutex;  // Of what they report.
};

// One thread's share of a pass.
class ChunkCorrector {
 public:
  ChunkCorrector(PassCorrection& pass, std::int64_t input_exp2) : pass_(pass), exp2_(input_exp2) {}
  ChunkCorrector(const ChunkCorrector&) = delete;
  ChunkCorrector& operator=(const ChunkCorrector&) = delete;
  ~ChunkCorrector();  // It reports.

  // For each step in turn, whose `operand` was packed with that exponent.
  void add_step(const TileStep& step, const Part& operand, std::int64_t packed_exp2, bool is_three);
  void correct(std::size_t step, std::size_t first_matrix, const RowProduct& product);

 private:
  struct Step {
    StepSampler sampler;
    const wide::Row* matrices = nullptr;
    std::size_t rows_of_matrix = 0;
    std::int64_t output_exp2 = 0;
    double log2_bias = 0;  // If the heaviest sample had a norm of 1, as it is stored.
  };

  PassCorrection& pass_;
  const SamplingKernels& kernels_ = sampling_kernels();
  std::int64_t exp2_;  // Of the next step's input.
  std::vector<Step> steps_;
  SampleRoom room_;
};

}  // namespace harrow
