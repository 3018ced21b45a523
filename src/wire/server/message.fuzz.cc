// Any bytes, in pieces of any size, through the request parser, the router and the handling of
// ranges.
#include "wire/server/message.h"

#include "base/fuzz/target.h"
#include "wire/server/router.h"

namespace harrow::fuzz {
namespace {

// As a connection does: what the parser leaves is offered again, with what has come since.
std::optional<HttpRequest> parse(std::string_view bytes, std::size_t piece) {
  wire::RequestParser parser;
  std::optional<HttpRequest> request;
  for (std::size_t used = 0, arrived = 0; !request || !parser.done();) {
    const std::size_t count = parser.feed(bytes.substr(used, arrived - used));
    used += count;
    if (!request && parser.has_head()) {
      request = parser.take_head();
      parser.send_body_to([&](std::string_view part) { request->body += part; });
    } else if (count == 0 && !parser.done()) {
      if (arrived == bytes.size()) return std::nullopt;
      arrived = std::min(bytes.size(), arrived + piece);
    }
  }
  return request;
}

void serve(HttpRequest request) {
  static const auto file = std::make_shared<File>(File::open(write_scratch("file", "0123456789")));
  const wire::OutgoingReply reply = wire::format_reply({.file = file}, {request.headers["range"]});
  HARROW_CHECK(reply.offset <= reply.end && reply.end <= file->size());

  wire::Router router;
  router.add({{"GET", "/a/{b}/{c}"}});
  router.add({{"POST", "/a"}});
  router.find(request);
}

}  // namespace

// The first byte sets the size of the pieces.
std::vector<std::string> seeds() {
  return {"\x7fGET /a/b%20/c?wait=1&x=%41 HTTP/1.1\r\nHost: h\r\nRange: bytes=2-5\r\n\r\n",
          "\x01POST /a HTTP/1.0\r\nAuthorization: Bearer t\r\nContent-Length: 3\r\n\r\nxyz",
          "\x07POST /a HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"
          "2;x=y\r\nxy\r\n0\r\nTrailer: z\r\n\r\n"};
}

bool run(std::string_view input) {
  const std::size_t piece = 1 + take_byte(input);
  try {
    const std::optional<HttpRequest> request = parse(input, piece);
    if (request) serve(*request);
    return request.has_value();
  } catch (const HttpError& error) {
    error_body(error.what());  // It quotes the input, which need not be UTF-8.
    return false;
  }
}

}  // namespace harrow::fuzz
