// Times the engine's own kernels on blocks like a job's, so that predictions follow the kernels as
// well as the machine. Each rate is from the median of many short timings, which passes over the
// moments when another process had the core.
//
// It is for one thread, and a node runs one on each of its threads at once. Threads that shared
// such small blocks would mostly time their waits for each other.
#pragma once

#include <stop_token>

#include "base/pool.h"
#include "plan/rates.h"
#include "tensor/run.h"

namespace harrow::survey {

class KernelProbe {
 public:
  // What it holds, packed operands included.
  static Bytes memory_need(Bytes block_bytes);

  // `block_bytes` is a power of two. Once stopped, the methods throw Unavailable.
  KernelProbe(Bytes block_bytes, std::stop_token stop);

  // Fills in the rates of processor and memory.
  Rates measure();

  // One fused run on the next block: a millisecond or two.
  void run_block();
  Seconds run_time() const { return run_time_; }  // Once measured.

 private:
  // The first half of the blocks is only read, and the second only written.
  Part next_input();
  Part output_for(const Part& input) const;
  void multiply_blocks();
  void copy_block();

  const std::stop_token stop_;
  const Bytes block_bytes_;
  const std::uint64_t side_;  // Of a square matrix in a block.
  Workers workers_{1};
  const RunShape shape_;
  const RunCost cost_;
  const Run run_;
  Pool pool_;
  std::vector<Complex> site_;
  std::vector<Part> operands_;
  Magnitude magnitude_;  // Of each input.
  std::size_t turn_ = 0;
  Seconds run_time_{};
};

}  // namespace harrow::survey
