// `harrow node`: checks the settings, prepares the process, and runs one node until it is stopped.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/node_resources.h"
#include "node/log.h"

namespace harrow {

struct NodeCommand {
  std::string id;
  std::string host;
  std::string rack;
  std::string address;
  std::string listen;  // Empty for `address`. Without a port, takes that of `address`.
  std::vector<std::string> voters;
  std::vector<std::string> contacts;
  // Five first voters whose disks were all emptied then wait for the operator, and do not found a
  // second, empty cluster. There is no gain to measure. It is off because a new cluster could never
  // start with it. Turn it on everywhere once the cluster runs. No journal entry weighs this; the
  // trials of journal/measurements/faults-on-machines.md used it.
  bool rejoin = false;
  bool closed = false;
  Path data;
  NodeResources resources;
  unsigned cores = 1;
  // Keeps computing on these cores. Where the nodes' threads nearly filled a host, that cut a
  // gang's waiting from about 0.9 s to 0.5 s in a run of 4 s (journal/decisions/moving-less.md), so
  // give it there. It is off, or empty, because on a crowded host it cost 14%
  // (journal/decisions/idle-cores.md).
  std::vector<unsigned> bind;
  std::vector<std::string> aliases;
  // Turns TLS on, and stands in for the next two. Requests are then encrypted and nodes verified,
  // for 8 to 13% more processor time (journal/decisions/operating.md,
  // journal/decisions/security.md). It is off until the operator has made the folder, and must be
  // on wherever traffic leaves loopback.
  Path certificates;
  Path secret_file;
  Path admin_token_file;
  // With those two, curl and browsers must use TLS, and so verify the node. `harrow up` gives it.
  // It is off because they need a ca.pem, which `harrow certificates` makes beside the secret. Turn
  // it on if other users share the host (journal/bugs/F11-token-to-an-unverified-server.md).
  bool https = false;
  Path log;  // Empty for standard error.
  // JSON lets a log collector read the fields, so turn it on if you run one. It is off because
  // people read text more easily. Its cost was lost in the noise (journal/decisions/operating.md).
  LogFormat log_format = LogFormat::kText;
  Path pid_file;
  // The most time for handing over after SIGTERM. Without it, see grace.h.
  std::optional<double> grace_seconds;

  // Throws what `run` would, for settings or secrets that will not do.
  void check() const;

  // Until the cluster turns it away, or SIGINT, or until it has handed over after SIGTERM.
  ExitCode run() const;
};

}  // namespace harrow
