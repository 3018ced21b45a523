#include "ledger/etcd/connection_pool.h"

#include <algorithm>
#include <optional>

#include "base/deadline.h"
#include "base/error.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using Fate = GatewayReply::Fate;

constexpr long kConnectionsKept = 6;  // Five voters and a learner.

HttpHeaders headers_for(const GatewayRequest& request) {
  HttpHeaders headers = request.headers;
  if (request.needs == Needs::kLeader)
    headers.insert(headers.end(), {"grpc-metadata-hasleader", "true"});
  return headers;
}

std::string_view member_in(std::string_view url) {
  return url.substr(0, url.find('/', std::string_view("https://").size()));
}

GatewayReply unanswered(Fate fate, CURLcode code) {
  return {fate, 0, curl_easy_strerror(code), code == CURLE_OPERATION_TIMEDOUT};
}

CURLcode reason_to_give_up(const GatewayRequest& request) {
  return request.stop.stop_requested() ? CURLE_ABORTED_BY_CALLBACK : CURLE_OPERATION_TIMEDOUT;
}

}  // namespace

// One request after another. Connections outlive it.
class ConnectionPool::Transfer {
 public:
  Transfer(wire::CurlConnections& connections, const ClientIdentity& identity)
      : connections_(connections),
        curl_(identity.ip(), [this](std::string_view bytes) { return take(bytes); }) {
    curl_.use_tls([&identity](ssl_ctx_st* context) { return identity.apply_to(context); });
    curl_.set(CURLOPT_PREREQFUNCTION, before_sending);
    curl_.set(CURLOPT_PREREQDATA, this);
  }

  ~Transfer() { hang_up(); }

  void begin(const GatewayRequest& request) {
    now_ = {.request = &request, .member = std::string(member_in(request.url))};
    curl_.set_headers(headers_for(request));
    curl_.set(CURLOPT_URL, request.url.c_str());
    curl_.set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_.set(CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
    curl_.set(request.if_late == IfLate::kLeave ? CURLOPT_COPYPOSTFIELDS : CURLOPT_POSTFIELDS,
              request.body.data());
    connections_.start(curl_, this);
  }

  void end(CURLcode code) { now_.code = code; }
  bool ended() const { return now_.code.has_value(); }
  bool goes_to(std::string_view url) const { return now_.member == member_in(url); }

  Clock::time_point deadline() const {
    const GatewayRequest* request = now_.request;
    if (!request) return deadline_after(kLongestUnheard, now_.began_at);
    const Seconds connecting = now_.times_sent > 0 ? request->timeout : request->connect_timeout;
    return std::min(deadline_after(std::min(request->timeout, connecting), now_.began_at),
                    deadline_after(kLongestSilence, now_.heard_at));
  }

  // Whatever comes after this is dropped.
  GatewayReply take_reply() {
    const GatewayRequest& request = *std::exchange(now_.request, nullptr);
    if (const std::exception_ptr failure = curl_.take_failure()) std::rethrow_exception(failure);
    std::string received = std::exchange(now_.received, {});
    const CURLcode code = now_.code.value_or(reason_to_give_up(request));
    if (code == CURLE_OK) return {Fate::kAnswered, curl_.status(), std::move(received)};
    if (now_.times_sent > 0) return unanswered(Fate::kUnanswered, code);
    return unanswered(curl_.was_refused(code) ? Fate::kRefused : Fate::kNotSent, code);
  }

  // If the request has not ended, its connection is closed.
  void hang_up() { connections_.remove(curl_); }

 private:
  struct Progress {
    const GatewayRequest* request = nullptr;  // Null once nobody waits for the reply.
    std::string member;
    Clock::time_point began_at = Clock::now();
    Clock::time_point heard_at = began_at;
    int times_sent = 0;
    std::string received;
    std::optional<CURLcode> code;
  };

  // libcurl silently sends a request again when a reused connection dies before the reply.
  static int before_sending(Transfer* transfer, char*, char*, int, int) {
    Progress& now = transfer->now_;
    const bool again = now.times_sent++ > 0;
    const bool may_repeat = now.request && now.request->repeat == Repeat::kHarmless;
    return again && !may_repeat ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
  }

  bool take(std::string_view bytes) {
    if (!now_.request) return true;
    now_.heard_at = Clock::now();
    std::string& received = now_.received;
    const std::size_t searched = received.size();
    received += bytes;
    if (!now_.request->take_line) return true;
    for (auto end = received.find('\n', searched); end != std::string::npos;
         end = received.find('\n')) {
      if (!now_.request->take_line(std::string_view(received).substr(0, end))) return false;
      received.erase(0, end + 1);
    }
    return true;
  }

  wire::CurlConnections& connections_;
  wire::CurlRequest curl_;
  Progress now_;
};

ConnectionPool::ConnectionPool(const ClientIdentity& identity)
    : identity_(identity), connections_(kConnectionsKept) {}

ConnectionPool::~ConnectionPool() = default;

GatewayReply ConnectionPool::send(const GatewayRequest& request) {
  const bool may_leave = request.if_late == IfLate::kLeave;
  HARROW_CHECK(!may_leave || request.repeat == Repeat::kHarmless);
  const std::stop_callback wake(request.stop, [this] { connections_.wake(); });
  if (may_leave && !await_turn(request)) {
    return unanswered(Fate::kNotSent, reason_to_give_up(request));
  }
  if (!current_) current_ = std::make_unique<Transfer>(connections_, identity_);
  Transfer& transfer = *current_;
  transfer.begin(request);
  do {
    advance();
  } while (!transfer.ended() && wait_until(transfer.deadline(), request.stop));
  if (may_leave && !transfer.ended()) {
    unheard_.push_back(std::move(current_));
  } else {
    transfer.hang_up();
  }
  return transfer.take_reply();
}

bool ConnectionPool::await_turn(const GatewayRequest& request) {
  if (unheard_.empty()) return true;
  const auto deadline = deadline_after(request.timeout);
  while (true) {
    advance();
    const auto earlier =
        std::ranges::find_if(unheard_, [&](auto& each) { return each->goes_to(request.url); });
    if (earlier == unheard_.end()) return true;
    if (Clock::now() >= deadline || request.stop.stop_requested()) return false;
    wait_until(std::min(deadline, (*earlier)->deadline()), request.stop);
  }
}

void ConnectionPool::advance() {
  if (connections_.advance() != CURLM_OK && current_) current_->end(CURLE_ABORTED_BY_CALLBACK);
  while (const auto ended = connections_.take_ended()) {
    static_cast<Transfer*>(ended->owner)->end(ended->code);
  }
  unheard_.remove_if([](auto& each) { return each->ended() || Clock::now() >= each->deadline(); });
}

bool ConnectionPool::wait_until(Clock::time_point deadline, const std::stop_token& stop) {
  const Seconds left = deadline - Clock::now();
  if (left <= Seconds::zero() || stop.stop_requested()) return false;
  connections_.wait(left);
  return true;
}

}  // namespace harrow
