// One client's connection, as a chain of steps: read a head, admit it, read the body, wait for the
// handler, write the reply, and again.
//
// Exactly one step is pending or running at a time, so the state needs no lock. Steps run on the
// event loop, except those that touch a file or the ledger, which are sent to a lane.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "wire/server/intake.h"
#include "wire/server/message.h"
#include "wire/server/stream.h"
#include "wire/watcher.h"

namespace harrow::wire {

// Its public functions are for the loop's thread.
class Connection final : public std::enable_shared_from_this<Connection>, HandshakeLimiter::Client {
 public:
  Connection(ServerCore& core, Socket socket);

  void start();
  void close();

 private:
  using Step = void (Connection::*)();

  void on_admitted() override;
  void on_evicted() override { close(); }

  // The steps, in order.
  void detect_protocol();
  void begin_tls();
  void await_head();
  void read_head();
  void route_head();
  void greet(const HttpRequest& hello);
  void answer_greeting(const HttpRequest& hello);
  void authenticate();
  void admit();
  void open_body();
  void read_body();
  void dispatch();
  void format_response();
  void write_reply();
  void finish_reply();
  void drain();

  // How one step leads to the next.
  void run(Step step);
  void run_on_loop(Step step);
  void run_in(ThreadLane* lane, Step step);  // Null means the loop.
  void run_when_ready(Direction direction, ThreadLane* lane, Step step);
  void wait(Direction direction, ThreadLane* lane, Step step);
  void watch_deadline();
  // From now on, any wait for the client ends the connection once `recalled` has stopped.
  void heed_recall(std::stop_token recalled);
  void drop_files();
  // Runs beside the handler, until the reply begins.
  void watch_client(std::stop_source abandoned, std::function<void()> check_token);

  void parse(std::string_view bytes);
  void hold_reply();
  void begin_reply(HttpResponse response);
  void refuse(HttpResponse response);
  // Whether the socket became ready while a lane with nothing else to do waited a moment for it.
  bool linger(Direction direction, ThreadLane* lane);
  ThreadLane* body_lane() const;
  // A source waits for other nodes' transfer lanes, so it must not occupy this node's.
  ThreadLane* lane_for(const auto& reply) const {
    return reply.source ? &core_.slow : reply.file ? &core_.transfer : nullptr;
  }
  // See Expendables.
  void become_expendable(Seconds time_allowed);
  void stop_being_expendable();
  void charge_as_expendable(Bytes amount);  // This may close it.
  // Keeps the TLS session for another request. False if there is no room for it.
  bool keep_session();

  ServerCore& core_;
  Stream stream_;
  Watcher watcher_;
  boost::asio::steady_timer timer_;
  std::optional<Clock::time_point> fixed_deadline_;  // Traffic does not put this one off.
  std::optional<Expendables::Place> expendable_entry_;
  const std::string ip_;
  bool in_handshake_ = false;
  std::optional<Party> party_;  // Whom it is serving, unless that is a stranger.
  bool serves_peer_ = false;
  Clock::time_point resting_since_;
  bool waiting_ = false;
  std::stop_token recalled_;
  std::optional<std::stop_callback<std::function<void()>>> on_recall_;

  std::string unparsed_;
  std::size_t head_size_ = 0;
  std::optional<RequestParser> parser_;
  std::shared_ptr<Intake> intake_;
  bool expects_continue_ = false;
  bool greeted_ = false;     // Its client has verified this server without TLS.
  bool in_request_ = false;  // A failure can still be answered.

  ReplyTerms terms_;
  HttpResponse response_;  // Until it is formatted.
  OutgoingReply reply_;
  std::unique_ptr<BudgetShare> reply_share_;  // Once the reply has had to wait for its reader.
};

}  // namespace harrow::wire
