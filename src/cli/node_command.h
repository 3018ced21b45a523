// The operator's commands for a cluster across hosts: node and recover.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/rates.h"
#include "node/log.h"

namespace harrow {

struct NodeCommand {
  std::string id;
  std::string host;
  std::string address;
  std::string listen;  // Empty for `address`. Without a port, takes that of `address`.
  std::vector<std::string> voters;
  std::vector<std::string> contacts;
  bool rejoin = false;
  Path data;
  std::optional<Bytes> disk;
  Bytes memory = 0;
  unsigned threads = 1;
  unsigned cores = 1;
  std::vector<unsigned> bind;
  std::optional<double> checkpoint_seconds;
  std::optional<unsigned> queue_limit;
  PinnedRates pinned;
  std::vector<std::string> aliases;
  Path certificates;  // Turns TLS on, and stands in for the next two.
  Path secret_file;
  Path admin_token_file;
  Path log;  // Empty for standard error.
  LogFormat log_format = LogFormat::kText;
  Path pid_file;

  // Throws what `run` would, for settings or secrets that will not do.
  void check() const;

  // Until SIGTERM or SIGINT, or until the cluster turns it away.
  ExitCode run() const;
};

struct RecoverCommand {
  Path folder;  // A local cluster's, in place of the next two.
  std::vector<std::string> addresses;
  Path secret_file;
  Path certificates;  // In place of `secret_file`, for a cluster that speaks TLS.
  bool accept_the_risk = false;

  ExitCode run() const;
};

}  // namespace harrow
