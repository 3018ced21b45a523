// A node's way to etcd's members, on the caller's thread. Routine calls go by gRPC (rpc.h). Rare
// orders, and what only HTTP offers, go by HTTPS. Unlike wire/http_client.h that presents a client
// certificate, and can promise that a request is sent at most once and tell whether it was.
#pragma once

#include <functional>
#include <string>

#include "base/units.h"
#include "ledger/etcd/rpc.h"
#include "wire/http.h"
#include "wire/idle_pool.h"
#include "wire/tls/credentials.h"
#include "wire/tls/trust.h"

namespace harrow {

enum class Repeat { kHarmless, kNever };

struct GatewayRequest {
  std::string url;
  std::string body;
  Seconds timeout{};
  Repeat repeat = Repeat::kHarmless;
  Needs needs = Needs::kLeader;
  std::string method = "POST";
  HttpHeaders headers;
  // Takes a long reply line by line, instead of GatewayReply::body.
  std::function<void(std::string_view)> take_line;
};

struct GatewayReply {
  Fate fate = Fate::kNotSent;
  int status = 0;
  std::string body;  // Or, without an answer, what went wrong.
  bool timed_out = false;

  bool ok() const { return fate == Fate::kAnswered && status == 200; }
};

// For any number of threads.
class Gateway {
 public:
  explicit Gateway(Credentials credentials);
  ~Gateway();

  RpcReply call(const RpcRequest& request) { return rpc_.call(request); }
  GatewayReply send(const GatewayRequest& request);

  const Credentials& credentials() const { return credentials_; }

 private:
  class Connections;

  const Credentials credentials_;
  const ClientIdentity identity_{credentials_};
  RpcClient rpc_{identity_};
  wire::IdlePool<Connections> idle_;
};

}  // namespace harrow
