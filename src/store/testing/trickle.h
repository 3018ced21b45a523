// For tests: what a node with a slow disk looks like from outside. It passes bytes to and from a
// real node, without ever falling silent, but no faster than a given rate on each connection.
#pragma once

#include <list>
#include <thread>

#include "base/error.h"
#include "wire/socket.h"

namespace harrow {

class Trickle {
 public:
  Trickle(Address node, Bytes per_second)
      : node_(std::move(node)), buffer_(per_second / kTurnsPerSecond) {}

  Address address() const { return {"127.0.0.1", port_.local_port()}; }

 private:
  static constexpr int kTurnsPerSecond = 20;

  struct Link {
    Socket caller, node;
  };

  void run(std::stop_token stop) {
    std::list<Link> links;
    while (!stop.stop_requested()) {
      while (auto caller = port_.accept()) {
        links.push_back({std::move(*caller), Socket::connect("127.0.0.1", node_)});
      }
      links.remove_if([&](Link& link) { return !take_turn(link); });
      std::this_thread::sleep_for(Seconds(1.0 / kTurnsPerSecond));
    }
  }

  // False once either end has closed.
  bool take_turn(Link& link) try {
    pass(link.caller, link.node);
    pass(link.node, link.caller);
    return true;
  } catch (const Unavailable&) {
    return false;
  }

  void pass(Socket& from, Socket& to) {
    auto bytes = std::span<const std::byte>(buffer_).first(from.read(buffer_));
    while (!bytes.empty() && to.wait(Direction::kOut, Seconds{60})) {
      bytes = bytes.subspan(to.write(bytes));
    }
  }

  const Address node_;
  std::vector<std::byte> buffer_;
  Socket port_ = Socket::listen({"127.0.0.1", 0});
  std::jthread thread_{[this](std::stop_token stop) { run(stop); }};
};

}  // namespace harrow
