#include "wire/http_server.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/deadline.h"
#include "base/hang_detection/watched_thread.h"
#include "wire/server/connection.h"

namespace harrow {

const std::string& HttpRequest::parameter(std::string_view name) const {
  const auto found = parameters.find(name);
  if (found == parameters.end()) throw Refused("the request needs the parameter '{}'", name);
  return found->second;
}

HttpResponse HttpResponse::error(int status, std::string_view message) {
  return {.status = status, .body = error_body(message)};
}

HttpResponse HttpResponse::error(const std::exception& failure) {
  return error(status_of(failure), failure.what());
}

HttpResponse HttpResponse::from_file(const Path& path) {
  return {.content_type = kBinaryType, .file = std::make_shared<File>(File::open(path))};
}

// Accepts connections, and runs the event loop.
class HttpServer::Listener {
 public:
  explicit Listener(HttpServerOptions options)
      : core{.options = std::move(options)}, socket_(Socket::listen(core.options.address)) {
    core.options.address.port = socket_.local_port();
    if (core.options.credentials)
      core.tls.emplace(*core.options.credentials, core.options.cluster_secret);
  }

  void start() {
    await_connections();
    thread_ = std::thread([this] { run_loop(); });
  }

  void stop() {
    core.mailbox->close();
    core.loop.stop();
    if (thread_.joinable()) thread_.join();
    watcher_.stop();
    socket_ = {};
    for (auto* lane : {&core.transfer, &core.quick, &core.disk, &core.slow}) lane->stop();
    while (!core.connections.empty()) core.connections.begin()->first->close();
    // Lets go of what pending steps hold, such as unfinished uploads.
    core.loop.restart();
    core.loop.poll();
  }

  wire::ServerCore core;

 private:
  void run_loop() {
    pthread_setname_np(pthread_self(), "http");
    const hang_detection::WatchedThread watched;
    while (!core.loop.stopped()) {
      try {
        core.loop.run_for(std::chrono::ceil<std::chrono::seconds>(wire::kThreadRetryTime));
        wire::ThreadLane::start_missing_threads();
      } catch (const std::exception& error) {
        spdlog::error("the HTTP server's loop met an error: {}", error.what());
      }
    }
  }

  void await_connections() {
    watcher_.when_ready(Direction::kIn, [this] {
      if (watcher_.watching()) accept_connections();
    });
  }

  void accept_connections() {
    try {
      for (std::size_t count = 0; count < wire::kAcceptsPerTurn; ++count) {
        std::optional<Socket> socket = socket_.accept();
        if (!socket) break;
        add_connection(std::move(*socket));
      }
      await_connections();
    } catch (const std::exception& error) {
      spdlog::warn("{}", error.what());
      for (std::size_t count = 0; count < wire::kAcceptsPerTurn; ++count) make_room();
      pause_.expires_at(deadline_after(wire::kAcceptPause));
      pause_.async_wait([this](boost::system::error_code) { await_connections(); });
    }
  }

  void add_connection(Socket socket) {
    if (core.connections.size() >= core.connection_limit() && !make_room()) return;
    const auto connection = std::make_shared<wire::Connection>(core, std::move(socket));
    core.connections.emplace(connection.get(), connection);
    connection->start();
  }

  bool make_room() {
    if (core.expendable.empty()) return false;
    core.expendable.first_to_give_up_its_place()->close();
    return true;
  }

  Socket socket_;
  wire::Watcher watcher_{core.loop, socket_};
  boost::asio::steady_timer pause_{core.loop};
  std::thread thread_;
};

HttpServer::HttpServer(HttpServerOptions options)
    : listener_(std::make_unique<Listener>(std::move(options))) {}

HttpServer::~HttpServer() {
  stop();
}

const Address& HttpServer::address() const {
  return listener_->core.options.address;
}

std::vector<std::string> HttpServer::client_routes() const {
  std::vector<std::string> routes;
  for (const wire::Endpoint& endpoint : listener_->core.router.endpoints()) {
    const Route& route = endpoint.route;
    if (route.access != Access::kCluster) routes.push_back(route.method + " " + route.path);
  }
  return routes;
}

const std::string& HttpServer::cluster_secret() const {
  return listener_->core.options.cluster_secret;
}

bool HttpServer::speaks_only_tls() const {
  return listener_->core.speaks_only_tls();
}

void HttpServer::route(Route route, Handler handler) {
  route_deferred(std::move(route),
                 [handler = std::move(handler)](const HttpRequest& request, HttpReply reply) {
                   reply(handler(request));
                 });
}

void HttpServer::route_deferred(Route route, DeferredHandler handler) {
  listener_->core.router.add({std::move(route), std::move(handler)});
}

void HttpServer::divert(std::byte first_byte, SocketHandler handler) {
  listener_->core.diversions[first_byte] = std::move(handler);
}

void HttpServer::start() {
  listener_->start();
}

void HttpServer::stop() {
  listener_->stop();
}

}  // namespace harrow
