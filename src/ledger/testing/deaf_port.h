// Takes connections and never answers, as seen from outside a port behind a firewall does.
#pragma once

#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/error.h"
#include "wire/address.h"

namespace harrow {

class DeafPort {
 public:
  explicit DeafPort(const Address& address) {
    sockaddr_in where{.sin_family = AF_INET, .sin_port = htons(address.port)};
    inet_pton(AF_INET, address.ip.c_str(), &where.sin_addr);
    HARROW_CHECK(bind(socket_, reinterpret_cast<sockaddr*>(&where), sizeof where) == 0);
    HARROW_CHECK(listen(socket_, SOMAXCONN) == 0);
  }
  DeafPort(const DeafPort&) = delete;
  ~DeafPort() {
    close(socket_);
    close(caller_);
  }

  // Whether the latest caller has yet to give up.
  bool is_waited_for() {
    for (int next; (next = accept4(socket_, nullptr, nullptr, SOCK_CLOEXEC)) >= 0; caller_ = next) {
      close(caller_);
    }
    pollfd hung_up{.fd = caller_, .events = POLLRDHUP};
    return caller_ >= 0 && poll(&hung_up, 1, 0) == 0;
  }

 private:
  const int socket_ = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  int caller_ = -1;
};

}  // namespace harrow
