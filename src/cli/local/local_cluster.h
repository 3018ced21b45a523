// A whole cluster on this host: up and down. Nothing supervises the nodes, so that a test can kill,
// pause and restart them as it likes; `down` finds them again by their command lines.
#pragma once

#include <sys/types.h>

#include <optional>

#include "cli/command.h"
#include "cli/node_resources.h"

namespace harrow {

struct UpCommand {
  Path folder;
  std::optional<unsigned> nodes;  // None starts the cluster that the folder holds.
  NodeResources resources{.memory = 128 * MiB};
  std::optional<unsigned> cores;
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
