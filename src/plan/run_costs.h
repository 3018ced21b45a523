// Remembers what the kernels say of a phase's run (tensor/run.h), which takes them long to work
// out.
//
// A lattice has the same phase in row after row, and each program that a layout tries has the same
// small phases as the last. So runs that differ only in the names of their modes are asked for
// once.
#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "base/checksum.h"
#include "plan/program.h"

namespace harrow {

// For one thread.
class RunCosts {
 public:
  // The same as run_cost().
  RunCost of(const RunShape& shape, unsigned threads);
  // Of one block of a phase.
  RunCost of(const Program& program, const Phase& phase, unsigned threads);

 private:
  Checksum key_of(const RunShape& shape, unsigned threads);

  std::unordered_map<Checksum, RunCost> known_;
  std::vector<std::uint64_t> numbers_;  // By mode id: modes are numbered as they are met.
  std::uint64_t next_number_ = 1;
  std::vector<std::uint64_t> words_;
};

}  // namespace harrow
