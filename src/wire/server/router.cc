#include "wire/server/router.h"

#include "wire/server/message.h"

namespace harrow::wire {
namespace {

using Parameters = std::map<std::string, std::string>;

// Removes "/segment" from the front of `path`, and returns "segment".
std::string_view take_segment(std::string_view& path) {
  const std::size_t end = std::min(path.find('/', 1), path.size());
  const std::string_view segment = path.substr(1, end - 1);
  path.remove_prefix(end);
  return segment;
}

std::optional<Parameters> match(std::string_view pattern, std::string_view path) {
  Parameters parameters;
  while (pattern.starts_with('/') && path.starts_with('/')) {
    const std::string_view expected = take_segment(pattern);
    const std::string_view given = take_segment(path);
    if (expected.starts_with('{') && !given.empty()) {
      parameters.emplace(expected.substr(1, expected.size() - 2), percent_decode(given));
    } else if (expected != given) {
      return std::nullopt;
    }
  }
  if (!pattern.empty() || !path.empty()) return std::nullopt;
  return parameters;
}

}  // namespace

void Router::add(Endpoint endpoint) {
  endpoints_.push_back(std::move(endpoint));
}

const Endpoint& Router::find(HttpRequest& request) const {
  const std::string method = request.method == "HEAD" ? "GET" : request.method;
  bool path_exists = false;
  for (const Endpoint& endpoint : endpoints_) {
    const auto parameters = match(endpoint.route.path, request.path);
    if (!parameters) continue;
    path_exists = true;
    if (endpoint.route.method != method) continue;
    for (const auto& [name, value] : *parameters) request.parameters[name] = value;
    return endpoint;
  }
  if (path_exists) throw HttpError(405, "{:.200} does not take {:.20}", request.path, method);
  throw HttpError(404, "there is nothing at {:.200}", request.path);
}

}  // namespace harrow::wire
