#include "node/api/parameters.h"

#include <charconv>

#include "base/error.h"

namespace harrow {

std::string header_or_empty(const HttpRequest& request, std::string_view name) {
  const auto found = request.headers.find(name);
  return found == request.headers.end() ? "" : found->second;
}

std::string parameter_or_empty(const HttpRequest& request, std::string_view name) {
  return request.parameters.contains(name) ? request.parameter(name) : "";
}

Seconds seconds_or_zero(const HttpRequest& request, std::string_view name) {
  const std::string text = parameter_or_empty(request, name);
  double seconds = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, seconds).ptr != end || !(seconds >= 0)) {
    throw Refused("{} must be a number of seconds, not '{:.20}'", name, text);
  }
  return Seconds(seconds);
}

std::optional<std::uint64_t> count_if_given(const HttpRequest& request, std::string_view name) {
  if (!request.parameters.contains(name)) return std::nullopt;
  const std::string& text = request.parameter(name);
  std::uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error != std::errc{} || end != text.data() + text.size()) {
    throw Refused("{} must be a whole number that is not negative, not '{:.20}'", name, text);
  }
  return count;
}

}  // namespace harrow
