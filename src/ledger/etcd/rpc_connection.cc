#include "ledger/etcd/rpc_connection.h"

#include <nghttp2/nghttp2.h>
#include <sys/socket.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <charconv>

#include "base/checksum.h"
#include "base/deadline.h"
#include "wire/http_client.h"
#include "wire/tunables.h"

namespace harrow {
namespace {

// A message follows a byte that says "not compressed", and its length.
constexpr std::size_t kPrefixBytes = 5;

std::string framed(std::string_view message) {
  std::array<unsigned char, kPrefixBytes> prefix{};
  boost::endian::store_big_u32(&prefix[1], message.size());
  return std::string(prefix.begin(), prefix.end()).append(message);
}

std::string_view text_of(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

template <typename Result>
Result checked(Result result) {
  if (result < 0) throw RpcConnection::Broken("HTTP/2 failed: {}", nghttp2_strerror(result));
  return result;
}

}  // namespace

// No exception may pass through nghttp2.
struct RpcConnection::Callbacks {
  template <typename Action>
  static int on_stream(void* self, std::int32_t id, Action action) try {
    Stream& stream = static_cast<RpcConnection*>(self)->stream_;
    if (stream.id == id) action(stream);
    return 0;
  } catch (...) {
    return NGHTTP2_ERR_CALLBACK_FAILURE;
  }

  static int on_header(nghttp2_session*, const nghttp2_frame* frame, const std::uint8_t* name,
                       std::size_t name_size, const std::uint8_t* value, std::size_t value_size,
                       std::uint8_t, void* self) {
    return on_stream(self, frame->hd.stream_id, [&](Stream& stream) {
      const std::string_view field = text_of(name, name_size), text = text_of(value, value_size);
      if (field == "grpc-status") std::from_chars(text.begin(), text.end(), stream.code);
      if (field == "grpc-message" && !text.empty()) stream.complaint = text;
    });
  }

  static int on_data(nghttp2_session*, std::uint8_t, std::int32_t id, const std::uint8_t* data,
                     std::size_t size, void* self) {
    return on_stream(self, id, [&](Stream& stream) { stream.incoming += text_of(data, size); });
  }

  static int on_close(nghttp2_session*, std::int32_t id, std::uint32_t, void* self) {
    return on_stream(self, id, [](Stream& stream) { stream.id = 0; });
  }

  static ssize_t give_data(nghttp2_session*, std::int32_t, std::uint8_t* into, std::size_t room,
                           std::uint32_t* flags, nghttp2_data_source*, void* self) {
    Stream& stream = static_cast<RpcConnection*>(self)->stream_;
    const auto count = stream.outgoing.copy(reinterpret_cast<char*>(into), room, stream.taken);
    if (count == 0) return NGHTTP2_ERR_DEFERRED;
    stream.taken += count;
    if (stream.taken == stream.outgoing.size() && !stream.lasts) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(count);
  }

  static nghttp2_session* new_session(RpcConnection* self) {
    static nghttp2_session_callbacks* const kAll = [] {
      nghttp2_session_callbacks* all = nullptr;
      checked(nghttp2_session_callbacks_new(&all));
      nghttp2_session_callbacks_set_on_header_callback(all, on_header);
      nghttp2_session_callbacks_set_on_data_chunk_recv_callback(all, on_data);
      nghttp2_session_callbacks_set_on_stream_close_callback(all, on_close);
      return all;
    }();
    nghttp2_session* session = nullptr;
    checked(nghttp2_session_client_new(&session, kAll, self));
    return session;
  }
};

RpcConnection::RpcConnection(const wire::TlsContext& tls, const std::string& own_ip,
                             const Address& to) try
    : authority_(to.text()),
      socket_(Socket::connect(own_ip, to)),
      tls_(tls, socket_, to.ip),
      session_(Callbacks::new_session(this), nghttp2_session_del) {
  // With one call at a time, TCP's own window is all the flow control that it needs.
  const nghttp2_settings_entry wide{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, NGHTTP2_MAX_WINDOW_SIZE};
  checked(nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, &wide, 1));
  checked(nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0,
                                                NGHTTP2_MAX_WINDOW_SIZE));
} catch (const Unavailable& error) {
  throw Broken("{}", error.what());
}

bool RpcConnection::is_hopeless() const {
  return busy_since_ && Clock::now() - *busy_since_ >= kLongestUnheard;
}

