#include "wire/curl_transfer.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>

#include "wire/distance.h"
#include "wire/hello.h"
#include "wire/other_end.h"
#include "wire/tls/peer_key.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

int queue_little(void*, curl_socket_t socket, curlsocktype) {
  const int most = kTransferBuffer;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &most, sizeof most);
  return CURL_SOCKOPT_OK;
}

}  // namespace

CurlTransfer::CurlTransfer(const HttpClientOptions& options, HttpCall call)
    : call_(std::move(call)),
      request_(options.source_ip, [this](std::string_view bytes) { return receive(bytes); }) {
  set_connection(options);
  if (options.trust) {
    set_tls(*options.trust);
  } else if (!options.token.empty()) {
    set_hello(options.token);
  }
  set_headers(options);
  set_bodies();
}

void CurlTransfer::set_connection(const HttpClientOptions& options) {
  // Beyond a year is the same as never, and zero would mean never too.
  const long timeout_ms = std::clamp(call_.timeout.count(), 1e-3, 3e7) * 1000;
  const char* scheme = options.trust ? "https" : "http";
  request_.set(CURLOPT_URL,
               fmt::format("{}://{}{}", scheme, call_.to.text(), call_.target).c_str());
  request_.set(CURLOPT_PATH_AS_IS, 1L);
  request_.set(CURLOPT_TIMEOUT_MS, timeout_ms);
  request_.set(CURLOPT_MAXAGE_CONN, static_cast<long>(kReuseLimit.count()));
  if (const long period = options.keepalive.count(); period > 0) {
    request_.set(CURLOPT_TCP_KEEPALIVE, 1L);
    request_.set(CURLOPT_TCP_KEEPIDLE, period);
    request_.set(CURLOPT_TCP_KEEPINTVL, period);
  }
  if (options.queues_little) request_.set(CURLOPT_SOCKOPTFUNCTION, queue_little);
  request_.set(CURLOPT_OPENSOCKETFUNCTION, on_open);
  request_.set(CURLOPT_OPENSOCKETDATA, this);
}

void CurlTransfer::set_tls(const Trust& trust) {
  request_.set(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_3});
  request_.set(CURLOPT_SSL_SESSIONID_CACHE, 0L);
  if (!trust.secret().empty()) return set_tls_between_nodes(trust);
  request_.use_tls([&trust](ssl_ctx_st* context) {
    trust.apply_to(context);
    return true;
  });
}

// libcurl would insist on a certificate even from a server that has the key. So OpenSSL itself is
// told to verify one that has not.
void CurlTransfer::set_tls_between_nodes(const Trust& trust) {
  request_.set(CURLOPT_SSL_VERIFYPEER, 0L);
  request_.set(CURLOPT_SSL_VERIFYHOST, 0L);
  request_.use_tls([this, &trust](ssl_ctx_st* context) {
    trust.apply_to(context);
    peer_key_ = peer_key(trust.secret(), call_.to.ip);
    offer_peer_key(context, peer_key_);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
    return X509_VERIFY_PARAM_set1_ip_asc(SSL_CTX_get0_param(context), call_.to.ip.c_str()) == 1;
  });
  request_.set(CURLOPT_PREREQFUNCTION, on_connected_to_peer);
  request_.set(CURLOPT_PREREQDATA, this);
}

void CurlTransfer::set_hello(const std::string& token) {
  const ClientHello hello = ClientHello::make(token, call_.to.text());
  due_answer_ = hello.answer(token);
  tunnel_answer_ = hello.answer_through_tunnel(token);
  request_.greet_with(call_.to.text(), fmt::format("{}: {}", kHelloHeader, hello.header()));
  request_.set(CURLOPT_HEADERFUNCTION, on_head_line);
  request_.set(CURLOPT_HEADERDATA, this);
  request_.set(CURLOPT_PREREQFUNCTION, on_connected);
  request_.set(CURLOPT_PREREQDATA, this);
}

