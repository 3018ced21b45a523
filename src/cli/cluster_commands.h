// The commands that speak to a running cluster.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "node/accept/submission.h"

namespace harrow {

// Addresses and a token file, or a local cluster's folder in place of either.
struct ClusterAccess {
  Path folder;
  std::vector<std::string> addresses;
  Path token_file;
  Path ca_file;  // With it, TLS. A folder needs none.
  double patience_seconds = 60;
};

struct SubmitCommand {
  ClusterAccess access;
  Path network;
  Submission submission;
  std::string key;  // Empty for a random one, which still makes our own retries safe.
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
