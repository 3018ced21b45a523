// Typed calls between nodes: a struct in, a struct out, both checksummed by base/codec.h.
//
//   struct StopGang {
//     static constexpr char kName[] = "stop-gang";
//     using Reply = Done;
//     JobId job;
//   };
//   serve<StopGang>(server, Lane::kQuick, [&](const StopGang& request) { ...; return Done{}; });
//   call(client, address, StopGang{job}, {.timeout = 2s});
//
// A handler's Refused, Corrupt or Unavailable is thrown again at the caller; any other failure,
// silence included, is Unavailable. A call may be served twice, or late.
#pragma once

#include "base/codec.h"
#include "wire/http_client.h"
#include "wire/http_server.h"

namespace harrow {

// The reply of a call that has nothing to say.
struct Done {};

struct CallOptions {
  Seconds timeout{5};
  std::stop_token stop;
};

// One peer's answer in a fan-out.
template <typename Reply>
struct PeerReply {
  std::optional<Reply> reply;
  std::string error;  // If there is no reply.
};

// Whether a call failed because the peer does not take this build's format (base/version.h).
bool is_format_complaint(std::string_view error);
// Whether it failed because the peer's build does not have that call.
bool is_unknown_call(std::string_view error);

// The parts that do not depend on the type.
const std::string& call_body(const HttpRequest& request);  // Throws for too old a format.
Route call_route(std::string_view name, Lane lane);
HttpCall call_request(const Address& to, std::string_view name, std::string body, Seconds timeout);

template <typename Request, typename Handler>
void serve(HttpServer& server, Lane lane, Handler handler) {
  server.route(call_route(Request::kName, lane), [handler](const HttpRequest& request) {
    const typename Request::Reply reply = handler(decode<Request>(call_body(request)));
    return HttpResponse{.content_type = kBinaryType, .body = encode(reply)};
  });
}

// Answers a deferred call, under the rules of HttpReply.
template <typename Reply>
class Responder {
 public:
  explicit Responder(HttpReply reply) : reply_(std::move(reply)) {}

  void operator()(const Reply& value) const {
    reply_({.content_type = kBinaryType, .body = encode(value)});
  }
  void fail(const std::exception& error) const { reply_(HttpResponse::error(error)); }

 private:
  HttpReply reply_;
};

// The handler takes (Request, Responder<Request::Reply>).
template <typename Request, typename Handler>
void serve_deferred(HttpServer& server, Lane lane, Handler handler) {
  server.route_deferred(
      call_route(Request::kName, lane), [handler](const HttpRequest& request, HttpReply reply) {
        handler(decode<Request>(call_body(request)), Responder<typename Request::Reply>(reply));
      });
}

// For use with an HttpBatch; read_reply takes its result.
template <typename Request>
HttpCall make_call(const Address& to, const Request& request, Seconds timeout) {
  return call_request(to, Request::kName, encode(request), timeout);
}

template <typename Request>
typename Request::Reply read_reply(const HttpResult& result) {
  result.check();
  return decode<typename Request::Reply>(result.body);
}

template <typename Request>
typename Request::Reply call(HttpClient& client, const Address& to, const Request& request,
                             const CallOptions& options = {}) {
  return read_reply<Request>(client.send(make_call(to, request, options.timeout), options.stop));
}

// Sends request_for(i) to peers[i], in parallel from this thread. Throws only when stopped.
template <typename MakeRequest, typename Request = std::invoke_result_t<MakeRequest, std::size_t>>
auto call_each(HttpClient& client, const std::vector<Address>& peers, MakeRequest request_for,
               const CallOptions& options = {}) {
  const auto make = [&](std::size_t i) {
    return make_call(peers[i], request_for(i), options.timeout);
  };
  std::vector<PeerReply<typename Request::Reply>> outcomes;
  for (const HttpResult& result : client.send_all(peers.size(), make, options.stop)) {
    try {
      outcomes.push_back({.reply = read_reply<Request>(result)});
    } catch (const Error& error) {
      outcomes.push_back({.error = error.what()});
    }
  }
  return outcomes;
}

template <typename Request>
auto call_all(HttpClient& client, const std::vector<Address>& peers, const Request& request,
              const CallOptions& options = {}) {
  return call_each(
      client, peers, [&](std::size_t) { return request; }, options);
}

}  // namespace harrow