void CurlTransfer::set_headers(const HttpClientOptions& options) {
  HttpHeaders headers = std::move(call_.headers);
  if (options.headers) headers.merge(options.headers());
  if (!options.token.empty()) headers.try_emplace("authorization", "Bearer " + options.token);
  if (call_.method != "GET") headers.try_emplace("content-type", kBinaryType);
  if (const auto& range = call_.range) {
    headers["range"] = fmt::format("bytes={}-{}", range->offset, range->offset + range->size - 1);
  }
  request_.set_headers(headers);
}

void CurlTransfer::set_bodies() {
  // A node may have a dozen echoes under way, on top of what its plan counts.
  const bool is_small = call_.source && call_.source->size <= kTransferBuffer;
  const long buffer = is_small ? kLeastCurlBuffer : kTransferBuffer;
  if (call_.source) {
    request_.set(CURLOPT_UPLOAD, 1L);
    request_.set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(call_.source->size));
    request_.set(CURLOPT_UPLOAD_BUFFERSIZE, buffer);
    request_.set(CURLOPT_READFUNCTION, on_read);
    request_.set(CURLOPT_READDATA, this);
    request_.set(CURLOPT_SEEKFUNCTION, on_seek);
    request_.set(CURLOPT_SEEKDATA, this);
    // Its bytes in flight must be limited, and libcurl shows only the socket of a new connection.
    const long is_bulk = call_.source->size > kFirstSendWindow && !is_near(call_.to);
    request_.set(CURLOPT_FRESH_CONNECT, is_bulk);
    request_.set(CURLOPT_FORBID_REUSE, is_bulk);
  } else if (call_.method != "GET") {
    request_.set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call_.body.size()));
    request_.set(CURLOPT_POSTFIELDS, call_.body.data());
  }
  request_.set(CURLOPT_CUSTOMREQUEST, call_.method.c_str());
  if (call_.sink) request_.set(CURLOPT_BUFFERSIZE, buffer);
}

void CurlTransfer::limit_bytes_in_flight() {
  if (limiter_) return limiter_->adjust_if_due();
  if (opened_ >= 0) limiter_.emplace(std::vector{opened_}, kLargestHttpSendWindow);
}

HttpResult CurlTransfer::finish(CURLcode code) {
  if (result_.unverified) return std::move(result_);
  result_.status = request_.status();
  if (const std::exception_ptr failure = request_.take_failure()) result_.failure = failure;
  if (request_.was_refused(code)) {
    result_.failure = std::make_exception_ptr(
        ConnectionRefused("no answer from {}: nothing listens there", call_.to.text()));
  }
  if (code == CURLE_PEER_FAILED_VERIFICATION) {
    result_.failure = std::make_exception_ptr(Untrusted(
        "{} has no certificate for that address from this cluster's authority", call_.to.text()));
  }
  if (code != CURLE_OK && !result_.failure) {
    const std::string cause = code == CURLE_OPERATION_TIMEDOUT
                                  ? fmt::format("it took more than {:.3g} s", call_.timeout.count())
                                  : curl_easy_strerror(code);
    result_.failure =
        std::make_exception_ptr(Unavailable("no answer from {}: {}", call_.to.text(), cause));
  }
  return std::move(result_);
}

curl_socket_t CurlTransfer::on_open(void* self, curlsocktype, curl_sockaddr* address) {
  CurlTransfer& transfer = *static_cast<CurlTransfer*>(self);
  transfer.limiter_.reset();
  transfer.awaits_answer_ = !transfer.due_answer_.empty();
  if (transfer.awaits_answer_ && !transfer.call_.to.is_loopback()) {
    transfer.result_.failure = std::make_exception_ptr(
        Unavailable("{} is beyond loopback, so it takes TLS", transfer.call_.to.text()));
    return CURL_SOCKET_BAD;
  }
  transfer.opened_ = ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  return transfer.opened_;
}

