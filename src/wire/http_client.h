// HTTP requests, on the caller's thread. The client has no threads, reuses connections, ignores
// proxy settings, and sends from the node's own address. Its token goes only to a server that has
// been verified: by its certificate, or without TLS on loopback as wire/hello.h says.
//
// A request that fails may still have been served, and one that meets a stale connection is sent
// again, so what it asks for must be safe to do twice.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "wire/address.h"
#include "wire/http.h"
#include "wire/idle_pool.h"
#include "wire/tls/trust.h"

namespace harrow {
namespace wire {
class CurlConnections;
}

// The host answered that nothing listens at the address: most likely the process has died.
class ConnectionRefused : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// What answered at the address could not be verified as a node of ours. It was told nothing.
class Untrusted : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

struct ByteRange {
  Bytes offset = 0;
  Bytes size = 0;
};

// A body made as it is sent. `read` fills all of `into`, and may be asked to go back.
struct BodySource {
  Bytes size = 0;
  std::function<void(Bytes offset, std::span<std::byte> into)> read;

  static BodySource from_file(const Path& path);
};

// Takes a successful reply's body as it comes. If it throws, the request fails with that error.
using BodySink = std::function<void(std::span<const std::byte>)>;

BodySink sink_to_file(const Path& path);

struct HttpCall {
  Address to = Address();
  std::string method = "GET";
  std::string target;  // Path and query: see url_escape.
  HttpHeaders headers;
  std::string body;
  std::optional<BodySource> source;  // Instead of `body`.
  BodySink sink;                     // Instead of HttpResult::body.
  std::optional<ByteRange> range;
  Bytes reply_limit = 4 * MiB;  // Of HttpResult::body.
  Seconds timeout{10};          // For the whole request.
};

struct HttpResult {
  int status = 0;
  std::string body;
  std::exception_ptr failure;  // Set if no whole reply came.
  // The request was not sent, since the server failed our hello. The status is then never 2xx.
  bool unverified = false;

  bool ok() const { return !failure && status / 100 == 2; }
  // Unless ok(), throws the failure, or the server's error: see wire/http.h.
  void check() const;
  std::string error_message() const;
};

struct HttpClientOptions {
  std::string source_ip;                 // Empty lets the system choose.
  std::string token;                     // Sent as the bearer token, unless empty.
  std::shared_ptr<const Trust> trust;    // With it, every request goes inside TLS.
  std::function<HttpHeaders()> headers;  // Further ones, for every request.
  std::chrono::seconds keepalive{0};     // The period of TCP's own probes; none if zero.
  // Keeps the kernel from taking megabytes of an upload at once, so that `silence` is true on a
  // slow link. Off for nodes, whose links are fast, since it wakes the sender more often; turn it
  // on for a client that may be far away. See journal/bugs/N747-command-breaks-off-an-upload.md.
  bool queues_little = false;
};

// For any number of threads.
class HttpClient {
 public:
  explicit HttpClient(HttpClientOptions options);
  ~HttpClient();

  // Throws Unavailable if no whole reply comes, or when stopped. An error status is returned.
  HttpResult send(HttpCall call, std::stop_token stop = {});

  // Makes `count` calls, many at a time. Results are in the calls' order; failures are not thrown.
  std::vector<HttpResult> send_all(std::size_t count,
                                   const std::function<HttpCall(std::size_t)>& make_call,
                                   std::stop_token stop = {});

 private:
  friend class HttpBatch;

  HttpClientOptions options_;
  wire::IdlePool<wire::CurlConnections> idle_sets_;
};

// Requests in flight together, driven by one thread. Those unfinished when it ends are dropped.
// With TLS only so many are under way at once, and the time of the others has not begun to run.
class HttpBatch {
 public:
  using Tag = std::size_t;  // The caller's name for a request; unique among those in flight.
  struct Finished {
    Tag tag;
    HttpResult result;
  };

  explicit HttpBatch(HttpClient& client, std::stop_token stop = {});
  ~HttpBatch();

  void start(Tag tag, HttpCall call);
  void cancel(Tag tag);
  std::size_t in_flight() const;
  // Whether a further request would begin at once, and stay within a fan-out's memory.
  bool has_room() const;
  // Since this request last moved a byte.
  Seconds silence(Tag tag) const;
  // How much longer it has taken so far than it would have at `rate` bytes a second.
  Seconds behind(Tag tag, double rate) const;

  // The next to finish, or nothing after `patience`. Throws Unavailable when stopped.
  std::optional<Finished> next(Seconds patience);

  // From any thread: makes the current or the following next() return nothing at once.
  void wake();

 private:
  class Driver;
  std::unique_ptr<Driver> driver_;
};

std::string url_escape(std::string_view text);

}  // namespace harrow
