// `harrow drain`: frees nodes of all their duties, and returns once they are safe to stop.
#pragma once

#include "cli/client/access.h"
#include "cli/command.h"

namespace harrow {

struct DrainCommand {
  ClusterAccess access;
  std::vector<std::string> nodes;
  std::string host;  // All its nodes too, unless empty.
  bool undo = false;
  bool wait = true;
  Format format = Format::kText;

  ExitCode run() const;
};

}  // namespace harrow
