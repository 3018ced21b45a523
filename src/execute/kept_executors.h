// A small job's executors take longer to make, with their pools and compiled phases, than to run.
// So a thread keeps those of its last few plans, for a caller who loops over values.
#pragma once

#include <memory>

#include "execute/executor.h"

namespace harrow {

// Such a plan gains nothing from more than one thread for each run.
bool is_small(const Plan& plan);

// Two executors for a small plan, and the job's leaves. They are kept only after keep().
class KeptExecutors {
 public:
  KeptExecutors(const Plan& plan, const LeafFile& leaf_file, Supervisor& supervisor);
  ~KeptExecutors();

  // Two threads may each have one, 0 or 1.
  Executor& executor(std::size_t number);
  void keep() &&;

  // Frees those that the calling thread has kept.
  static void forget_all();

  struct Entry;

 private:
  const LeafFile leaf_file_;
  std::unique_ptr<Entry> entry_;
};

}  // namespace harrow
