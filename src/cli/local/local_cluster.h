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
  std::optional<unsigned> racks;
  NodeResources resources{.memory = 128 * MiB};
  std::optional<unsigned> cores;
  // Leaves the nodes free to use any core. That gain was not measured. It is off because nodes are
  // bound only when their threads nearly fill the host, where binding cut a gang's waiting from
  // about 0.9 s to 0.5 s in a run of 4 s (journal/decisions/moving-less.md). Turn it on if other
  // work shares the host: on a crowded one, binding cost 14% (journal/decisions/idle-cores.md).
  bool unbound = false;
  // Nodes and Harrow's own clients use TLS too. It is off because they verify each other without,
  // and it took 8 to 13% more processor time. Turn it on to try what clients of a cluster across
  // hosts need (journal/bugs/F11-token-to-an-unverified-server.md).
  bool tls = false;
  // Spares curl and browsers the ca.pem. It is off because they then give their token to whoever
  // listens at a dead node's address. Turn it on only if nobody shares the host (the same entry).
  bool allow_http = false;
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
  // Removes unfinished jobs and unfetched results too; there is no gain to measure. It is off
  // because they may be a night's work. Turn it on in scripts whose clusters hold nothing of value
  // (journal/bugs/F10-down-deleted-unfetched-results.md).
  bool discard = false;
  std::optional<pid_t> after;  // First waits for this process to end.

  ExitCode run() const;
};

}  // namespace harrow
