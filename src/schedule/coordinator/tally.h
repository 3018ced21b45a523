// Adds up how far a job is, from its finished tasks and its gangs' headway.
#pragma once

#include "schedule/coordinator/coordinated_job.h"

namespace harrow::schedule {

class Tally {
 public:
  Tally(CoordinatedJob& job, const Claim& claim);

  void add(std::uint64_t task);
  void remove(std::uint64_t task);
  void note_step(std::uint64_t task, std::uint64_t step);

  // Of all runs together. It goes back when a gang breaks.
  Headway done() const;
  // Raises the high-water marks of the job's Progress to that.
  void record() const;

 private:
  struct Run {
    std::uint64_t slices = 0;  // Finished, whether committed or not.
    bool has_invariants = false;
  };

  CoordinatedJob& job_;
  const bool may_begin_again_;
  std::map<std::uint64_t, Run> runs_;
};

}  // namespace harrow::schedule
