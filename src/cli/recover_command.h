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
  bool accept_the_risk = false;

  ExitCode run() const;
};

}  // namespace harrow
