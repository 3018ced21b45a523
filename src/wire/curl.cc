#include "wire/curl.h"

#include <cerrno>
#include <cmath>

#include "base/heap_holes.h"
#include "wire/tunables.h"

namespace harrow::wire {

CurlRequest::CurlRequest(const std::string& source_ip, BodyReader read_body)
    : read_body_(std::move(read_body)) {
  if (!handle_) throw Unavailable("libcurl cannot start a request");
  note_allocation(kCurlRequestBytes);
  set(CURLOPT_UPLOAD_BUFFERSIZE, long{kLeastCurlBuffer});  // It makes one for any body.
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_PROXY, "");
  if (!source_ip.empty()) set(CURLOPT_INTERFACE, ("host!" + source_ip).c_str());
  set(CURLOPT_WRITEFUNCTION, on_body);
  set(CURLOPT_WRITEDATA, this);
}

void CurlRequest::set_headers(const HttpHeaders& headers) {
  // An empty value drops libcurl's own header. With Accept, etcd logs a warning for each request.
  curl_slist* list = curl_slist_append(curl_slist_append(nullptr, "Expect:"), "Accept:");
  for (const auto& [name, value] : headers) {
    list = curl_slist_append(list, fmt::format("{}: {}", name, value).c_str());
  }
  headers_.reset(list);
  set(CURLOPT_HTTPHEADER, list);
}

// libcurl has no other way to exchange something once on a connection, before its first request,
// than to take the server for a proxy that leads to itself.
void CurlRequest::greet_with(const std::string& server, const std::string& header) {
  greeting_.reset(curl_slist_append(nullptr, header.c_str()));
  set(CURLOPT_PROXY, ("http://" + server).c_str());
  set(CURLOPT_NOPROXY, "");  // Whatever the environment says.
  set(CURLOPT_HTTPPROXYTUNNEL, 1L);
  set(CURLOPT_HEADEROPT, long{CURLHEADER_SEPARATE});
  set(CURLOPT_PROXYHEADER, greeting_.get());
}

void CurlRequest::use_tls(TlsSetup setup) {
  setup_tls_ = std::move(setup);
  set(CURLOPT_CAINFO, nullptr);
  set(CURLOPT_CAPATH, nullptr);
  set(CURLOPT_SSL_CTX_FUNCTION, on_tls);
  set(CURLOPT_SSL_CTX_DATA, this);
}

const ssl_st* CurlRequest::tls_connection() const {
  const curl_tlssessioninfo* found = nullptr;
  curl_easy_getinfo(handle_.get(), CURLINFO_TLS_SSL_PTR, &found);
  return found ? static_cast<const ssl_st*>(found->internals) : nullptr;
}

bool CurlRequest::was_refused(CURLcode code) const {
  return code == CURLE_COULDNT_CONNECT && info(CURLINFO_OS_ERRNO) == ECONNREFUSED;
}

long CurlRequest::info(CURLINFO what) const {
  long value = 0;
  curl_easy_getinfo(handle_.get(), what, &value);
  return value;
}

// No exception may pass through libcurl.
std::size_t CurlRequest::on_body(char* bytes, std::size_t, std::size_t size, CurlRequest* self) {
  try {
    if (self->read_body_({bytes, size})) return size;
  } catch (...) {
    self->failure_ = std::current_exception();
  }
  return CURL_WRITEFUNC_ERROR;
}

CURLcode CurlRequest::on_tls(CURL*, ssl_ctx_st* context, CurlRequest* self) {
  return self->setup_tls_(context) ? CURLE_OK : CURLE_SSL_CERTPROBLEM;
}

CurlConnections::CurlConnections(long most_kept) {
  static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  handle_.reset(curl_multi_init());
  if (initialised != CURLE_OK || !handle_) throw Unavailable("libcurl cannot start");
  curl_multi_setopt(handle_.get(), CURLMOPT_MAXCONNECTS, most_kept);
}

void CurlConnections::start(CurlRequest& request, void* owner) {
  request.set(CURLOPT_PRIVATE, owner);
  curl_multi_add_handle(handle_.get(), request.handle_.get());
}

void CurlConnections::remove(CurlRequest& request) {
  curl_multi_remove_handle(handle_.get(), request.handle_.get());
}

CURLMcode CurlConnections::advance() {
  int running = 0;
  return curl_multi_perform(handle_.get(), &running);
}

std::optional<CurlConnections::Ended> CurlConnections::take_ended() {
  int more = 0;
  const CURLMsg* news = curl_multi_info_read(handle_.get(), &more);
  if (!news) return std::nullopt;
  Ended ended{.code = news->data.result};
  curl_easy_getinfo(news->easy_handle, CURLINFO_PRIVATE, &ended.owner);
  return ended;
}

void CurlConnections::wait(Seconds most) {
  curl_multi_poll(handle_.get(), nullptr, 0, std::ceil(most.count() * 1000), nullptr);
}

void CurlConnections::wake() {
  curl_multi_wakeup(handle_.get());
}

}  // namespace harrow::wire
