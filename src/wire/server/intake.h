// One request on its way from the socket to its handler: it is routed, authenticated, charged to
// the budget and given its body. Every refusal is an exception. Used by one thread at a time.
#pragma once

#include "wire/server/core.h"

namespace harrow::wire {

class Intake {
 public:
  Intake(ServerCore& core, HttpRequest head);

  const Route& route() const { return endpoint_->route; }

  // Whether the caller is known already. If not, authenticate() must ask, and may block.
  bool authenticated() const { return authenticated_; }
  void authenticate();

  // These block on the disk if the route takes an upload.
  void open_body();
  void add_body(std::string_view bytes);

  // For a route that `watches_client`; call it before dispatch(). The check that it returns may
  // outlive the request, and blocks as authenticate() does.
  std::function<void()> watch_token(std::stop_source abandoned);

  // Runs the handler in its lane. The reply keeps `self`, and so the request, alive.
  static void dispatch(std::shared_ptr<Intake> self, HttpReply reply);

 private:
  std::string_view token() const;
  void open_upload();
  void charge(Bytes amount);
  void check_body_size(Bytes size) const;

  ServerCore& core_;
  HttpRequest request_;
  const Endpoint* endpoint_;
  BudgetShare share_;
  BudgetShare share_of_its_kind_;  // Among users' requests, or the cluster's calls.
  bool authenticated_ = false;
  Uploaders::Place upload_place_;
  Bytes body_size_ = 0;
  std::optional<ChecksumStream> upload_checksum_;
};

}  // namespace harrow::wire
