// The server's side of wire/hello.h.
#pragma once

#include "wire/http_server.h"

namespace harrow::wire {

// The whole reply to a CONNECT request. Throws a 401 if it was not signed with a token that the
// server knows, and a 421 if it was meant for another address, unless it came through a tunnel
// that ends in a process of our own user's or of root's.
std::string answer_hello(const HttpRequest& head, const Socket& socket,
                         const HttpServerOptions& options);

// The name in a user's hello that is signed with no token that the server knows.
std::optional<std::string> unknown_token_name(const HttpRequest& head,
                                              const HttpServerOptions& options);

}  // namespace harrow::wire