std::size_t CurlTransfer::on_read(char* into, std::size_t, std::size_t room, void* self) {
  CurlTransfer& transfer = *static_cast<CurlTransfer*>(self);
  const BodySource& source = *transfer.call_.source;
  const std::size_t count = std::min(room, source.size - transfer.sent_);
  try {
    transfer.limit_bytes_in_flight();
    source.read(transfer.sent_, std::as_writable_bytes(std::span(into, count)));
  } catch (...) {
    transfer.result_.failure = std::current_exception();
    return CURL_READFUNC_ABORT;
  }
  transfer.sent_ += count;
  transfer.last_progress_ = Clock::now();
  return count;
}

int CurlTransfer::on_seek(void* self, curl_off_t offset, int origin) {
  if (origin != SEEK_SET) return CURL_SEEKFUNC_CANTSEEK;
  static_cast<CurlTransfer*>(self)->sent_ = offset;
  return CURL_SEEKFUNC_OK;
}

// The answer is the very first line. Any other ends the connection before it can be kept or used.
std::size_t CurlTransfer::on_head_line(char* line, std::size_t, std::size_t size, void* self) {
  CurlTransfer& transfer = *static_cast<CurlTransfer*>(self);
  if (!transfer.awaits_answer_) return size;
  const bool through_own_tunnel =
      secrets_match({line, size}, transfer.tunnel_answer_) && other_end_is_ours(transfer.opened_);
  if (!through_own_tunnel && !secrets_match({line, size}, transfer.due_answer_)) {
    transfer.reject_server({line, size});
    return CURL_WRITEFUNC_ERROR;
  }
  transfer.awaits_answer_ = false;
  return size;
}

// In case libcurl should ever skip the hello.
int CurlTransfer::on_connected(void* self, char*, char*, int, int) {
  return static_cast<CurlTransfer*>(self)->awaits_answer_ ? CURL_PREREQFUNC_ABORT
                                                          : CURL_PREREQFUNC_OK;
}

// In case libcurl should ever turn that verification off again.
int CurlTransfer::on_connected_to_peer(void* self, char*, char*, int, int) {
  const SSL* connection = static_cast<CurlTransfer*>(self)->request_.tls_connection();
  const bool is_verified = connection && SSL_get_verify_mode(connection) == SSL_VERIFY_PEER;
  return is_verified ? CURL_PREREQFUNC_OK : CURL_PREREQFUNC_ABORT;
}

void CurlTransfer::reject_server(std::string_view status_line) {
  const auto reject = [&](int status, std::string_view reason) {
    const std::string body = error_body(fmt::format("{}: {}", call_.to.text(), reason));
    result_ = {.status = status, .body = body, .unverified = true};
  };
  if (status_line.starts_with("HTTP/1.1 400")) {
    reject(400, "this node speaks only TLS; use https, with ca.pem");
  } else if (status_line.starts_with("HTTP/1.1 421") ||
             secrets_match(status_line, tunnel_answer_)) {
    reject(421,
           "this leads to a node with another address, or through another user's tunnel, which "
           "takes TLS");
  } else {
    reject(401, "the token is not valid here, or this is no node of its cluster");
  }
}

bool CurlTransfer::receive(std::string_view bytes) {
  if (call_.range && request_.status() == 200) {
    throw Unavailable("{} sent a whole file instead of a range", call_.to.text());
  }
  if (call_.sink && request_.status() / 100 == 2) {
    call_.sink(std::as_bytes(std::span(bytes)));
  } else if (result_.body.size() + bytes.size() <= call_.reply_limit) {
    result_.body += bytes;
  } else {
    throw Unavailable("the reply from {} is longer than {}", call_.to.text(),
                      format_bytes(call_.reply_limit));
  }
  received_ += bytes.size();
  last_progress_ = Clock::now();
  return true;
}

}  // namespace harrow::wire
