// `harrow doctor`: looks for the usual faults of a node's host, says what to do, and changes
// nothing.
#pragma once

#include "cli/node_command.h"

namespace harrow {

struct DoctorCommand {
  bool has_file = false;  // Then the settings must be complete.
  NodeCommand node;       // The checks that need a setting which is not given are left out.
  Path folder;            // A local cluster's, in place of that.
  Format format = Format::kText;

  // Fails if it finds a fault.
  ExitCode run() const;
};

}  // namespace harrow
