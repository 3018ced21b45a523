#include "wire/curl_transfer.h"

#include <sys/socket.h>

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

CURLcode apply_trust(CURL*, void* context, void* trust) {
  static_cast<const Trust*>(trust)->apply_to(static_cast<ssl_ctx_st*>(context));
  return CURLE_OK;
}

}  // namespace

CurlTransfer::CurlTransfer(const HttpClientOptions& options, HttpCall call)
    : call_(std::move(call)) {
  if (!handle_) throw Unavailable("libcurl cannot start a request");
  set_connection(options);
  if (options.trust) set_tls(*options.trust);
  set_headers(options);
  set_bodies();
}

void CurlTransfer::set_connection(const HttpClientOptions& options) {
  // Beyond a year is the same as never, and zero would mean never too.
  const long timeout_ms = std::clamp(call_.timeout.count(), 1e-3, 3e7) * 1000;
  const char* scheme = options.trust ? "https" : "http";
  set(CURLOPT_URL, fmt::format("{}://{}{}", scheme, call_.to.text(), call_.target).c_str());
  set(CURLOPT_PATH_AS_IS, 1L);
  set(CURLOPT_PROXY, "");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, timeout_ms);
  set(CURLOPT_MAXAGE_CONN, static_cast<long>(kReuseLimit.count()));
  set(CURLOPT_OPENSOCKETFUNCTION, on_open);
  set(CURLOPT_OPENSOCKETDATA, this);
  if (!options.source_ip.empty()) set(CURLOPT_INTERFACE, ("host!" + options.source_ip).c_str());
}

void CurlTransfer::set_tls(const Trust& trust) {
  set(CURLOPT_SSLVERSION, CURL_SSLVERSION_TLSv1_3);
  set(CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  set(CURLOPT_SSL_SESSIONID_CACHE, 0L);
  set(CURLOPT_CAINFO, nullptr);
  set(CURLOPT_CAPATH, nullptr);
  set(CURLOPT_SSL_CTX_FUNCTION, apply_trust);
  set(CURLOPT_SSL_CTX_DATA, &trust);
}

void CurlTransfer::set_headers(const HttpClientOptions& options) {
  HttpHeaders headers = std::move(call_.headers);
  if (!options.token.empty()) headers.try_emplace("authorization", "Bearer " + options.token);
  if (call_.method != "GET") headers.try_emplace("content-type", kBinaryType);
  if (const auto& range = call_.range) {
    headers["range"] = fmt::format("bytes={}-{}", range->offset, range->offset + range->size - 1);
  }
  // These two only remove libcurl's own.
  curl_slist* list = curl_slist_append(curl_slist_append(nullptr, "Expect:"), "Accept:");
  for (const auto& [name, value] : headers) {
    list = curl_slist_append(list, fmt::format("{}: {}", name, value).c_str());
  }
  headers_.reset(list);
  set(CURLOPT_HTTPHEADER, list);
}

void CurlTransfer::set_bodies() {
  if (call_.source) {
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(call_.source->size));
    set(CURLOPT_UPLOAD_BUFFERSIZE, static_cast<long>(kTransferBuffer));
    set(CURLOPT_READFUNCTION, on_read);
    set(CURLOPT_READDATA, this);
    set(CURLOPT_SEEKFUNCTION, on_seek);
    set(CURLOPT_SEEKDATA, this);
    // Its bytes in flight must be limited, and libcurl shows only the socket of a new connection.
    const long is_bulk = call_.source->size > kFirstSendWindow && !call_.to.is_loopback();
    set(CURLOPT_FRESH_CONNECT, is_bulk);
    set(CURLOPT_FORBID_REUSE, is_bulk);
  } else if (call_.method != "GET") {
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call_.body.size()));
    set(CURLOPT_POSTFIELDS, call_.body.data());
  }
  set(CURLOPT_CUSTOMREQUEST, call_.method.c_str());
  if (call_.sink) set(CURLOPT_BUFFERSIZE, static_cast<long>(kTransferBuffer));
  set(CURLOPT_WRITEFUNCTION, on_write);
  set(CURLOPT_WRITEDATA, this);
}

void CurlTransfer::limit_bytes_in_flight() {
  if (limiter_) return limiter_->adjust_if_due();
  if (opened_ >= 0) limiter_.emplace(std::vector{opened_}, kLargestHttpSendWindow);
}

int CurlTransfer::status() const {
  long status = 0;
  curl_easy_getinfo(handle(), CURLINFO_RESPONSE_CODE, &status);
  return status;
}

HttpResult CurlTransfer::finish(CURLcode code) {
  result_.status = status();
  long system_error = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_OS_ERRNO, &system_error);
  if (code == CURLE_COULDNT_CONNECT && system_error == ECONNREFUSED) {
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

std::size_t CurlTransfer::on_write(char* from, std::size_t, std::size_t size, void* self) {
  CurlTransfer& transfer = *static_cast<CurlTransfer*>(self);
  try {
    transfer.receive({from, size});
  } catch (...) {
    transfer.result_.failure = std::current_exception();
    return CURL_WRITEFUNC_ERROR;
  }
  transfer.received_ += size;
  transfer.last_progress_ = Clock::now();
  return size;
}

void CurlTransfer::receive(std::string_view bytes) {
  if (call_.range && status() == 200) {
    throw Unavailable("{} sent a whole file instead of a range", call_.to.text());
  }
  if (call_.sink && status() / 100 == 2) return call_.sink(std::as_bytes(std::span(bytes)));
  if (result_.body.size() + bytes.size() > call_.reply_limit) {
    throw Unavailable("the reply from {} is longer than {}", call_.to.text(),
                      format_bytes(call_.reply_limit));
  }
  result_.body += bytes;
}

}  // namespace harrow::wire
