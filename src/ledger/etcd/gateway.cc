#include "ledger/etcd/gateway.h"

#include <algorithm>

#include "base/deadline.h"
#include "ledger/tunables.h"
#include "wire/curl.h"

namespace harrow {

// One thread's connections to the ledger's members, for one request after another.
class Gateway::Connections {
 public:
  explicit Connections(const ClientIdentity& identity)
      : curl_(identity.ip(), [this](std::string_view bytes) { return take(bytes); }) {
    curl_.use_tls([&identity](ssl_ctx_st* context) { return identity.apply_to(context); });
    curl_.set(CURLOPT_PREREQFUNCTION, before_sending);
    curl_.set(CURLOPT_PREREQDATA, this);
  }

  ~Connections() { connections_.remove(curl_); }

  GatewayReply send(const GatewayRequest& request) {
    begin(request);
    const CURLcode code = await_end();
    connections_.remove(curl_);
    if (const std::exception_ptr failure = curl_.take_failure()) std::rethrow_exception(failure);
    if (code == CURLE_OK) return {Fate::kAnswered, curl_.status(), std::exchange(received_, {})};
    const Fate unsent = curl_.was_refused(code) ? Fate::kRefused : Fate::kNotSent;
    return {times_sent_ > 0 ? Fate::kUnanswered : unsent, 0, curl_easy_strerror(code),
            code == CURLE_OPERATION_TIMEDOUT};
  }

 private:
  void begin(const GatewayRequest& request) {
    request_ = &request;
    times_sent_ = 0;
    received_.clear();
    HttpHeaders headers = request.headers;
    if (request.needs == Needs::kLeader) headers["grpc-metadata-hasleader"] = "true";
    curl_.set_headers(headers);
    curl_.set(CURLOPT_URL, request.url.c_str());
    curl_.set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_.set(CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
    curl_.set(CURLOPT_POSTFIELDS, request.body.data());
    connections_.start(curl_, this);
  }

  // It reads before any look at the clock: the reply may have come in time to a thread that was
  // kept from the processor.
  CURLcode await_end() {
    for (const auto began = Clock::now(); connections_.advance() == CURLM_OK;) {
      if (const auto ended = connections_.take_ended()) return ended->code;
      const Seconds allowed =
          times_sent_ > 0 ? request_->timeout : std::min(request_->timeout, kConnectTimeout);
      const Seconds left = deadline_after(allowed, began) - Clock::now();
      if (left <= Seconds::zero()) return CURLE_OPERATION_TIMEDOUT;
      connections_.wait(left);
    }
    return CURLE_ABORTED_BY_CALLBACK;
  }

  // libcurl silently sends a request again when a reused connection dies before the reply.
  static int before_sending(Connections* self, char*, char*, int, int) {
    const bool forbidden = self->times_sent_++ > 0 && self->request_->repeat == Repeat::kNever;
    return forbidden ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
  }

  bool take(std::string_view bytes) {
    received_ += bytes;
    if (!request_->take_line) return true;
    std::string_view rest = received_;
    for (auto end = rest.find('\n'); end != rest.npos; end = rest.find('\n')) {
      request_->take_line(rest.substr(0, end));
      rest.remove_prefix(end + 1);
    }
    received_.erase(0, received_.size() - rest.size());
    return true;
  }

  wire::CurlConnections connections_{kFullSet + 1};  // With a learner.
  wire::CurlRequest curl_;
  const GatewayRequest* request_ = nullptr;
  int times_sent_ = 0;
  std::string received_;
};

Gateway::Gateway(Credentials credentials)
    : credentials_(std::move(credentials)), idle_(kIdleGatewayConnections) {}

Gateway::~Gateway() = default;

GatewayReply Gateway::send(const GatewayRequest& request) {
  std::unique_ptr<Connections> connections = idle_.take(identity_);
  GatewayReply reply = connections->send(request);
  idle_.give_back(std::move(connections));
  return reply;
}

}  // namespace harrow
