// One request on its way from the socket to its handler: it is routed, authenticated, charged to
// the budget and given its body. Every refusal is an exception. Used by one thread at a time.
#pragma once

#include "wire/server/core.h"
#include "wire/server/stream.h"

namespace harrow::wire {

class Intake {
 public:
  Intake(ServerCore& core, HttpRequest head, const Stream& stream);

  const Route& route() const { return endpoint_->route; }

  // Nothing on a public route, where everyone is a stranger.
  const std::optional<Party>& party() const { return party_; }

  const std::stop_token& recalled() const { return request_.recalled; }

  // Whether the caller is known already. If not, authenticate() must ask, and may block.
  bool authenticated() const { return authenticated_; }
  void authenticate();

  // These block on the disk if the route takes an upload.
  void open_body();
  void add_body(std::string_view bytes);

  // Charges for bytes that the connection has read, and must keep until the parser takes them.
  void hold_unparsed(Bytes size);

  // For a route that `watches_client`; call it before dispatch(). The check that it returns may
  // outlive the request, and blocks as authenticate() does.
  std::function<void()> watch_token(std::stop_source abandoned);

  // Runs the handler in its lane, or a public route's at once. The reply keeps `self`, and so the
  // request, alive.
  static void dispatch(std::shared_ptr<Intake> self, HttpReply reply);

 private:
  std::string_view token() const;
  Party identify();
  void open_upload();
  void charge(Bytes amount);
  void check_body_size(Bytes size) const;

  ServerCore& core_;
  const bool in_tls_;
  HttpRequest request_;
  const Endpoint* endpoint_;
  std::optional<Party> party_;
  std::optional<BudgetShare> share_;
  Bytes most_unparsed_ = 0;
  bool authenticated_ = false;
  Uploaders::Place upload_place_;
  Bytes body_size_ = 0;
  std::optional<ChecksumStream> upload_checksum_;
};

}  // namespace harrow::wire
