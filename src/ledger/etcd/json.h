// The quirks of etcd's JSON, for the two files that read it.
#pragma once

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace harrow::etcd {

using Json = nlohmann::json;

// The gateway writes 64-bit numbers as strings, and leaves out whatever is zero or empty.
inline std::uint64_t number(const Json& object, const char* name) {
  return std::stoull(object.value(name, "0"));
}

inline const Json& list(const Json& object, const char* name) {
  static const Json kEmpty = Json::array();
  return object.contains(name) ? object[name] : kEmpty;
}

// Gives what `read` makes of the text. Whatever either throws becomes a Failure.
template <typename Failure = Unavailable, typename Read>
auto parse(std::string_view text, Read read) {
  try {
    return read(Json::parse(text));
  } catch (const std::exception& error) {
    throw Failure("etcd's message '{:.200}' cannot be used: {}", text, error.what());
  }
}

}  // namespace harrow::etcd
