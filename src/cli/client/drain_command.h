// `harrow drain`: frees nodes of all their duties, and returns once they are safe to stop.
#pragma once

#include "cli/client/access.h"
#include "cli/command.h"

namespace harrow {

struct DrainCommand {
  ClusterAccess access;
  std::vector<std::string> nodes;
  std::string host;  // All its nodes too, unless empty.
  // Puts the nodes back in service, so turn it on when their maintenance is over. It is off because
  // it is the opposite of the command. It has no gain to measure, and no journal entry.
  bool undo = false;
  bool wait = true;
  Format format = Format::kText;

  ExitCode run() const;
};

}  // namespace harrow
