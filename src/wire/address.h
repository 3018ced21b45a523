// Where nodes listen, and what a node knows about itself and its peers.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace harrow {

// A node has one port, for HTTP and for its gangs.
struct Address {
  std::string ip;  // Numeric, IPv4 or IPv6.
  std::uint16_t port = 0;

  std::string text() const;  // "127.1.0.3:7400" or "[::1]:7400"
  bool is_loopback() const { return ip.starts_with("127.") || ip == "::1"; }
  // Reads "host:port", resolving a name. Throws Refused, or Unavailable without a name server.
  static Address parse(std::string_view text);

  auto operator<=>(const Address&) const = default;
};

struct Peer {
  NodeId id;
  std::string host;  // Names the machine: nodes that share one may fail together.
  Address address = Address();
  bool draining = false;     // It is given files only if no other node will take them.
  std::string rack;          // Nodes that share one may fail together too. Empty if none is named.
  bool voter = false;        // Set only where the copies of a file are placed.
  bool quarantined = false;  // It comes after all but those that are being drained.

  auto operator<=>(const Peer&) const = default;
};

}  // namespace harrow
