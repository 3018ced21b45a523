// Takes whole samples on one node: each through all the runs that it needs, to its record.
//
// When a checkpoint is due, each thread stops after the sample or the batch that it has in hand.
// All finished records are then saved (saved_samples.h), and the threads go on.
#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "execute/executor.h"
#include "execute/samples/records.h"
#include "execute/samples/repeating.h"
#include "tensor/workers.h"

namespace harrow {

class SampleRunner {
 public:
  // For a gang of one. Scratch files go into `folder`. The supervisor is told how many samples are
  // done as if they were slices.
  SampleRunner(const ExecutorSetup& setup, const Path& folder,
               Repeating repeating = Repeating::kBoundedSamples);
  ~SampleRunner();

  // Returns the fingerprint of the records. After an exception it cannot be used again.
  Checksum run(SliceRange samples, RecordFile& records, bool strict_audits = false,
               Checkpoint* resume_from = nullptr);

  const ExecutionStats& stats() const { return stats_; }

 private:
  class Hand;

  std::uint64_t batch_size() const;
  void work_until_paused(RecordFile& records, bool strict_audits);
  void save(const RecordFile& records);

  // For the hands.
  bool is_pausing();
  std::optional<SliceRange> take_batch();
  void count(double flops, std::uint64_t samples = 0, Checksum fingerprint = 0);

  const ExecutorSetup setup_;
  const Repeating repeating_;
  Workers workers_;
  std::vector<std::unique_ptr<Hand>> hands_;  // One for each of those.
  std::mutex mutex_;                          // Guards the rest.
  ExecutionStats stats_;
  SliceRange task_;
  std::uint64_t batch_size_ = 1;
  std::deque<SliceRange> waiting_;  // No hand has taken them.
  std::uint64_t done_ = 0;
  Checksum fingerprint_ = 0;  // Of the records of those.
  bool is_pausing_ = false;   // For a checkpoint, or because a hand has failed.
  Clock::time_point counted_until_;
};

}  // namespace harrow
