// `harrow recover`: restarts a ledger whose quorum is gone for good, once told to take the risk.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace harrow {

struct RecoverCommand {
  Path folder;  // A local cluster's, in place of the next two.
  std::vector<std::string> addresses;
  Path secret_file;
  Path certificates;  // In place of `secret_file`, for a cluster that speaks TLS.
  // From a node's configuration. They tell which cluster is meant.
  Path node_folder;
  std::vector<std::string> founders, contacts;
  // Restarts the ledger, where otherwise the command only reports; there is no gain to measure. It
  // is off because what only the lost voters knew is lost, and voters that are merely cut off would
  // be a second cluster. Turn it on once they are gone for good
  // (journal/decisions/ledger-and-voters.md).
  bool accept_the_risk = false;

  ExitCode run() const;
};

}  // namespace harrow
