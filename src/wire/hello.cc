#include "wire/hello.h"

#include <openssl/hmac.h>

#include <sstream>

#include "base/checksum.h"
#include "base/random.h"
#include "wire/http.h"

namespace harrow::wire {
namespace {

constexpr std::size_t kNonceBytes = 16;

std::string sign(const ClientHello& hello, std::string_view role, std::string_view token) {
  const std::string text = fmt::format("harrow hello {} {} {}", role, hello.address, hello.nonce);
  Digest signature;
  HARROW_CHECK(HMAC(EVP_sha256(), token.data(), static_cast<int>(token.size()),
                    reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                    signature.bytes.data(), nullptr) != nullptr);
  return signature.hex();
}

std::string_view name_of(std::string_view token) {
  const std::size_t dot = token.rfind('.');
  const bool is_users =
      token.starts_with("hrw.") && token.size() - dot == kTokenSignatureDigits + 1;
  return is_users ? token.substr(0, dot) : "";
}

}  // namespace

ClientHello ClientHello::make(std::string_view token, std::string address) {
  ClientHello hello{.address = std::move(address),
                    .nonce = random_hex(kNonceBytes),
                    .token_name = std::string(name_of(token))};
  hello.signature = sign(hello, "client", token);
  return hello;
}

std::optional<ClientHello> ClientHello::parse(std::string_view header) {
  ClientHello hello;
  std::istringstream words{std::string(header)};
  if (!(words >> hello.address >> hello.nonce >> hello.signature)) return std::nullopt;
  words >> hello.token_name;
  return hello;
}

std::string ClientHello::header() const {
  return fmt::format("{} {} {} {}", address, nonce, signature, token_name);
}

bool ClientHello::is_signed_with(std::string_view token) const {
  return !token.empty() && secrets_match(signature, sign(*this, "client", token));
}

std::string ClientHello::answer(std::string_view token) const {
  return fmt::format("HTTP/1.1 200 {}\r\n", sign(*this, "server", token));
}

std::string ClientHello::answer_through_tunnel(std::string_view token) const {
  return fmt::format("HTTP/1.1 200 {}\r\n", sign(*this, "tunnel", token));
}

}  // namespace harrow::wire
