#include "wire/http.h"

#include <openssl/crypto.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"

namespace harrow {

std::string error_body(std::string_view message) {
  // A message may quote hostile input, which need not be UTF-8.
  const nlohmann::json body = {{"error", message}};
  return body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

int status_of(const std::exception& error) {
  if (const auto* chosen = dynamic_cast<const HttpError*>(&error)) return chosen->status();
  if (dynamic_cast<const Refused*>(&error)) return 400;
  if (dynamic_cast<const Corrupt*>(&error)) return 422;
  if (dynamic_cast<const Unavailable*>(&error)) return 503;
  // What the system denies this node, such as its disk, memory or a thread, another may have.
  if (dynamic_cast<const std::system_error*>(&error)) return 503;
  if (dynamic_cast<const std::bad_alloc*>(&error)) return 503;
  return 500;
}

void throw_http_error(int status, std::string_view body) {
  const auto parsed = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  const bool explained = parsed.contains("error") && parsed["error"].is_string();
  const std::string message = explained ? parsed["error"].get<std::string>()
                                        : fmt::format("the server answered with status {}", status);
  if (status == 422) throw Corrupt("{}", message);
  const bool try_again = status == 401 || status == 404 || status == 408 || status == 429;
  if (status / 100 == 4 && !try_again) throw Refused("{}", message);
  throw Unavailable("{}", message);
}

bool secrets_match(std::string_view given, std::string_view expected) {
  // Comparing digests hides the expected length too.
  const Digest left = digest(bytes_of(given));
  const Digest right = digest(bytes_of(expected));
  return CRYPTO_memcmp(left.bytes.data(), right.bytes.data(), left.bytes.size()) == 0;
}

}  // namespace harrow
