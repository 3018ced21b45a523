// A whole cluster on this host: up and down. Nothing supervises the nodes, so that a test can kill,
// pause and restart them as it likes; `down` finds them again by their command lines.
#pragma once

#include <sys/types.h>

#include <optional>

#include "cli/command.h"
#include "cli/rates.h"

namespace harrow {

struct UpCommand {
  Path folder;
  std::optional<unsigned> nodes;  // None starts the cluster that the folder holds.
  Bytes memory = 128 * MiB;
  unsigned threads = 1;
  std::optional<double> checkpoint_seconds;
  std::optional<Bytes> disk;
  std::optional<unsigned> queue_limit;
  std::optional<unsigned> cores;
  PinnedRates pinned;
  bool unbound = false;
  bool tls = false;
  std::optional<pid_t> parent;
  Format format = Format::kText;

  ExitCode run() const;
};

struct DownCommand {
  Path folder;
  bool keep_data = false;
  std::optional<pid_t> after;  // First waits for this process to end.

  ExitCode run() const;
};

}  // namespace harrow
