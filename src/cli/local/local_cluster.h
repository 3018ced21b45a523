// A whole cluster on this host: up and down. Nothing supervises the nodes, so that a test can kill,
// pause and restart them as it likes; `down` finds them again by their command lines.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>

#include "cli/command.h"
#include "cli/node_resources.h"

namespace harrow {

struct UpCommand {
  Path folder;
  std::optional<unsigned> nodes;  // None starts the cluster that the folder holds.
  NodeResources resources{.memory = 128 * MiB};
  std::optional<unsigned> cores;
  // Leaves the nodes free to use any core. That gain was not measured. It is off because nodes are
  // bound only when their threads nearly fill the host, where binding cut a gang's waiting from
  // about 0.9 s to 0.5 s in a run of 4 s (journal/decisions/moving-less.md). Turn it on if other
  // work shares the host: on a crowded one, binding cost 14% (journal/decisions/idle-cores.md).
  bool unbound = false;
  // Encrypts requests, and lets curl and browsers verify the nodes. It is off because traffic stays
  // on loopback, and it took 8 to 13% more processor time and up to 0.6 MiB a node
  // (journal/decisions/operating.md). Turn it on if other users share the host
  // (journal/bugs/C6-impostor.md).
  bool tls = false;
  std::optional<pid_t> parent;
  Format format = Format::kText;
  std::set<std::string> given_flags;

  ExitCode run() const;
};

struct DownCommand {
  Path folder;
  // Keeps jobs and results for the next `up`; there is no gain to measure. It is off so that a
  // passing cluster leaves nothing behind. Turn it on if you still want any of them. No journal
  // entry weighs this; journal/bugs/L11-cleaning-up-too-much.md says what `down` may remove.
  bool keep_data = false;
  std::optional<pid_t> after;  // First waits for this process to end.

  ExitCode run() const;
};

}  // namespace harrow
