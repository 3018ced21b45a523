#include "node/config.h"

#include <algorithm>

#include "base/error.h"
#include "node/tunables.h"

namespace harrow {

Bytes tls_memory(const NodeConfig& config) {
  return config.trust ? tls_memory(config.memory_cap) : 0;
}

Bytes tls_memory(Bytes cap) {
  return std::clamp(cap / kCapPerTlsMemory, kTlsMemory, kAmpleTlsMemory);
}

Address parse_node_address(const std::string& text, std::uint16_t default_port) {
  const bool has_port = text.find(':') != std::string::npos && !text.ends_with(']');
  return Address::parse(has_port ? text : fmt::format("{}:{}", text, default_port));
}

std::vector<Address> parse_node_addresses(const std::vector<std::string>& texts) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) addresses.push_back(parse_node_address(text));
  return addresses;
}

std::vector<Address> resolve_node_addresses(const std::vector<std::string>& texts, bool required) {
  std::vector<Address> addresses;
  std::vector<std::string> failures;
  for (const std::string& text : texts) {
    try {
      const Address address = parse_node_address(text);
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
    } catch (const Error& error) {
      if (!std::string_view(error.what()).starts_with("cannot resolve")) throw;
      if (required && failures.size() + 1 == texts.size()) throw;
      failures.push_back(error.what());
    }
  }
  for (const std::string& failure : failures) {
    fmt::print(stderr, "warning: {}; going on without it\n", failure);
  }
  return addresses;
}

std::string read_secret(const Path& file) {
  if (!std::filesystem::is_regular_file(file)) throw Refused("{} is not a file", file.string());
  std::string secret = read_file(file);
  secret.erase(secret.find_last_not_of(" \r\n") + 1);
  const auto is_visible = [](unsigned char letter) { return std::isgraph(letter) != 0; };
  if (secret.size() < kMinSecretLength || !std::ranges::all_of(secret, is_visible)) {
    throw Refused(
        "{} must hold one word of at least {} characters; `openssl rand -hex 32` makes one",
        file.string(), kMinSecretLength);
  }
  return secret;
}

void check_memory_cap(Bytes cap) {
  if (cap < kMinMemoryCap) {
    throw Refused("a node needs at least {} of memory, not {}", format_bytes(kMinMemoryCap),
                  format_bytes(cap));
  }
}

}  // namespace harrow
