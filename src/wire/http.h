// What the HTTP server and client share: statuses, and how errors travel.
//
// An error is a status and the JSON body {"error": "one sentence"}. Refused is 400, Corrupt is 422,
// Unavailable is 503 and anything else is 500.
#pragma once

#include <exception>
#include <map>
#include <string>
#include <string_view>

#include "base/error.h"

namespace harrow {

// Names are in lower case.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

inline constexpr char kJsonType[] = "application/json";
inline constexpr char kBinaryType[] = "application/octet-stream";

// Thrown by a handler that wants a status of its own.
class HttpError : public Error {
 public:
  template <typename... Args>
  HttpError(int status, fmt::format_string<Args...> format, Args&&... args)
      : Error(format, std::forward<Args>(args)...), status_(status) {}

  int status() const { return status_; }

 private:
  int status_;
};

std::string error_body(std::string_view message);
int status_of(const std::exception& error);

// The inverse. Statuses that say "not here" or "not now" (401, 404, 408, 429, 5xx) throw
// Unavailable, because another node or a later try may do better.
[[noreturn]] void throw_http_error(int status, std::string_view body);

// Takes a time that depends on neither's content.
bool secrets_match(std::string_view given, std::string_view expected);

// What a server that has credentials does with plain HTTP.
enum class PlainHttp {
  kRefused,
  // It serves a connection whose client has verified it with a hello. curl and browsers cannot, and
  // would give their token to any listener, so they are told to use TLS. Only for loopback.
  kAfterHello,
};

}  // namespace harrow
