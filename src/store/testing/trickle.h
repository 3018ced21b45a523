// For tests: what a node with a slow disk looks like from outside. It passes bytes to and from a
// real node, without ever falling silent, but no faster than a given rate on each connection.
// It answers each hello itself, since the node would refuse one that names another address.
#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "base/checksum.h"
#include "base/error.h"
#include "wire/hello.h"
#include "wire/socket.h"

namespace harrow {

class Trickle {
 public:
  Trickle(Address node, Bytes per_second)
      : node_(std::move(node)), buffer_(per_second / kTurnsPerSecond) {}

  Address address() const { return {"127.0.0.1", port_.local_port()}; }
  // To the node, so far.
  Bytes bytes_passed() const { return passed_; }

 private:
  static constexpr int kTurnsPerSecond = 20;

  struct Link {
    Socket caller, node;
    std::string hello;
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
    if (!link.hello.ends_with("\r\n\r\n")) {
      greet(link);
      return true;
    }
    passed_ += pass(link.caller, link.node);
    pass(link.node, link.caller);
    return true;
  } catch (const Unavailable&) {
    return false;
  }

  void greet(Link& link) {
    link.hello.append(reinterpret_cast<const char*>(buffer_.data()), link.caller.read(buffer_));
    if (!link.hello.ends_with("\r\n\r\n")) return;
    const std::size_t header = link.hello.find(' ', link.hello.find(wire::kHelloHeader));
    const auto hello = wire::ClientHello::parse(link.hello.substr(header));
    link.caller.write(bytes_of(hello.value().answer("secret") + "\r\n"));
  }

  Bytes pass(Socket& from, Socket& to) {
    const std::size_t count = from.read(buffer_);
    auto bytes = std::span<const std::byte>(buffer_).first(count);
    while (!bytes.empty() && to.wait(Direction::kOut, Seconds{60})) {
      bytes = bytes.subspan(to.write(bytes));
    }
    return count;
  }

  const Address node_;
  std::vector<std::byte> buffer_;
  std::atomic<Bytes> passed_ = 0;
  Socket port_ = Socket::listen({"127.0.0.1", 0});
  std::jthread thread_{[this](std::stop_token stop) { run(stop); }};
};

}  // namespace harrow
