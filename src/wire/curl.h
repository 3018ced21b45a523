// The one place that drives libcurl. Requests to nodes (wire/http_client.h) and requests to etcd
// (ledger/etcd/gateway.h) both go through it. They differ only in their rules for giving a request
// up and for sending it again.
#pragma once

#include <curl/curl.h>

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/units.h"
#include "wire/http.h"

struct ssl_ctx_st;
struct ssl_st;

namespace harrow::wire {

// One HTTP/1.1 request at a time, through no proxy. Must not move, since libcurl holds its address.
class CurlRequest {
 public:
  // Takes each part of the reply's body. Returning false, or throwing, ends the request.
  using BodyReader = std::function<bool(std::string_view)>;
  // Sets up TLS for one new connection. Returns false if that fails.
  using TlsSetup = std::function<bool(ssl_ctx_st*)>;

  // An empty `source_ip` lets the system choose. Throws Unavailable.
  CurlRequest(const std::string& source_ip, BodyReader read_body);
  CurlRequest(const CurlRequest&) = delete;
  CurlRequest& operator=(const CurlRequest&) = delete;

  template <typename Value>
  void set(CURLoption option, Value value) {
    HARROW_CHECK(curl_easy_setopt(handle_.get(), option, value) == CURLE_OK);
  }
  void set_headers(const HttpHeaders& headers);
  // Begins each new connection with a CONNECT request that has this header.
  void greet_with(const std::string& server, const std::string& header);
  // Only what `setup` installs is trusted, and never the system's own authorities.
  void use_tls(TlsSetup setup);

  // Of the reply, or 0 until its head has come.
  int status() const { return info(CURLINFO_RESPONSE_CODE); }
  // Whether it ended with `code` because nothing listens at the address.
  const ssl_st* tls_connection() const;  // While it has one.
  bool was_refused(CURLcode code) const;
  // What the BodyReader threw, if anything.
  std::exception_ptr take_failure() { return std::exchange(failure_, nullptr); }

 private:
  friend class CurlConnections;

  long info(CURLINFO what) const;
  static std::size_t on_body(char* bytes, std::size_t, std::size_t size, CurlRequest* self);
  static CURLcode on_tls(CURL*, ssl_ctx_st* context, CurlRequest* self);

  const BodyReader read_body_;
  TlsSetup setup_tls_;
  std::exception_ptr failure_;
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> greeting_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, void (*)(CURL*)> handle_{curl_easy_init(), curl_easy_cleanup};
};

// Moves requests on, and keeps their connections open for later ones: libcurl's "multi" handle.
// For one thread at a time, but for wake().
class CurlConnections {
 public:
  struct Ended {
    void* owner = nullptr;  // As given to start().
    CURLcode code = CURLE_OK;
  };

  // Throws Unavailable.
  explicit CurlConnections(long most_kept);

  void start(CurlRequest& request, void* owner);
  // Each request that was started needs this. If it has not ended, its connection is closed.
  void remove(CurlRequest& request);

  // Does all that can be done without waiting.
  CURLMcode advance();
  std::optional<Ended> take_ended();

  // Sleeps until there is something to do, wake() is called, or `most` has passed.
  void wait(Seconds most);
  void wake();

 private:
  std::unique_ptr<CURLM, CURLMcode (*)(CURLM*)> handle_{nullptr, curl_multi_cleanup};
};

}  // namespace harrow::wire