bool RpcConnection::await_vacancy(Clock::time_point deadline) {
  if (busy_since_) deadline = std::min(deadline, deadline_after(kLongestUnheard, *busy_since_));
  while (!connected_) {
    connected_ = socket_.wait(Direction::kOut, deadline - Clock::now());
    if (!connected_ && Clock::now() >= deadline) return false;
    if (connected_ && socket_.was_refused()) throw ConnectionRefused("nothing listens there");
  }
  const auto has_caught_up = [&] { return tls_.is_established() && (is_vacant() || has_reply()); };
  if (!run_until(deadline, has_caught_up)) return false;
  if (!nghttp2_session_check_request_allowed(session_.get()) || socket_.peer_has_closed()) {
    throw Broken("the member has closed the connection");
  }
  stream_.incoming.clear();
  busy_since_.reset();
  return true;
}

void RpcConnection::say(const RpcRequest& request) {
  HARROW_CHECK(is_vacant());
  busy_since_ = Clock::now();
  using enum RpcRequest::Kind;
  stream_ = {.id = stream_.id,
             .lasts = request.kind == kRenewal || request.kind == kWatch,
             .outgoing = framed(request.message)};
  if (stream_.id != 0) {
    nghttp2_session_resume_data(session_.get(), stream_.id);
    return;
  }
  const std::array headers{header(":method", "POST"),
                           header(":scheme", "https"),
                           header(":path", request.method),
                           header(":authority", authority_),
                           header("content-type", "application/grpc"),
                           header("te", "trailers"),
                           header("hasleader", request.needs == Needs::kLeader ? "true" : "false")};
  const nghttp2_data_provider data{.read_callback = Callbacks::give_data};
  stream_.id = checked(nghttp2_submit_request(session_.get(), nullptr, headers.data(),
                                              headers.size(), &data, nullptr));
}

std::optional<RpcReply> RpcConnection::hear(Clock::time_point deadline) {
  if (!has_reply() && !run_until(deadline, [&] { return has_reply(); })) return std::nullopt;
  busy_since_.reset();
  std::string().swap(stream_.outgoing);
  stream_.taken = 0;
  const std::optional<std::size_t> size = whole_message();
  if (!size || (!stream_.lasts && stream_.code != RpcReply::kOk)) {
    const int code = stream_.code == RpcReply::kOk ? int{RpcReply::kUnknown} : stream_.code;
    return RpcReply{Fate::kAnswered, code, stream_.complaint};
  }
  std::string message = stream_.incoming.substr(kPrefixBytes + *size);
  message.swap(stream_.incoming);
  message.erase(0, kPrefixBytes).resize(*size);
  return RpcReply{Fate::kAnswered, RpcReply::kOk, std::move(message)};
}

// Its size, if all of the first one has come.
std::optional<std::size_t> RpcConnection::whole_message() const {
  const std::string& bytes = stream_.incoming;
  if (bytes.size() < kPrefixBytes) return std::nullopt;
  const std::size_t size =
      boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&bytes[1]));
  return bytes.size() - kPrefixBytes >= size ? std::optional(size) : std::nullopt;
}

void RpcConnection::cut() {
  ::shutdown(socket_.descriptor(), SHUT_RDWR);
}

// It reads before any look at the clock: the reply may have come in time to a thread that was kept
// from the processor.
bool RpcConnection::run_until(Clock::time_point deadline,
                              const std::function<bool()>& is_done) try {
  for (bool is_readable = !tls_.is_established();;) {
    if (is_readable) receive();
    send();
    const bool done = is_done();
    if (done && is_readable) return true;
    const Seconds left = done ? Seconds{} : deadline - Clock::now();
    is_readable = socket_.wait(tls_.has_unsent() ? Direction::kOut : Direction::kIn, left);
    if (!is_readable && left <= Seconds{}) return done;
  }
} catch (const Unavailable& error) {
  throw Broken("{}", error.what());
}

void RpcConnection::receive() {
  std::array<std::uint8_t, 4 * KiB> bytes;
  for (std::size_t count = bytes.size(); count == bytes.size();) {
    count = tls_.read(std::as_writable_bytes(std::span(bytes)));
    checked(nghttp2_session_mem_recv(session_.get(), bytes.data(), count));
  }
}

// A request's frames go in one record, so that the member wakes once.
void RpcConnection::send() {
  if (tls_.has_unsent()) tls_.send_some();
  while (tls_.is_established() && !tls_.has_unsent()) {
    while (frames_.size() < wire::kTlsRecord) {
      const std::uint8_t* bytes = nullptr;
      const std::size_t count = checked(nghttp2_session_mem_send(session_.get(), &bytes));
      if (count == 0) break;
      frames_ += text_of(bytes, count);
    }
    if (frames_.empty()) return frames_.shrink_to_fit();
    frames_.erase(0, tls_.write(bytes_of(frames_)));
  }
}

}  // namespace harrow
