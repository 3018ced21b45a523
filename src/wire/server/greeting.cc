#include "wire/server/greeting.h"

#include "wire/hello.h"
#include "wire/other_end.h"

namespace harrow::wire {
namespace {

std::optional<std::string> token_of(const ClientHello& hello, const HttpServerOptions& options) {
  if (hello.is_signed_with(options.cluster_secret)) return options.cluster_secret;
  if (!options.tokens_named) return std::nullopt;
  for (const std::string& token : options.tokens_named(hello.token_name)) {
    if (hello.is_signed_with(token)) return token;
  }
  return std::nullopt;
}

bool is_own(std::string_view address, const HttpServerOptions& options) {
  return address == options.address.text() ||
         (options.advertised && address == options.advertised->text());
}

bool is_localhost(std::string_view address) {
  return address.starts_with("127.0.0.1:") || address.starts_with("[::1]:");
}

std::optional<ClientHello> hello_in(const HttpRequest& head) {
  const auto header = head.headers.find(kHelloHeader);
  return header == head.headers.end() ? std::nullopt : ClientHello::parse(header->second);
}

}  // namespace

std::optional<std::string> unknown_token_name(const HttpRequest& head,
                                              const HttpServerOptions& options) {
  const std::optional<ClientHello> hello = hello_in(head);
  if (!hello || hello->token_name.empty() || token_of(*hello, options)) return std::nullopt;
  return hello->token_name;
}

std::string answer_hello(const HttpRequest& head, const Socket& socket,
                         const HttpServerOptions& options) {
  const std::optional<ClientHello> hello = hello_in(head);
  const auto token = hello ? token_of(*hello, options) : std::nullopt;
  if (!token) throw HttpError(401, "the token is not valid here");
  if (is_own(hello->address, options)) return hello->answer(*token) + "\r\n";
  const bool through_tunnel =
      options.admits_tunnels && *token != options.cluster_secret && is_localhost(hello->address);
  if (!through_tunnel || !other_end_is_ours(socket.descriptor())) {
    throw HttpError(421, "this node is not at {:.64}", hello->address);
  }
  return hello->answer_through_tunnel(*token) + "\r\n";
}

}  // namespace harrow::wire
