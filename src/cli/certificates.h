// What admits a node to a cluster, and what lets a client verify one: three files in a folder, and
// the command that makes them (docs/security.md).
#pragma once

#include <memory>

#include "cli/command.h"
#include "wire/http_client.h"

namespace harrow {

struct CertificateFolder {
  Path path;

  Path secret_file() const { return path / "cluster.secret"; }
  Path token_file() const { return path / "admin.token"; }
  Path authority_file() const { return path / "ca.pem"; }

  // These make what is missing, and change nothing that is there.
  void make_secrets() const;
  void make_authority(Reach reach) const;

  // Throws Refused if every user of this machine can read a secret.
  void check_privacy() const;
};

// Throws Refused.
std::shared_ptr<const Trust> read_trust(const Path& authority_file);

// Throws Refused if the token would cross a network unencrypted on its way to any of `nodes`.
void require_privacy(const HttpClientOptions& options, const std::vector<Address>& nodes);

// Whether the node's certificate was the cause of the failure.
bool is_untrusted(const HttpResult& result);

struct CertificatesCommand {
  Path folder;

  ExitCode run() const;
};

}  // namespace harrow
