// `harrow recover`: restarts a ledger whose quorum is gone for good, once told to take the risk.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace harrow {

struct RecoverCommand {
  Path folder;  // A local cluster's, in place of the next two.
  std::vector<std::string> addresses;
  Path hosts_file;  // Further addresses, one a line.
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
  // Clears the mark of a salvaged ledger, and does nothing else. The operator gives it once the
  // nodes that were off have returned or are known to be gone (journal/decisions/salvage.md).
  bool accept_the_loss = false;

  ExitCode run() const;
};

}  // namespace harrow
