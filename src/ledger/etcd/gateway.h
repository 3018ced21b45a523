// HTTPS requests to etcd, on the caller's thread. Unlike wire/http_client.h it presents a client
// certificate, and it can promise that a request is sent at most once and tell whether it was.
#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "base/units.h"
#include "ledger/tunables.h"
#include "wire/http.h"
#include "wire/idle_pool.h"
#include "wire/tls/credentials.h"
#include "wire/tls/trust.h"

namespace harrow {

enum class Repeat { kHarmless, kNever };

// A member without a leader turns down what needs one at once, before it has proposed anything.
enum class Needs { kLeader, kOnlyThisMember };

// The reserved connections serve renewals alone, so no other call can occupy or lose them.
enum class Connections { kShared, kReserved };

// What becomes of a request whose time is up. Only a harmless one may be left to finish unheard.
enum class IfLate { kHangUp, kLeave };

struct GatewayRequest {
  std::string url;
  std::string body;
  Seconds timeout{};
  Seconds connect_timeout = kConnectTimeout;
  Connections connections = Connections::kShared;
  Repeat repeat = Repeat::kHarmless;
  IfLate if_late = IfLate::kHangUp;
  Needs needs = Needs::kLeader;
  std::string method = "POST";
  HttpHeaders headers;
  // Takes a streamed reply line by line, instead of GatewayReply::body, until it returns false.
  std::function<bool(std::string_view)> take_line;
  std::stop_token stop;
};

struct GatewayReply {
  enum class Fate {
    kRefused,     // Nothing listens there.
    kNotSent,     // No connection could be made.
    kUnanswered,  // It may have been served.
    kAnswered,
  };

  Fate fate = Fate::kNotSent;
  int status = 0;
  std::string body;  // Or, without an answer, what went wrong.
  bool timed_out = false;

  bool ok() const { return fate == Fate::kAnswered && status == 200; }
};

class ConnectionPool;

// For any number of threads.
class Gateway {
 public:
  explicit Gateway(Credentials credentials);
  ~Gateway();

  GatewayReply send(const GatewayRequest& request);

  const Credentials& credentials() const { return credentials_; }

 private:
  const Credentials credentials_;
  const ClientIdentity identity_{credentials_};
  wire::IdlePool<ConnectionPool> shared_;
  wire::IdlePool<ConnectionPool> reserved_;
};

}  // namespace harrow
