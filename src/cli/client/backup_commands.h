// `harrow backup`, `restore` and `reopen`. The nodes do the work: see node/backup/backup.h.
#pragma once

#include <optional>

#include "cli/client/access.h"
#include "cli/command.h"

namespace harrow {

struct BackupCommand {
  ClusterAccess access;
  std::string folder;
  std::optional<double> save_seconds;
  bool close = false;
  Format format = Format::kText;

  // Fails, once it has written all that it can, if the cluster has lost a file.
  ExitCode back_up() const;
  ExitCode restore() const;
  ExitCode reopen() const;
};

}  // namespace harrow
