// Forming gangs. Each pair of members proves the cluster's secret, the job and the epoch to each
// other before any data flows, so neither a stranger nor a member of an older gang gets in.
#pragma once

#include <memory>
#include <stop_token>
#include <vector>

#include "wire/http_server.h"
#include "wire/transport.h"

namespace harrow {
namespace wire {
class Lobby;
}

// The same on every member, but for `rank`, the cap and the threads. No two gangs may share a job
// and an epoch.
struct GangSpec {
  JobId job;
  Epoch epoch;
  Rank rank = 0;
  std::vector<Address> members;  // Their HTTP addresses, by rank.
  Bytes memory_cap = 0;          // Of this member's node, if known. It sizes the links' buffers.
  unsigned threads = 1;          // That compute on it. They decide how its bytes are moved.
};

// The time for forming ran out.
class GangNotFormed : public GangBroken {
 public:
  using GangBroken::GangBroken;

  std::vector<Rank> missing;  // The members with which this one has no link.
};

// The most that the kernel buffers for one direction of a link, and for all of a member's links.
// It lies outside the memory cap.
Bytes link_buffer_bytes(Rank gang_size, Bytes memory_cap);
Bytes gang_socket_bytes(Rank gang_size, Bytes memory_cap);

// How a node's links carry their messages.
struct LinkPolicy {
  bool encrypted = false;  // They always are if the server speaks only TLS.
  // Members that name the same host copy from each other's memory, where the system permits it.
  // Without a name, all links are TCP.
  std::string host;
};

// One for each node. Gangs share the server's port.
class GangPort {
 public:
  // Before server.start(). Stop the server before destroying this.
  explicit GangPort(HttpServer& server, LinkPolicy policy = {});
  ~GangPort();

  // Returns when this member is linked to all the others, which may call it earlier or later; in a
  // wide gang, only to rank 0.
  // Throws GangNotFormed after `timeout`, and GangBroken at once if a member's process is gone or
  // when stopped. Once it has returned, `stop` aborts the transport, which must not outlive this
  // port.
  std::unique_ptr<Transport> form(const GangSpec& spec, Seconds timeout, std::stop_token stop = {});

 private:
  const std::string own_ip_;
  std::optional<Digest> host_;
  std::unique_ptr<wire::Lobby> lobby_;
};

}  // namespace harrow
