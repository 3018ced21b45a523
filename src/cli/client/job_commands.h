// The commands that submit, follow and list jobs, and list nodes, on a running cluster.
#pragma once

#include <string>
#include <vector>

#include "cli/client/access.h"
#include "cli/command.h"
#include "prepare/submission.h"

namespace harrow {

struct SubmitCommand {
  ClusterAccess access;
  Path network;
  Submission submission;
  std::string key;  // Empty for a random one, which still makes our own retries safe.
  // Saves a second command for the result; that gain was not measured, and has no journal entry. It
  // is off because a job can take all night. Turn it on in a script that needs the number next.
  bool wait = false;
  ResultOutput output;

  ExitCode run() const;
};

struct JobCommand {
  ClusterAccess access;
  std::string job;    // An id or a name.
  std::string owner;  // Of the name. Empty for the token's own.
  ResultOutput output;

  ExitCode status() const;
  ExitCode watch() const;
  ExitCode result() const;
  ExitCode cancel() const;
  ExitCode remove() const;
};

struct ListCommand {
  ClusterAccess access;
  std::string owner;  // These three filter jobs, unless empty.
  std::string name;
  std::string state;
  Format format = Format::kText;

  ExitCode jobs() const;
  ExitCode nodes() const;
};

}  // namespace harrow
