// How a client without TLS verifies a server before it sends its token: docs/formats/hello.md.
// Anyone on a host may listen at a dead node's address, so each new connection begins with a
// challenge that only a server which knows the token already, and is at that address, can answer.
// No I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace harrow::wire {

inline constexpr char kHelloHeader[] = "harrow-hello";

// A user's token ends with so many hex digits, which its cluster can compute from the rest.
inline constexpr std::size_t kTokenSignatureDigits = 32;

struct ClientHello {
  std::string address;  // That the client dialled, so that a relay to another node gains nothing.
  std::string nonce;
  std::string signature;
  std::string token_name;  // A user's token without its signature. Empty for any other token.

  static ClientHello make(std::string_view token, std::string address);
  static std::optional<ClientHello> parse(std::string_view header);
  std::string header() const;

  bool is_signed_with(std::string_view token) const;
  // The status line, with its end, by which a server shows that it knows the token too.
  std::string answer(std::string_view token) const;
  // Likewise from a server at another address. The client must then see whose tunnel it is in.
  std::string answer_through_tunnel(std::string_view token) const;
};

}  // namespace harrow::wire
