// What this process has done since it started, for its metrics. No decision rests on these.
#pragma once

#include <atomic>

#include "base/units.h"

namespace harrow {

struct Counters {
  using Counter = std::atomic<double>;

  // As a member of gangs.
  Counter flops, bytes_sent, checkpoint_bytes;
  Counter computing_seconds, waiting_seconds, checkpointing_seconds;
  // As the node that accepts or coordinates a job.
  Counter jobs_accepted, jobs_done, jobs_failed, gangs_broken;
};

inline constinit Counters counters;

// This process's RssAnon and RssShmem, now.
Bytes private_memory();

}  // namespace harrow
