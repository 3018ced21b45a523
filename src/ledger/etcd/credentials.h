// etcd's ports take only mutual TLS. The authority's key is derived from the cluster secret, so
// every node can make its own certificate, there is nothing to distribute, and a stranger has none.
#pragma once

#include <string>

namespace harrow {

// In PEM.
struct Credentials {
  std::string authority;
  std::string certificate;  // Good for a client, and for a server at `ip`.
  std::string key;
  std::string ip;  // Connections are made from it.
};

// They never expire, so a wrong clock cannot lock a node out.
Credentials derive_credentials(const std::string& secret, const std::string& ip);

}  // namespace harrow
