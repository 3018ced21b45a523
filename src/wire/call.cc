#include "wire/call.h"

#include <cstdlib>

#include "base/version.h"

namespace harrow {
namespace {

// Anything larger is a blob.
constexpr Bytes kCallLimit = 2 * MiB;

constexpr char kFormatHeader[] = "harrow-format";
constexpr char kFormatComplaint[] = "incompatible versions";

std::string call_path(std::string_view name) {
  return fmt::format("/cluster/calls/{}", name);
}

}  // namespace

bool is_format_complaint(std::string_view error) {
  return error.starts_with(kFormatComplaint);
}

// Every release words it so: see Router.
bool is_unknown_call(std::string_view error) {
  return error.find("there is nothing at " + call_path("")) != std::string_view::npos;
}

const std::string& call_body(const HttpRequest& request) {
  const auto format = request.headers.find(kFormatHeader);
  if (format != request.headers.end() &&
      std::strtoul(format->second.c_str(), nullptr, 10) < active_format()) {
    throw Unavailable(
        "{}: the node that was called runs Harrow {}, and its caller has format {:.10}",
        kFormatComplaint, own_version().text(), format->second);
  }
  return request.body;
}

Route call_route(std::string_view name, Lane lane) {
  return {.method = "POST", .path = call_path(name), .lane = lane, .body_limit = kCallLimit};
}

HttpCall call_request(const Address& to, std::string_view name, std::string body, Seconds timeout) {
  return {.to = to,
          .method = "POST",
          .target = call_path(name),
          .headers = {{kFormatHeader, std::to_string(own_version().format)}},
          .body = std::move(body),
          .timeout = timeout};
}

}  // namespace harrow
