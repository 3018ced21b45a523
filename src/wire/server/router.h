// Finds the handler of a request. Filled before the server starts, and only read afterwards.
#pragma once

#include <vector>

#include "wire/http_server.h"

namespace harrow::wire {

struct Endpoint {
  Route route;
  HttpServer::DeferredHandler handler;
};

class Router {
 public:
  void add(Endpoint endpoint);

  // The first that matches. Adds its {names} to the request's parameters. Throws HttpError.
  const Endpoint& find(HttpRequest& request) const;

  const auto& endpoints() const { return endpoints_; }

 private:
  std::vector<Endpoint> endpoints_;
};

}  // namespace harrow::wire
