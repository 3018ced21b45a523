#include "wire/call.h"

namespace harrow {
namespace {

// Anything larger is a blob.
constexpr Bytes kCallLimit = 2 * MiB;

std::string call_path(std::string_view name) {
  return fmt::format("/cluster/calls/{}", name);
}

}  // namespace

Route call_route(std::string_view name, Lane lane) {
  return {.method = "POST", .path = call_path(name), .lane = lane, .body_limit = kCallLimit};
}

HttpCall call_request(const Address& to, std::string_view name, std::string body, Seconds timeout) {
  return {.to = to,
          .method = "POST",
          .target = call_path(name),
          .body = std::move(body),
          .timeout = timeout};
}

}  // namespace harrow
