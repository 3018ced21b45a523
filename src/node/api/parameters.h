// Reading the parameters and headers that a client may leave out.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "wire/http_server.h"

namespace harrow {

// Empty if absent.
std::string header_or_empty(const HttpRequest& request, std::string_view name);
std::string parameter_or_empty(const HttpRequest& request, std::string_view name);

// These throw Refused, quoting the parameter.
Seconds seconds_or_zero(const HttpRequest& request, std::string_view name);
std::optional<std::uint64_t> count_if_given(const HttpRequest& request, std::string_view name);

}  // namespace harrow
