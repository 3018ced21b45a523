#include "wire/address.h"

#include <netdb.h>

#include <charconv>
#include <memory>

#include "base/error.h"

namespace harrow {
namespace {

std::string resolve(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(name.c_str(), nullptr, &hints, &found)) {
    const std::string failure =
        fmt::format("cannot resolve the host '{}': {}", name, ::gai_strerror(error));
    // After a power cut a node may start before the name server, and systemd retries no refusal.
    if (error == EAI_AGAIN) throw Unavailable("{}", failure);
    throw Refused("{}", failure);
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, ::freeaddrinfo);
  char ip[NI_MAXHOST] = "";
  ::getnameinfo(found->ai_addr, found->ai_addrlen, ip, sizeof ip, nullptr, 0, NI_NUMERICHOST);
  return ip;
}

}  // namespace

std::string Address::text() const {
  const bool is_ipv6 = ip.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", ip, port) : fmt::format("{}:{}", ip, port);
}

Address Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::string_view name = text.substr(0, colon);
  const std::string_view digits = colon == text.npos ? "" : text.substr(colon + 1);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (name.empty() || error != std::errc() || end != digits.end()) {
    throw Refused("'{}' is not an address; write it as host:port", text);
  }
  if (name.starts_with('[') && name.ends_with(']')) name = name.substr(1, name.size() - 2);
  return {resolve(std::string(name)), port};
}

}  // namespace harrow
