// The bytes of HTTP: requests in, by Beast's parser, and the heads of replies out. No I/O.
#pragma once

#include <functional>
#include <memory>

#include "wire/http_server.h"

namespace harrow::wire {

// Parses one request. Malformed input throws HttpError.
class RequestParser {
 public:
  using BodySink = std::function<void(std::string_view)>;

  RequestParser();
  ~RequestParser();

  // Returns how many bytes it used. Stops at the head's end, and then at the request's.
  std::size_t feed(std::string_view bytes);

  bool has_head() const;
  bool done() const;

  // Once there is a head.
  bool keep_alive() const;
  HttpRequest take_head();
  void send_body_to(BodySink sink);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

std::string percent_decode(std::string_view text);

// A reply, ready to send: `text`, then the part [offset, end) of `file`.
struct OutgoingReply {
  std::string text;
  std::size_t text_sent = 0;
  std::shared_ptr<File> file;
  std::shared_ptr<BodySource> source;  // Instead of a file.
  Bytes offset = 0;  // It advances as either is sent, or without them the padding.
  Bytes end = 0;
  std::optional<Digest> expected;    // Of the file, if it is checked on its way,
  std::optional<DigestStream> sent;  // and of as much as has gone.
};

inline constexpr char kRequestIdHeader[] = "harrow-request-id";

// What a reply's form depends on, kept after the request has gone to its handler.
struct ReplyTerms {
  std::string range;  // The Range header, if any.
  bool keep_alive = false;
  bool head_only = false;
  std::string request_id;  // Given back, so that a client can tell that the reply is its own.
};

OutgoingReply format_reply(HttpResponse response, const ReplyTerms& terms);

}  // namespace harrow::wire
