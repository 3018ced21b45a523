// A node's HTTP/1.1 server. One thread watches all sockets and never blocks; handlers run in lanes
// of a few threads each, so slow work cannot delay quick work. A connection holds no buffer while
// it waits, and bodies in memory share one budget, so memory is bounded whatever clients do. Other
// nodes, the administrator and each user are sure of a part of that budget, and of their turn in
// the lanes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/checksum.h"
#include "base/file.h"
#include "wire/address.h"
#include "wire/http.h"
#include "wire/socket.h"
#include "wire/tls/credentials.h"

namespace harrow {

struct BodySource;

// Who a user's token belongs to.
struct Caller {
  std::string owner;
  bool administrator = false;
  std::string token_id;               // Its public name. An administrator's has none.
  std::optional<Bytes> upload_quota;  // A longer body is refused as soon as that is known.
};

struct HttpRequest {
  std::string method;
  std::string path;
  // The route's {names}, and the query's parameters, percent-decoded. They are untrusted.
  std::map<std::string, std::string, std::less<>> parameters;
  HttpHeaders headers;
  std::vector<std::string> spellings{};  // Of the headers' names, as they were sent.
  Caller caller;                         // With Access::kUser.
  std::optional<Bytes> content_length;   // Empty for a chunked body.
  std::string body;
  // Holds the body instead, on a route with `open_upload`. Not synced. Its path is removed with
  // the last copy of this pointer, so rename it to keep it.
  std::shared_ptr<File> upload;
  Checksum upload_checksum = 0;  // Of the bytes as they arrived, before the disk had them.
  // On a route that `watches_client`: stops once the client has hung up, or its token is revoked.
  std::stop_token abandoned;
  // Stops if another user needs the room that this request holds. One that only waits should end.
  std::stop_token recalled;

  // Throws Refused if there is none.
  const std::string& parameter(std::string_view name) const;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = kJsonType;
  std::string body;
  HttpHeaders headers;
  // Sent instead of `body`, honouring a Range header. It may be unlinked meanwhile.
  std::shared_ptr<File> file;
  // Or this, which is read once and in order, and may wait for other nodes. It needs a digest.
  std::shared_ptr<BodySource> source;
  // If given, the file is sent whole, and the connection is broken before its last byte unless the
  // bytes sent have this digest.
  std::optional<Digest> file_digest;
  Bytes padding = 0;  // So many zeros follow `body`. They take no memory.

  static HttpResponse error(int status, std::string_view message);
  static HttpResponse error(const std::exception& failure);
  static HttpResponse from_file(const Path& path);
};

// Gives a deferred reply, from any thread, even after the server has stopped. Only the first call
// counts. If every copy is dropped without one, the client gets a 503.
using HttpReply = std::function<void(HttpResponse)>;

enum class Access {
  kCluster,  // The cluster's secret.
  kUser,     // A token that `authenticate` knows, or the cluster's secret (an administrator).
  // Anyone, for one request with no body on a connection. It must reveal nothing of the cluster.
  // Its handler runs in no lane: it must reply at once, and from memory.
  kPublic,
};

// A handler may wait on another node only for routes in a lane listed before its own.
enum class Lane {
  kQuick,  // Never waits for a peer, the ledger or a sync.
  kDisk,   // Waits for this node's disk alone.
  kSlow,   // Waits for the ledger or peers. What takes many seconds should defer its reply.
};

struct Route {
  std::string method;
  std::string path;  // "/v1/jobs/{id}/result"
  Access access = Access::kCluster;
  Lane lane = Lane::kQuick;
  Bytes body_limit = 256 * KiB;
  // Streams the body to the file that this creates. Called after authentication and before the
  // body is read; may throw to turn it away. A user may send a server one such body at a time.
  std::function<File(const HttpRequest&)> open_upload;
  // Called before each part of such a body is written. May throw to end it.
  std::function<void(Bytes written, Bytes more)> grow_upload;
  int status_beyond_limit = 413;  // Or 503, if another node's limit may be higher.
  // For `authenticate`: a token that was valid lately will do while it cannot be checked.
  bool tolerates_outage = false;
  // Also for `authenticate`: the handler checks for itself that the token has not been revoked.
  bool confirms_token = false;
  // For a handler that may work for long: see HttpRequest::abandoned.
  bool watches_client = false;
  // The body is read and not kept, so it takes nothing from the budget that other requests need.
  bool drops_body = false;
};

struct HttpServerOptions {
  Address address;  // Port 0 takes a free one.
  std::string cluster_secret;
  // Runs in the slow lane, so it may read the ledger, and throw Unavailable.
  std::function<std::optional<Caller>(std::string_view token, const Route&)> authenticate;
  // With these it speaks TLS.
  std::optional<Credentials> credentials;
  // Other nodes' TLS sessions that are kept between their requests, at 13 KiB each.
  std::size_t peer_sessions = 64;
  // Open at once. The server has a limit of its own too, in wire/tunables.h.
  std::size_t connections = SIZE_MAX;
  // Further threads for moving files and for waiting on the disk, on a node that has cores for
  // them.
  unsigned more_disk_threads = 0;
  // Whose token this is by its text alone, or nothing if `authenticate` need not even be asked.
  // Must not block. Without it, each token counts as a user's of its own.
  std::function<std::optional<Caller>(std::string_view token)> recognise;
  // Sees the head of a client's request before its token is looked at, and may throw to turn it
  // away. Must not block.
  std::function<void(const HttpRequest&)> check_client;
  // The same for a request that has shown the cluster's secret.
  std::function<void(const HttpRequest&)> check_peer;

  // The rest is for proving itself to clients without TLS: see wire/hello.h.

  // The tokens, besides the secret, that a hello with this name may be signed with. Must not block.
  std::function<std::vector<std::string>(std::string_view name)> tokens_named;
  std::optional<Address> advertised;  // Where others find it, if not at `address`.
  // Whether a client that dialled localhost has come through a tunnel, since no node is there.
  bool admits_tunnels = false;
  PlainHttp plain_http = PlainHttp::kRefused;
};

class HttpServer {
 public:
  // Exceptions become error replies: see wire/http.h.
  using Handler = std::function<HttpResponse(const HttpRequest&)>;
  // The request stays valid until the reply is given or dropped, or the server stops.
  using DeferredHandler = std::function<void(const HttpRequest&, HttpReply)>;
  // Takes over a connected socket. Must not block.
  using SocketHandler = std::function<void(Socket)>;

  // Binds the address, or throws Unavailable. Connections wait until start().
  explicit HttpServer(HttpServerOptions options);
  ~HttpServer();

  const Address& address() const;
  const std::string& cluster_secret() const;
  bool speaks_only_tls() const;

  // "GET /v1/jobs", for each that does not need the cluster's secret.
  std::vector<std::string> client_routes() const;

  // All before start().
  void route(Route route, Handler handler);
  void route_deferred(Route route, DeferredHandler handler);
  // Connections that begin with `first_byte` speak another protocol.
  void divert(std::byte first_byte, SocketHandler handler);

  void start();
  // Closes every connection and waits for running handlers. Call it before destroying anything
  // that they use.
  void stop();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace harrow
