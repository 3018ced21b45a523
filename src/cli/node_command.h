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
  std::string address;
  std::string listen;  // Empty for `address`. Without a port, takes that of `address`.
  std::vector<std::string> voters;
  std::vector<std::string> contacts;
  bool rejoin = false;
  Path data;
  NodeResources resources;
  unsigned cores = 1;
  std::vector<unsigned> bind;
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

}  // namespace harrow
