#include "wire/server/connection.h"

#include <array>
#include <thread>

#include "base/checksum.h"
#include "base/deadline.h"
#include "wire/hello.h"
#include "wire/server/greeting.h"
#include "wire/server/sending.h"

namespace harrow::wire {
namespace {

// What a parser allocates for each byte of a head made of the shortest possible headers.
constexpr Bytes kParserBlowUp = 16;
// Of a header that is kept for the reply, which no budget counts. An honest one is shorter.
constexpr std::size_t kLongestKeptHeader = 64;

template <std::size_t Size>
std::string_view read_into(std::array<char, Size>& buffer, Stream& stream) {
  return {buffer.data(), stream.read(std::as_writable_bytes(std::span(buffer)))};
}

std::string ip_of(const Socket& socket) try {
  return socket.remote_ip();
} catch (const Unavailable&) {
  return "";  // It has been reset already, as its first read will show.
}

}  // namespace

Connection::Connection(ServerCore& core, Socket socket)
    : core_(core),
      stream_(std::move(socket)),
      watcher_(core.loop, stream_.socket()),
      timer_(core.loop),
      ip_(ip_of(stream_.socket())) {}

void Connection::start() {
  become_expendable(kSilenceLimit);
  run(&Connection::detect_protocol);
}

void Connection::close() {
  if (!watcher_.watching()) return;
  const auto self = shared_from_this();
  stop_being_expendable();
  timer_.cancel();
  watcher_.stop();
  stream_.close();
  core_.connections.erase(this);
}

void Connection::detect_protocol() {
  std::byte first{};
  if (stream_.socket().peek({&first, 1}) == 0) {
    return wait(Direction::kIn, nullptr, &Connection::detect_protocol);
  }
  const auto diversion = core_.diversions.find(first);
  if (diversion != core_.diversions.end()) {
    Socket socket = std::move(stream_.socket());
    close();
    return diversion->second(std::move(socket));
  }
  if (!core_.tls) return read_head();
  if (first != kTlsFirstByte) {
    if (!core_.speaks_only_tls()) return read_head();
    return refuse(HttpResponse::error(400, "this node speaks only TLS; use https, with ca.pem"));
  }
  in_handshake_ = true;
  core_.handshakes.arrive(*this, ip_);
  core_.admit_handshakes();
}

void Connection::on_admitted() {
  run_on_loop(&Connection::begin_tls);
}

void Connection::begin_tls() {
  stream_.begin_tls(*core_.tls);
  read_head();
}

void Connection::await_head() {
  become_expendable(kSilenceLimit);
  if (unparsed_.empty()) return wait(Direction::kIn, nullptr, &Connection::read_head);
  run_on_loop(&Connection::read_head);  // Pipelined; let other connections go first.
}

void Connection::read_head() {
  if (!parser_) {
    parser_.emplace();
    terms_ = {};
    head_size_ = unparsed_.size();
    parse({});
  }
  while (!parser_->has_head()) {
    std::array<char, 2 * KiB> buffer;
    const std::string_view bytes = read_into(buffer, stream_);
    if (bytes.empty()) {
      wait(Direction::kIn, nullptr, &Connection::read_head);
      return charge_as_expendable(head_size_ * kParserBlowUp);
    }
    in_request_ = true;
    head_size_ += bytes.size();
    if (head_size_ > 2 * kHeadLimit) throw HttpError(431, "the request's head is too long");
    parse(bytes);
  }
  route_head();
}

void Connection::route_head() {
  in_request_ = true;
  stop_being_expendable();
  HttpRequest head = parser_->take_head();
  const auto header = [&](const char* name) {
    return head.headers.contains(name) ? head.headers[name] : "";
  };
  terms_ = {header("range").substr(0, kLongestKeptHeader), parser_->keep_alive(),
            head.method == "HEAD", header(kRequestIdHeader).substr(0, kLongestKeptHeader)};
  if (head.method == "CONNECT") return greet(head);
  if (core_.tls && !stream_.is_secure() && !greeted_) {
    throw HttpError(
        400,
        "use https, with the ca.pem in the cluster's folder: plain HTTP would give your "
        "token to whoever listens at this address");
  }
  expects_continue_ = header("expect") == "100-continue";
  intake_ = std::make_shared<Intake>(core_, std::move(head), stream_);
  serves_peer_ = intake_->route().access == Access::kCluster;
  party_ = intake_->party();
  if (!party_) terms_.keep_alive = false;  // Sessions are kept only for those who have a token.
  heed_recall(intake_->recalled());
  intake_->hold_unparsed(unparsed_.size());
  if (intake_->authenticated()) return admit();
  run_in(&core_.slow, &Connection::authenticate);
}

// A server that may not know all tokens learns of them by authenticating one that it lacks. The
// name is given a dot, so that it can be no token itself.
void Connection::greet(const HttpRequest& hello) {
  const HttpServerOptions& options = core_.options;
  const std::optional<std::string> name = unknown_token_name(hello, options);
  const auto claimant = name && options.recognise ? options.recognise(*name + '.') : std::nullopt;
  if (!claimant) return answer_greeting(hello);

  const Party party{Party::kUser, claimant->owner};
  const auto share = std::make_shared<BudgetShare>(core_.budget, party);
  if (!share->try_add(std::max(2 * kHeadLimit + unparsed_.size(), core_.least_charge(party)))) {
    throw Unavailable("this node is looking up many unknown tokens; try again");
  }
  parser_.reset();
  HttpRequest kept;
  kept.headers[kHelloHeader] = hello.headers.at(kHelloHeader);
  core_.slow.post(party, [self = shared_from_this(), token = *name + '.', kept, share] {
    std::exception_ptr failure;
    try {
      self->core_.options.authenticate(token, Route());
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
    self->core_.mailbox->post([self, kept, share, failure] {
      if (!self->watcher_.watching()) return;
      try {
        if (failure) std::rethrow_exception(failure);
        self->answer_greeting(kept);
      } catch (const std::exception& error) {
        self->in_request_ ? self->refuse(HttpResponse::error(error)) : self->close();
      }
    });
  });
}

void Connection::answer_greeting(const HttpRequest& hello) {
  reply_ = {.text = answer_hello(hello, stream_.socket(), core_.options)};
  greeted_ = true;
  parser_.reset();
  in_request_ = false;
  write_reply();
}

void Connection::authenticate() {
  intake_->authenticate();
  run_on_loop(&Connection::admit);
}

void Connection::admit() {
  // A body in memory holds part of the budget, so it may not trickle in for ever.
  if (!body_lane()) fixed_deadline_ = deadline_after(kSilenceLimit);
  run_in(body_lane(), &Connection::open_body);
}

void Connection::open_body() {
  intake_->open_body();
  parser_->send_body_to([this](std::string_view bytes) { intake_->add_body(bytes); });
  if (expects_continue_) stream_.write(bytes_of("HTTP/1.1 100 Continue\r\n\r\n"));
  parse({});
  read_body();
}

void Connection::read_body() {
  std::array<char, kTransferBuffer> buffer;
  for (Bytes turn = 0; !parser_->done();) {
    const std::string_view bytes = turn < kTransferTurn ? read_into(buffer, stream_) : "";
    if (bytes.empty() && (turn >= kTransferTurn || !linger(Direction::kIn, body_lane()))) {
      return run_when_ready(Direction::kIn, body_lane(), &Connection::read_body);
    }
    turn += bytes.size();
    parse(bytes);
  }
  dispatch();
}

void Connection::dispatch() {
  parser_.reset();
  if (intake_->route().watches_client) {
    // It may have waited in the socket while this node was paused, and long been served elsewhere.
    if (stream_.socket().peer_has_closed()) throw Unavailable("the client has hung up");
    const std::stop_source abandoned;
    core_.mailbox->post(
        [self = shared_from_this(), abandoned, check_token = intake_->watch_token(abandoned)] {
          self->watch_client(abandoned, check_token);
        });
  }
  // A stranger's reply is not queued for the loop, where nothing would count it.
  const std::thread::id at_once_on = party_ ? std::thread::id() : std::this_thread::get_id();
  Intake::dispatch(std::move(intake_), [at_once_on, mailbox = core_.mailbox,
                                        weak = weak_from_this()](HttpResponse response) {
    auto begin = [weak, response = std::move(response)]() mutable {
      if (const auto self = weak.lock()) self->begin_reply(std::move(response));
    };
    std::this_thread::get_id() == at_once_on ? begin() : mailbox->post(std::move(begin));
  });
}

void Connection::write_reply() {
  ThreadLane* const lane = lane_for(reply_);
  const Bytes turn_end = reply_.offset + kTransferTurn;
  while (!is_sent(reply_, stream_)) {
    const bool has_turn = reply_.offset < turn_end;
    if (has_turn && (send_some(reply_, stream_) || linger(Direction::kOut, lane))) continue;
    hold_reply();
    return run_when_ready(Direction::kOut, lane, &Connection::write_reply);
  }
  reply_.file.reset();  // Closing an unlinked file is slow, so not on the loop.
  reply_.source.reset();
  lane ? run_on_loop(&Connection::finish_reply) : finish_reply();
}

void Connection::finish_reply() {
  std::string().swap(reply_.text);
  reply_share_.reset();
  heed_recall({});
  party_.reset();
  if (expendable_entry_) stop_being_expendable();
  if (terms_.keep_alive && (!stream_.is_secure() || keep_session())) return await_head();
  std::string().swap(unparsed_);
  stream_.finish_writing();
  become_expendable(kDrainTime);
  drain();
}

void Connection::drain() {
  std::array<char, kTransferBuffer> buffer;
  read_into(buffer, stream_);
  wait(Direction::kIn, nullptr, &Connection::drain);
}

void Connection::run(Step step) {
  try {
    (this->*step)();
  } catch (const std::exception& error) {
    drop_files();
    core_.mailbox->post([self = shared_from_this(), response = HttpResponse::error(error)] {
      self->in_request_ ? self->refuse(response) : self->close();
    });
  }
}

void Connection::run_on_loop(Step step) {
  core_.mailbox->post([self = shared_from_this(), step] {
    if (self->watcher_.watching()) self->run(step);
  });
}

void Connection::run_in(ThreadLane* lane, Step step) {
  if (!lane) return run(step);
  lane->post(party_.value_or(Party{}), [self = shared_from_this(), step] { self->run(step); });
}

void Connection::run_when_ready(Direction direction, ThreadLane* lane, Step step) {
  core_.mailbox->post([=, self = shared_from_this()] { self->wait(direction, lane, step); });
}

void Connection::wait(Direction direction, ThreadLane* lane, Step step) {
  if (!watcher_.watching()) return;
  if (direction == Direction::kIn && stream_.has_unread()) {
    return lane ? run_in(lane, step) : run_on_loop(step);
  }
  waiting_ = true;
  watch_deadline();
  watcher_.when_ready(direction, [=, self = shared_from_this()] {
    self->waiting_ = false;
    if (self->watcher_.watching()) self->run_in(lane, step);
  });
}

void Connection::watch_deadline() {
  timer_.expires_at(recalled_.stop_requested()
                        ? Clock::now()
                        : fixed_deadline_.value_or(deadline_after(kSilenceLimit)));
  timer_.async_wait([weak = weak_from_this()](boost::system::error_code error) {
    const auto self = weak.lock();
    if (error || !self || !self->waiting_ || self->timer_.expiry() > Clock::now()) return;
    self->waiting_ = false;  // Or a recall would drop its files a second time, on another thread.
    self->close();
    if (self->intake_ || self->reply_.file) {
      self->run_in(&self->core_.transfer, &Connection::drop_files);
    }
  });
}

void Connection::heed_recall(std::stop_token recalled) {
  recalled_ = std::move(recalled);
  on_recall_.emplace(recalled_, [mailbox = core_.mailbox, weak = weak_from_this()] {
    mailbox->post([weak] {
      const auto self = weak.lock();
      if (self && self->waiting_ && self->recalled_.stop_requested()) self->watch_deadline();
    });
  });
}

void Connection::watch_client(std::stop_source abandoned, std::function<void()> check_token) {
  timer_.expires_at(deadline_after(kClientCheckPeriod));
  timer_.async_wait([=, weak = weak_from_this()](boost::system::error_code error) mutable {
    const auto self = weak.lock();
    if (error || !self || !self->watcher_.watching() || self->timer_.expiry() > Clock::now())
      return;
    if (self->stream_.socket().peer_has_closed()) return void(abandoned.request_stop());
    if (!self->core_.slow.has_backlog())
      self->core_.slow.post(self->party_.value_or(Party{}), check_token);
    self->watch_client(abandoned, check_token);
  });
}

// This may wait for the disk.
void Connection::drop_files() {
  intake_.reset();
  reply_.file.reset();
  reply_.source.reset();
}

void Connection::parse(std::string_view bytes) {
  if (!unparsed_.empty()) bytes = unparsed_.append(bytes);
  bytes.remove_prefix(parser_->feed(bytes));
  if (bytes.size() > 2 * kHeadLimit) throw HttpError(400, "too much was sent ahead");
  if (intake_) intake_->hold_unparsed(bytes.size());
  std::string(bytes).swap(unparsed_);
}

// A slow reader may keep its reply in memory only at its own expense.
void Connection::hold_reply() {
  const Bytes size =
      reply_.text.size() + unparsed_.size() + (stream_.is_secure() ? kTlsSession + kTlsRecord : 0);
  if (!party_) {
    HARROW_CHECK(!lane_for(reply_));  // So this is the loop's thread.
    if (!expendable_entry_) become_expendable(kSilenceLimit);
    return charge_as_expendable(size);
  }
  if (reply_share_) return;
  reply_share_ = std::make_unique<BudgetShare>(core_.budget, *party_);
  if (!reply_share_->try_add_reply(std::max(size, core_.least_charge(*party_)))) {
    throw Unavailable("no room to hold a reply");
  }
  heed_recall(reply_share_->allow_recall());
}

void Connection::begin_reply(HttpResponse response) {
  if (!watcher_.watching()) return;
  in_request_ = false;
  timer_.expires_at(Clock::time_point::max());  // Ends watch_client(), even if it is due.
  fixed_deadline_.reset();
  heed_recall({});
  response_ = std::move(response);
  // Even asking a file's size can wait for the disk, which the loop must never do.
  run_in(lane_for(response_), &Connection::format_response);
}

void Connection::format_response() {
  const bool left_loop = lane_for(response_) != nullptr;
  reply_ = format_reply(std::exchange(response_, {}), terms_);
  left_loop && !lane_for(reply_) ? run_on_loop(&Connection::write_reply) : write_reply();
}

// The rest of the request is unread, so the connection cannot serve another.
void Connection::refuse(HttpResponse response) {
  stop_being_expendable();
  parser_.reset();
  std::string().swap(unparsed_);
  terms_.keep_alive = false;
  party_.reset();
  begin_reply(std::move(response));
}

bool Connection::linger(Direction direction, ThreadLane* lane) {
  return lane && !lane->has_backlog() && stream_.socket().wait(direction, kTransferLinger);
}

ThreadLane* Connection::body_lane() const {
  return intake_->route().open_upload ? &core_.transfer : nullptr;
}

void Connection::become_expendable(Seconds time_allowed) {
  fixed_deadline_ = deadline_after(time_allowed);
  expendable_entry_ = core_.expendable.add(this, ip_);
}

void Connection::stop_being_expendable() {
  if (expendable_entry_) core_.expendable.remove(*expendable_entry_);
  expendable_entry_.reset();
  fixed_deadline_.reset();
  (serves_peer_ ? core_.resting_peers : core_.resting_users).remove(this);
  if (!std::exchange(in_handshake_, false)) return;
  core_.handshakes.leave(*this, ip_);
  core_.admit_handshakes();
}

void Connection::charge_as_expendable(Bytes amount) {
  if (!expendable_entry_) return;  // It has been closed.
  core_.expendable.set_bytes(*expendable_entry_, amount);
  while (core_.expendable.bytes() > kStrangersBudget) {
    core_.expendable.first_to_give_up_memory()->close();
  }
}

bool Connection::keep_session() {
  auto& resting = serves_peer_ ? core_.resting_peers : core_.resting_users;
  resting_since_ = Clock::now();
  if (resting.size() >= (serves_peer_ ? core_.options.peer_sessions : kUsersSessions)) {
    if (resting.empty() || resting_since_ - resting.front()->resting_since_ < kSessionTenure)
      return false;
    resting.front()->close();
  }
  resting.push_back(this);
  return true;
}

}  // namespace harrow::wire
