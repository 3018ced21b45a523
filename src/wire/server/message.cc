#include "wire/server/message.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/http/parser.hpp>
#include <charconv>

#include "wire/http_client.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;

// Beast's Body concept, for a body that is passed on and not kept.
struct SinkBody {
  using value_type = RequestParser::BodySink;

  struct reader {
    template <typename Head>
    reader(Head&, value_type& sink) : sink(sink) {}

    void init(const boost::optional<std::uint64_t>&, error_code& error) { error = {}; }
    void finish(error_code& error) { error = {}; }

    std::size_t put(boost::asio::const_buffer bytes, error_code& error) {
      error = {};
      sink({static_cast<const char*>(bytes.data()), bytes.size()});
      return bytes.size();
    }

    value_type& sink;
  };
};

template <typename Number>
std::optional<Number> parse_number(std::string_view text, int base) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

void parse_query(std::string query, HttpRequest& request) {
  std::ranges::replace(query, '+', ' ');
  for (std::string_view rest = query; !rest.empty();) {
    const std::string_view pair = rest.substr(0, rest.find('&'));
    rest.remove_prefix(std::min(pair.size() + 1, rest.size()));
    const std::size_t equals = pair.find('=');
    const std::string_view value = equals == pair.npos ? "" : pair.substr(equals + 1);
    request.parameters[percent_decode(pair.substr(0, equals))] = percent_decode(value);
    if (request.parameters.size() > kMaxHeaders) {
      throw HttpError(414, "the query has more than {} parameters", kMaxHeaders);
    }
  }
}

// Serves "bytes=FIRST-" and "bytes=FIRST-LAST". HTTP lets a server ignore the other forms.
void apply_range(std::string_view range, HttpResponse& response, OutgoingReply& reply) {
  constexpr std::string_view kUnit = "bytes=";
  const std::size_t dash = range.find('-');
  if (!range.starts_with(kUnit) || dash == range.npos || response.status != 200) return;
  const Bytes size = reply.end;
  const auto first = parse_number<Bytes>(range.substr(kUnit.size(), dash - kUnit.size()), 10);
  const auto last = range.ends_with('-') ? size : parse_number<Bytes>(range.substr(dash + 1), 10);
  if (!first || !last) return;
  if (*first >= size || *last < *first) {
    response = HttpResponse::error(416, fmt::format("the file has only {} bytes", size));
    reply = {};
    return;
  }
  reply.offset = *first;
  reply.end = std::min(*last, size - 1) + 1;
  response.status = 206;
  response.headers["content-range"] = fmt::format("bytes {}-{}/{}", *first, reply.end - 1, size);
}

}  // namespace

struct RequestParser::State {
  http::request_parser<SinkBody> parser;
};

RequestParser::RequestParser() : state_(std::make_unique<State>()) {
  state_->parser.header_limit(kHeadLimit);
  state_->parser.body_limit(std::numeric_limits<std::uint64_t>::max());  // The route decides.
}

RequestParser::~RequestParser() = default;

std::size_t RequestParser::feed(std::string_view bytes) {
  if (bytes.empty() || done()) return 0;
  error_code error;
  state_->parser.eager(has_head());
  const std::size_t used =
      state_->parser.put(boost::asio::const_buffer(bytes.data(), bytes.size()), error);
  if (error == http::error::header_limit) {
    throw HttpError(431, "the request's head is longer than {} bytes", kHeadLimit);
  }
  if (error && error != http::error::need_more) {
    throw HttpError(400, "the request is not valid HTTP: {}", error.message());
  }
  return used;
}

bool RequestParser::has_head() const {
  return state_->parser.is_header_done();
}

bool RequestParser::done() const {
  return state_->parser.is_done();
}

bool RequestParser::keep_alive() const {
  return state_->parser.keep_alive();
}

HttpRequest RequestParser::take_head() {
  auto& head = state_->parser.get();
  const std::string_view target = head.target();
  const std::size_t question = target.find('?');
  HttpRequest request{.method = head.method_string(),
                      .path = std::string(target.substr(0, question))};
  if (question != target.npos) parse_query(std::string(target.substr(question + 1)), request);
  for (const auto& field : head) {
    request.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
    request.spellings.emplace_back(field.name_string());
    if (request.headers.size() > kMaxHeaders) {
      throw HttpError(431, "the request has more than {} headers", kMaxHeaders);
    }
  }
  if (!state_->parser.chunked()) {
    request.content_length = state_->parser.content_length().value_or(0);
  }
  head.clear();
  return request;
}

void RequestParser::send_body_to(BodySink sink) {
  state_->parser.get().body() = std::move(sink);
}

std::string percent_decode(std::string_view text) {
  std::string decoded;
  for (std::size_t i = 0; i < text.size(); ++i) {
    const bool escape = text[i] == '%' && i + 2 < text.size();
    const auto code = escape ? parse_number<std::uint8_t>(text.substr(i + 1, 2), 16) : std::nullopt;
    decoded += code ? static_cast<char>(*code) : text[i];
    if (code) i += 2;
  }
  return decoded;
}

OutgoingReply format_reply(HttpResponse response, const ReplyTerms& terms) {
  OutgoingReply reply{.file = response.file, .source = response.source, .end = response.padding};
  HARROW_CHECK(!reply.source || response.file_digest);
  const bool is_bulky = reply.file || reply.source;
  if (is_bulky) {
    reply.end = reply.file ? reply.file->size() : reply.source->size;
    reply.expected = response.file_digest;
    if (reply.expected) reply.sent.emplace();
    if (!reply.expected) apply_range(terms.range, response, reply);
  }
  if (!terms.request_id.empty()) response.headers[kRequestIdHeader] = terms.request_id;
  const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
  const Bytes length = reply.end - reply.offset + (is_bulky ? 0 : response.body.size());
  reply.text = fmt::format("HTTP/1.1 {} {}\r\ncontent-type: {}\r\ncontent-length: {}\r\n",
                           response.status, reason, response.content_type, length);
  for (const auto& [name, value] : response.headers) {
    reply.text += fmt::format("{}: {}\r\n", name, value.substr(0, value.find_first_of("\r\n")));
  }
  reply.text += terms.keep_alive ? "\r\n" : "connection: close\r\n\r\n";
  if (terms.head_only) return {.text = std::move(reply.text)};
  if (!is_bulky) reply.text += response.body;
  return reply;
}

}  // namespace harrow::wire
