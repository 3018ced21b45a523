#include "ledger/etcd/gateway.h"

#include <curl/curl.h>

#include <cerrno>

#include "base/error.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

long milliseconds(Seconds time) {
  return std::max(1L, static_cast<long>(time.count() * 1000));
}

// One request in flight, as libcurl's callbacks see it.
struct Transfer {
  const GatewayRequest& request;
  std::string received;
  int times_sent = 0;
  std::exception_ptr failure;
  Clock::time_point heard_at = Clock::now();

  bool take(std::string_view bytes) {
    heard_at = Clock::now();
    const std::size_t searched = received.size();
    received += bytes;
    if (!request.take_line) return true;
    for (auto end = received.find('\n', searched); end != std::string::npos;
         end = received.find('\n')) {
      if (!request.take_line(std::string_view(received).substr(0, end))) return false;
      received.erase(0, end + 1);
    }
    return true;
  }
};

std::size_t on_bytes(char* bytes, std::size_t, std::size_t size, Transfer* transfer) {
  try {
    return transfer->take({bytes, size}) ? size : 0;
  } catch (...) {
    transfer->failure = std::current_exception();
    return 0;
  }
}

// libcurl silently sends a request again when a reused connection dies before the reply.
int before_sending(Transfer* transfer, char*, char*, int, int) {
  const bool again = transfer->times_sent++ > 0;
  return again && transfer->request.repeat == Repeat::kNever ? CURL_PREREQFUNC_ABORT
                                                             : CURL_PREREQFUNC_OK;
}

curl_slist* headers_for(Needs needs) {
  // An empty value drops libcurl's own header. With Accept, etcd logs a warning for each request.
  curl_slist* headers = curl_slist_append(curl_slist_append(nullptr, "Expect:"), "Accept:");
  if (needs == Needs::kLeader) curl_slist_append(headers, "Grpc-Metadata-Hasleader: true");
  return headers;
}

}  // namespace

class Gateway::Connection {
 public:
  explicit Connection(const Credentials& credentials) {
    HARROW_CHECK(easy_ != nullptr && multi_ != nullptr);
    set(CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_PROXY, "");
    set(CURLOPT_INTERFACE, ("host!" + credentials.ip).c_str());
    set(CURLOPT_WRITEFUNCTION, on_bytes);
    set(CURLOPT_PREREQFUNCTION, before_sending);
    set(CURLOPT_CAINFO, nullptr);
    set(CURLOPT_CAPATH, nullptr);
    set_blob(CURLOPT_CAINFO_BLOB, credentials.authority);
    set_blob(CURLOPT_SSLCERT_BLOB, credentials.certificate);
    set_blob(CURLOPT_SSLKEY_BLOB, credentials.key);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, 6L);  // Five voters and a learner.
  }

  ~Connection() {
    curl_easy_cleanup(easy_);
    curl_multi_cleanup(multi_);
    curl_slist_free_all(plain_headers_);
    curl_slist_free_all(leader_headers_);
  }

  GatewayReply send(const GatewayRequest& request) {
    Transfer transfer{request};
    set(CURLOPT_URL, request.url.c_str());
    set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    set(CURLOPT_HTTPHEADER, request.needs == Needs::kLeader ? leader_headers_ : plain_headers_);
    set(CURLOPT_POSTFIELDS, request.body.data());
    set(CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
    set(CURLOPT_CONNECTTIMEOUT_MS, milliseconds(request.connect_timeout));
    set(CURLOPT_TIMEOUT_MS, milliseconds(request.timeout));
    set(CURLOPT_WRITEDATA, &transfer);
    set(CURLOPT_PREREQDATA, &transfer);
    const CURLcode code = perform(transfer);
    if (transfer.failure) std::rethrow_exception(transfer.failure);
    using Fate = GatewayReply::Fate;
    if (code == CURLE_OK) {
      return {Fate::kAnswered, static_cast<int>(info(CURLINFO_RESPONSE_CODE)),
              std::move(transfer.received)};
    }
    const bool refused = code == CURLE_COULDNT_CONNECT && info(CURLINFO_OS_ERRNO) == ECONNREFUSED;
    const Fate if_unsent = refused ? Fate::kRefused : Fate::kNotSent;
    return {transfer.times_sent > 0 ? Fate::kUnanswered : if_unsent, 0, curl_easy_strerror(code),
            code == CURLE_OPERATION_TIMEDOUT};
  }

 private:
  template <typename Value>
  void set(CURLoption option, Value value) {
    HARROW_CHECK(curl_easy_setopt(easy_, option, value) == CURLE_OK);
  }

  void set_blob(CURLoption option, const std::string& text) {
    curl_blob blob{const_cast<char*>(text.data()), text.size(), CURL_BLOB_COPY};
    set(option, &blob);
  }

  long info(CURLINFO what) const {
    long value = 0;
    curl_easy_getinfo(easy_, what, &value);
    return value;
  }

  CURLcode perform(const Transfer& transfer) {
    const std::stop_token& stop = transfer.request.stop;
    const std::stop_callback wake(stop, [this] { curl_multi_wakeup(multi_); });
    curl_multi_add_handle(multi_, easy_);
    int running = 0;
    while (curl_multi_perform(multi_, &running) == CURLM_OK && running > 0 &&
           !stop.stop_requested()) {
      const Seconds patience = kLongestSilence - (Clock::now() - transfer.heard_at);
      if (patience <= Seconds::zero()) break;
      curl_multi_poll(multi_, nullptr, 0, milliseconds(patience), nullptr);
    }
    int queued = 0;
    const CURLMsg* done = curl_multi_info_read(multi_, &queued);
    const CURLcode code = done ? done->data.result : CURLE_ABORTED_BY_CALLBACK;
    curl_multi_remove_handle(multi_, easy_);
    return code;
  }

  CURL* easy_ = curl_easy_init();
  CURLM* multi_ = curl_multi_init();
  curl_slist* plain_headers_ = headers_for(Needs::kOnlyThisMember);
  curl_slist* leader_headers_ = headers_for(Needs::kLeader);
};

Gateway::Gateway(Credentials credentials) : credentials_(std::move(credentials)) {
  HARROW_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
}

Gateway::~Gateway() = default;

GatewayReply Gateway::send(const GatewayRequest& request) {
  auto& idle = request.line == Line::kReserved ? reserved_ : idle_;
  std::unique_ptr<Connection> connection;
  if (std::lock_guard lock(mutex_); !idle.empty()) {
    connection = std::move(idle.back());
    idle.pop_back();
  }
  if (!connection) connection = std::make_unique<Connection>(credentials_);
  GatewayReply reply = connection->send(request);
  if (std::lock_guard lock(mutex_); idle.size() < kIdleConnections) {
    idle.push_back(std::move(connection));
  }
  return reply;
}

}  // namespace harrow
