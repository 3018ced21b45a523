// Lets an Asio event loop wait for a Socket, without taking it over.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "wire/socket.h"

namespace harrow::wire {

// Must end, or be stopped, before its socket closes.
class Watcher {
 public:
  Watcher(boost::asio::io_context& loop, const Socket& socket)
      : descriptor_(loop, socket.descriptor()) {}
  ~Watcher() { stop(); }

  bool watching() const { return descriptor_.is_open(); }

  void stop() {
    if (watching()) descriptor_.release();
  }

  // Calls `handler` on the loop once the socket is ready or has failed, unless stopped before.
  template <typename Handler>
  void when_ready(Direction direction, Handler handler) {
    descriptor_.async_wait(
        direction == Direction::kIn ? descriptor_.wait_read : descriptor_.wait_write,
        [handler = std::move(handler)](boost::system::error_code error) {
          if (error != boost::asio::error::operation_aborted &&
              error != boost::asio::error::bad_descriptor) {
            handler();
          }
        });
  }

 private:
  boost::asio::posix::stream_descriptor descriptor_;
};

}  // namespace harrow::wire
