// Any bytes, through the request parser, the router and the handling of ranges. After a build:
//
//   clang++ -std=c++20 -O1 -fsanitize=fuzzer,address,undefined -Isrc -o build/http_fuzz
//     src/wire/server/{message.fuzz,message,router}.cc build/src/wire/libharrow_wire.a
//     build/src/base/libharrow_base.a -lfmt -lxxhash -lcrypto -lcurl -lspdlog
#include "wire/server/message.h"
#include "wire/server/router.h"

namespace harrow::wire {
namespace {

void serve(std::string_view bytes) {
  static const auto file = std::make_shared<File>(File::open("/proc/self/exe"));
  Router router;
  router.add({{"GET", "/a/{b}/{c}"}});

  RequestParser parser;
  bytes.remove_prefix(parser.feed(bytes));
  if (!parser.has_head()) return;
  HttpRequest request = parser.take_head();
  parser.send_body_to([&](std::string_view part) { request.body += part; });
  parser.feed(bytes);

  const OutgoingReply reply = format_reply({.file = file}, {request.headers["range"]});
  HARROW_CHECK(reply.offset <= reply.end && reply.end <= file->size());
  router.find(request);
}

}  // namespace
}  // namespace harrow::wire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    harrow::wire::serve({reinterpret_cast<const char*>(data), size});
  } catch (const harrow::HttpError& error) {
    harrow::error_body(error.what());
  }
  return 0;
}
