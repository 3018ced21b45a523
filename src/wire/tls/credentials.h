// Certificates. The authorities' keys are derived from the cluster secret, so every node makes its
// own certificates as it starts: none has to be issued to a host, and a stranger can have none.
//
// They never expire, so a wrong clock cannot lock a node out. See docs/security.md.
#pragma once

#include <string>
#include <vector>

namespace harrow {

// In PEM.
struct Credentials {
  std::string authority;
  std::string certificate;  // Good for a server at `ip`.
  std::string key;
  std::string ip;
};

// For etcd's mutual TLS. They are good for a client too, which connects from `ip`.
Credentials ledger_credentials(const std::string& secret, const std::string& ip);

// For a node's own port, under another authority. `aliases` are further names and addresses by
// which clients may know the node. Throws Refused for one that is neither.
Credentials http_credentials(const std::string& secret, const std::string& ip,
                             const std::vector<std::string>& aliases = {});

// The names for which an authority may vouch. A browser that has imported it believes it about
// them.
enum class Reach { kAnywhere, kLoopback };

// What clients verify a cluster with. It is public. Each call gives other bytes, all as good.
std::string http_authority(const std::string& secret, Reach reach = Reach::kAnywhere);

bool is_host_name(const std::string& text);

}  // namespace harrow
