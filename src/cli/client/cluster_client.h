// The command line's side of the HTTP API. Every request may be made twice without harm, so when a
// node is dead, paused, busy or cut off from the ledger, the request simply goes to the next.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/client/access.h"
#include "wire/http_client.h"

namespace harrow {

class ClusterClient {
 public:
  // Throws Refused if `access` names no cluster.
  explicit ClusterClient(const ClusterAccess& access);

  // Adds the cluster's other nodes to those that we were told of.
  void discover_nodes();

  nlohmann::json request(const std::string& method, const std::string& target);

  // `make_call` is asked anew for each attempt, and `check` may turn a reply down by throwing
  // Corrupt. Throws Refused or Error for a node's verdict, and Unavailable when none gave one.
  HttpResult send(const std::function<HttpCall()>& make_call,
                  const std::function<void()>& check = {});

 private:
  HttpResult send_while_alive(HttpCall call);

  HttpClient client_;
  const bool uses_tls_;
  std::vector<Address> nodes_;  // The first is in use.
  Seconds patience_;
};

}  // namespace harrow
