// One gRPC connection: HTTP/2, by nghttp2, inside TLS. It carries one call at a time.
#pragma once

#include <optional>

#include "base/error.h"
#include "ledger/etcd/rpc.h"

struct nghttp2_session;

namespace harrow {

// For one thread at a time, but for cut(). Must not move. All may throw Broken.
class RpcConnection {
 public:
  class Broken : public Unavailable {
   public:
    using Unavailable::Unavailable;
  };

  // Only begins to connect.
  RpcConnection(const wire::TlsContext& tls, const std::string& own_ip, const Address& to);
  RpcConnection(const RpcConnection&) = delete;

  // Whether it is connected, and no reply is outstanding.
  bool is_vacant() const { return !busy_since_; }
  // It has not been vacant for so long that its link may have been cut. A new connection would
  // notice the repair sooner.
  bool is_hopeless() const;
  // Drops the reply that was outstanding. False at the deadline, or once it is hopeless. Throws
  // ConnectionRefused too.
  bool await_vacancy(Clock::time_point deadline);

  // Only while vacant.
  void say(const RpcRequest& request);
  // The next message, or the error that has ended the call. Nothing at the deadline.
  std::optional<RpcReply> hear(Clock::time_point deadline);

  // From any thread: breaks the connection, and so ends a wait.
  void cut();

 private:
  struct Callbacks;

  struct Stream {
    std::int32_t id = 0;  // Zero once it has ended.
    bool lasts = false;   // Beyond its first message each way.
    std::string outgoing;
    std::size_t taken = 0;  // Of that, by nghttp2.
    std::string incoming;
    int code = RpcReply::kUnknown;
    std::string complaint = "it ended the call without a reply";
  };

  bool run_until(Clock::time_point deadline, const std::function<bool()>& is_done);
  void receive();
  void send();
  std::optional<std::size_t> whole_message() const;
  bool has_reply() const { return stream_.id == 0 || (stream_.lasts && whole_message()); }

  const std::string authority_;
  Socket socket_;
  wire::TlsSession tls_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
  bool connected_ = false;
  std::optional<Clock::time_point> busy_since_ = Clock::now();
  std::string frames_;  // That TLS has not taken yet.
  Stream stream_;
};

}  // namespace harrow
