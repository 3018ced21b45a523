// The commands that need no cluster: run, plan and limit.
#pragma once

#include <sys/types.h>

#include <optional>

#include "cli/client/access.h"
#include "cli/command.h"
#include "cli/node_resources.h"
#include "embedded/embedded_job.h"
#include "prepare/submission.h"

namespace harrow {

struct RunCommand {
  Path network;
  Submission submission;
  SearchResources search;
  std::optional<Bytes> memory;
  unsigned threads = 1;
  ResultOutput output;
  std::optional<pid_t> parent;  // The command ends when this process does.

  ExitCode run() const;
};

struct PlanCommand {
  Path network;
  Submission submission;
  SearchResources search;
  // Plans for real tensors, whatever the file says: a quarter of the arithmetic and half the memory
  // (journal/decisions/element-types.md). It is off because such a plan is wrong for complex
  // values, and an .npz file shows what it holds. Turn it on to plan a real network from its
  // structure alone.
  bool real = false;
  ClusterProfile described;
  bool is_described = false;  // By some flag. A cluster that the environment names is then ignored.
  std::optional<Bytes> disk;  // Free on each of the described nodes.
  PinnedRates pinned;
  ClusterAccess access;  // If it names a cluster, that takes the place of `described`.
  Path picture;          // Empty for none.
  Format format = Format::kText;
  std::optional<pid_t> parent;

  ExitCode run() const;
};

struct LimitCommand {
  double seconds = 3;
  unsigned cores = 1;
  Format format = Format::kText;

  ExitCode run() const;
};

}  // namespace harrow
