#include "ledger/etcd/switchboard.h"

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <optional>

#include "base/deadline.h"
#include "base/error.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using Fate = GatewayReply::Fate;
using Headers = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

Headers headers_for(Needs needs) {
  // An empty value drops libcurl's own header. With Accept, etcd logs a warning for each request.
  curl_slist* headers = curl_slist_append(curl_slist_append(nullptr, "Expect:"), "Accept:");
  if (needs == Needs::kLeader) curl_slist_append(headers, "Grpc-Metadata-Hasleader: true");
  return {headers, curl_slist_free_all};
}

CURLcode apply_identity(CURL*, ssl_ctx_st* context, const ClientIdentity* identity) {
  return identity->apply_to(context) ? CURLE_OK : CURLE_SSL_CERTPROBLEM;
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

// One request after another. Connections outlive it, in the multi handle.
class Switchboard::Transfer {
 public:
  Transfer(CURLM* multi, const ClientIdentity& identity) : multi_(multi) {
    HARROW_CHECK(easy_ != nullptr);
    set(CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_PROXY, "");
    set(CURLOPT_INTERFACE, ("host!" + identity.ip()).c_str());
    set(CURLOPT_PRIVATE, this);
    set(CURLOPT_WRITEFUNCTION, on_bytes);
    set(CURLOPT_WRITEDATA, this);
    set(CURLOPT_PREREQFUNCTION, before_sending);
    set(CURLOPT_PREREQDATA, this);
    set(CURLOPT_CAINFO, nullptr);
    set(CURLOPT_CAPATH, nullptr);
    set(CURLOPT_SSL_CTX_FUNCTION, apply_identity);
    set(CURLOPT_SSL_CTX_DATA, &identity);
  }

  ~Transfer() {
    hang_up();
    curl_easy_cleanup(easy_);
  }

  void begin(const GatewayRequest& request) {
    now_ = {.request = &request, .member = std::string(member_in(request.url))};
    headers_ = headers_for(request.needs);
    set(CURLOPT_URL, request.url.c_str());
    set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    set(CURLOPT_HTTPHEADER, headers_.get());
    set(CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
    set(request.if_late == IfLate::kLeave ? CURLOPT_COPYPOSTFIELDS : CURLOPT_POSTFIELDS,
        request.body.data());
    curl_multi_add_handle(multi_, easy_);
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
    if (now_.failure) std::rethrow_exception(now_.failure);
    std::string received = std::exchange(now_.received, {});
    const CURLcode code = now_.code.value_or(reason_to_give_up(request));
    if (code == CURLE_OK) {
      return {Fate::kAnswered, static_cast<int>(info(CURLINFO_RESPONSE_CODE)), std::move(received)};
    }
    if (now_.times_sent > 0) return unanswered(Fate::kUnanswered, code);
    const bool refused = code == CURLE_COULDNT_CONNECT && info(CURLINFO_OS_ERRNO) == ECONNREFUSED;
    return unanswered(refused ? Fate::kRefused : Fate::kNotSent, code);
  }

  // If the request has not ended, its connection is closed.
  void hang_up() { curl_multi_remove_handle(multi_, easy_); }

 private:
  struct Progress {
    const GatewayRequest* request = nullptr;  // Null once nobody waits for the reply.
    std::string member;
    Clock::time_point began_at = Clock::now();
    Clock::time_point heard_at = began_at;
    int times_sent = 0;
    std::string received;
    std::exception_ptr failure;
    std::optional<CURLcode> code;
  };

  static std::size_t on_bytes(char* bytes, std::size_t, std::size_t size, Transfer* transfer) {
    try {
      return transfer->take({bytes, size}) ? size : 0;
    } catch (...) {
      transfer->now_.failure = std::current_exception();
      return 0;
    }
  }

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

  template <typename Value>
  void set(CURLoption option, Value value) {
    HARROW_CHECK(curl_easy_setopt(easy_, option, value) == CURLE_OK);
  }

  long info(CURLINFO what) const {
    long value = 0;
    curl_easy_getinfo(easy_, what, &value);
    return value;
  }

  CURLM* const multi_;
  CURL* const easy_ = curl_easy_init();
  Headers headers_{nullptr, curl_slist_free_all};
  Progress now_;
};

Switchboard::Switchboard(const ClientIdentity& identity)
    : identity_(identity), multi_(curl_multi_init(), curl_multi_cleanup) {
  HARROW_CHECK(multi_ != nullptr);
  curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, 6L);  // Five voters and a learner.
}

Switchboard::~Switchboard() = default;

GatewayReply Switchboard::send(const GatewayRequest& request) {
  const bool may_leave = request.if_late == IfLate::kLeave;
  HARROW_CHECK(!may_leave || request.repeat == Repeat::kHarmless);
  const std::stop_callback wake(request.stop, [this] { curl_multi_wakeup(multi_.get()); });
  if (may_leave && !await_turn(request)) {
    return unanswered(Fate::kNotSent, reason_to_give_up(request));
  }
  if (!current_) current_ = std::make_unique<Transfer>(multi_.get(), identity_);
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

bool Switchboard::await_turn(const GatewayRequest& request) {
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

void Switchboard::advance() {
  int count = 0;
  const CURLMcode trouble = curl_multi_perform(multi_.get(), &count);
  if (trouble != CURLM_OK && current_) current_->end(CURLE_ABORTED_BY_CALLBACK);
  while (const CURLMsg* news = curl_multi_info_read(multi_.get(), &count)) {
    Transfer* transfer = nullptr;
    curl_easy_getinfo(news->easy_handle, CURLINFO_PRIVATE, &transfer);
    transfer->end(news->data.result);
  }
  unheard_.remove_if([](auto& each) { return each->ended() || Clock::now() >= each->deadline(); });
}

bool Switchboard::wait_until(Clock::time_point deadline, const std::stop_token& stop) {
  const Seconds left = deadline - Clock::now();
  if (left <= Seconds::zero() || stop.stop_requested()) return false;
  curl_multi_poll(multi_.get(), nullptr, 0, std::ceil(left.count() * 1000), nullptr);
  return true;
}

}  // namespace harrow
