// `harrow token` and `harrow quota`. No token is ever an argument, where others could read it.
#pragma once

#include <optional>

#include "cli/client/access.h"
#include "cli/command.h"

namespace harrow {

struct TokenCommand {
  ClusterAccess access;
  std::string user;
  std::string note;
  Path file;  // For the new token. If empty, it is printed.
  std::vector<std::string> ids;
  Format format = Format::kText;

  ExitCode issue() const;
  ExitCode revoke() const;  // Those in `ids`, and all of `user`'s.
  ExitCode list() const;
};

// Changes what is given, and shows the quota.
struct QuotaCommand {
  ClusterAccess access;
  std::string user;
  std::optional<Bytes> upload_bytes;
  std::optional<std::uint64_t> jobs;
  Format format = Format::kText;

  ExitCode run() const;
};

}  // namespace harrow
