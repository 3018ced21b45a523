// Takes whole samples on one node: each through all the runs that it needs, to its record.
#pragma once

#include <memory>
#include <mutex>

#include "execute/executor.h"
#include "execute/samples/records.h"
#include "execute/samples/repeating.h"
#include "tensor/workers.h"

namespace harrow {

class SampleRunner {
 public:
  // For a gang of one. Scratch files go into `folder`. It takes no checkpoints, and the supervisor
  // is told how many samples are done as if they were slices.
  SampleRunner(const ExecutorSetup& setup, const Path& folder,
               Repeating repeating = Repeating::kBoundedSamples);
  ~SampleRunner();

  // Returns the fingerprint of the records.
  Checksum run(SliceRange samples, RecordFile& records, bool strict_audits = false);

  const ExecutionStats& stats() const { return stats_; }

 private:
  class Hand;

  void count(double flops, std::uint64_t samples);

  const ExecutorSetup setup_;
  const Repeating repeating_;
  Workers workers_;
  std::vector<std::unique_ptr<Hand>> hands_;  // One for each of those.
  std::mutex mutex_;                          // Guards the rest.
  ExecutionStats stats_;
  SliceRange undone_;  // As if they were done in order.
  Clock::time_point counted_until_;
};

}  // namespace harrow
