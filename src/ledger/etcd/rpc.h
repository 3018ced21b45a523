// Calls to etcd in its own protocol, gRPC, on the caller's thread. They cost a member a fraction of
// what its JSON gateway does (journal/decisions/cheap-control-plane.md), so all routine traffic
// goes this way. A write is sent at most once, and its reply tells whether it was.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "base/units.h"
#include "ledger/tunables.h"
#include "wire/address.h"
#include "wire/tls/session.h"

namespace harrow {

// A member without a leader turns down what needs one at once, before it has proposed anything.
enum class Needs { kLeader, kOnlyThisMember };

enum class Fate {
  kRefused,     // Nothing listens there.
  kNotSent,     // No connection could be made.
  kUnanswered,  // It may have been served.
  kAnswered,
};

struct RpcRequest {
  enum class Kind {
    // It waits for an earlier call to that member which has timed out, so that a node does not pile
    // requests on a member that is behind.
    kRead,
    kProbe,  // It takes a new connection instead.
    kWrite,  // So does this, which is never sent again.
    // One message each way, on a stream that stays open. No other kind uses its connection.
    kRenewal,
    kWatch,  // Its replies go to `take_message`, until that returns false.
  };

  Address to = Address();
  std::string_view method;
  std::string message;
  Seconds timeout{};
  Seconds connect_timeout = kConnectTimeout;
  Kind kind = Kind::kRead;
  Needs needs = Needs::kLeader;
  std::function<bool(std::string_view)> take_message;
  std::stop_token stop;
};

struct RpcReply {
  // gRPC's own numbers.
  enum Code { kOk = 0, kUnknown = 2, kInvalidArgument = 3, kOutOfRange = 11 };

  Fate fate = Fate::kNotSent;
  int code = kUnknown;
  std::string message;  // Unless ok(), a sentence on what went wrong.
  bool timed_out = false;

  bool ok() const { return fate == Fate::kAnswered && code == kOk; }
};

class RpcConnection;

// For any number of threads. Each call has a connection to itself, so a thread that is starved or
// hung holds up no other.
//
// A TLS handshake costs a member as much as dozens of calls. So a read or a renewal that times out
// leaves its connection open, to be used again once the late reply has come.
class RpcClient {
 public:
  explicit RpcClient(const ClientIdentity& identity);
  ~RpcClient();

  RpcReply call(const RpcRequest& request);

 private:
  struct Idle {
    Address to;
    bool renews = false;
    Clock::time_point since;
    std::unique_ptr<RpcConnection> connection;
  };

  std::unique_ptr<RpcConnection> take(const RpcRequest& request);
  void give_back(const RpcRequest& request, std::unique_ptr<RpcConnection> connection);

  const std::string own_ip_;
  const wire::TlsContext tls_;
  std::mutex mutex_;
  std::list<Idle> idle_;  // The last to be used comes first.
};

}  // namespace harrow
