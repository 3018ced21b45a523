// One HttpCall on its way: its options for libcurl, its two bodies, and what became of it.
#pragma once

#include "base/checksum.h"
#include "wire/curl.h"
#include "wire/http_client.h"
#include "wire/pacing/send_limiter.h"

namespace harrow::wire {

// Must not move, since libcurl holds its address.
class CurlTransfer {
 public:
  CurlTransfer(const HttpClientOptions& options, HttpCall call);
  CurlTransfer(const CurlTransfer&) = delete;
  CurlTransfer& operator=(const CurlTransfer&) = delete;

  CurlRequest& request() { return request_; }
  Seconds silence() const { return Clock::now() - last_progress_; }
  Seconds behind(double rate) const {
    return Clock::now() - began_ - Seconds((sent_ + received_) / rate);
  }
  HttpResult finish(CURLcode code);

 private:
  void set_connection(const HttpClientOptions& options);
  void set_tls(const Trust& trust);
  void set_tls_between_nodes(const Trust& trust);
  void set_hello(const std::string& token);
  void set_headers(const HttpClientOptions& options);
  void set_bodies();
  void limit_bytes_in_flight();

  static curl_socket_t on_open(void* self, curlsocktype, curl_sockaddr* address);
  static std::size_t on_read(char* into, std::size_t, std::size_t room, void* self);
  static int on_seek(void* self, curl_off_t offset, int origin);
  static std::size_t on_head_line(char* line, std::size_t, std::size_t size, void* self);
  static int on_connected(void* self, char*, char*, int, int);
  static int on_connected_to_peer(void* self, char*, char*, int, int);
  void reject_server(std::string_view status_line);
  bool receive(std::string_view bytes);

  HttpCall call_;
  HttpResult result_;
  int opened_ = -1;             // The descriptor of its connection, if it made a new one.
  std::string due_answer_;      // To its hello, if it has one.
  std::string tunnel_answer_;   // Which will do too, if the tunnel is ours.
  bool awaits_answer_ = false;  // It has made a new connection, which is not verified yet.
  Digest peer_key_;
  std::optional<SendLimiter> limiter_;
  Bytes sent_ = 0;
  Bytes received_ = 0;
  const Clock::time_point began_ = Clock::now();
  Clock::time_point last_progress_ = began_;
  CurlRequest request_;
};

}  // namespace harrow::wire
