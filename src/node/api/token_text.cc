#include "node/api/token_text.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "base/random.h"
#include "node/tunables.h"
#include "prepare/tunables.h"
#include "wire/hello.h"
#include "wire/http.h"

namespace harrow {
namespace {

constexpr std::string_view kPrefix = "hrw.";
constexpr std::size_t kRandomBytes = 24;

std::string_view without_last_part(std::string_view text) {
  return text.substr(0, text.rfind('.'));
}

}  // namespace

void check_user_name(std::string_view user) {
  const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0; };
  const auto is_allowed = [&](char c) {
    return is_plain(c) || std::string_view("._-@").find(c) != std::string_view::npos;
  };
  if (user.empty() || user.size() > kMaxUserNameLength || !is_plain(user.front()) ||
      !std::ranges::all_of(user, is_allowed)) {
    throw Refused(
        "a user's name is a letter or digit, then letters, digits and . _ - @, at most {} in all",
        kMaxUserNameLength);
  }
  if (user == kAdministrator) throw Refused("the name '{}' is the administrator's", user);
}

// The secret comes last, so that no signature can be extended to a longer text.
std::string with_signature(std::string_view name, std::string_view cluster_secret) {
  const Digest signature = digest(bytes_of(fmt::format("{}\n{}", name, cluster_secret)));
  return fmt::format("{}.{}", name, signature.hex().substr(0, wire::kTokenSignatureDigits));
}

std::string make_token(std::string_view user, std::string_view cluster_secret) {
  return with_signature(fmt::format("{}{}.{}", kPrefix, user, random_hex(kRandomBytes)),
                        cluster_secret);
}

std::string_view user_in_name(std::string_view name) {
  return name.starts_with(kPrefix) ? without_last_part(name.substr(kPrefix.size())) : "";
}

std::optional<std::string> user_of_token(std::string_view token, std::string_view cluster_secret) {
  const std::string_view text = without_last_part(token);
  if (!text.starts_with(kPrefix) || !secrets_match(token, with_signature(text, cluster_secret))) {
    return std::nullopt;
  }
  return std::string(user_in_name(text));
}

}  // namespace harrow
