// For tests: several nodes' gang ports in one process, joined by real sockets.
#pragma once

#include <deque>
#include <future>

#include "wire/gang.h"

namespace harrow {

class LocalGang {
 public:
  static constexpr char kSecret[] = "a secret for tests";

  // The nodes are dealt to `hosts` in turn. Without any, all links are TCP.
  explicit LocalGang(Rank size, const std::optional<Credentials>& credentials = {},
                     const std::vector<std::string>& hosts = {}) {
    for (Rank rank = 0; rank < size; ++rank) {
      const LinkPolicy policy{.host = hosts.empty() ? "" : hosts[rank % hosts.size()]};
      addresses_.push_back(nodes_.emplace_back(credentials, policy).address());
    }
  }

  GangSpec spec(Rank rank, Epoch epoch) const {
    return {JobId{"job"}, epoch, rank, addresses_, 0, threads_};
  }
  // What the members of later gangs say that they compute with.
  void set_threads(unsigned threads) { threads_ = threads; }
  GangPort& port(Rank rank) { return nodes_[rank].port; }
  void kill(Rank rank) { nodes_[rank].server.stop(); }

  // A new gang of all the nodes, by rank.
  std::vector<std::unique_ptr<Transport>> form() {
    ++epoch_.value;
    std::vector<std::future<std::unique_ptr<Transport>>> forming;
    for (Rank rank = 0; rank < nodes_.size(); ++rank) {
      forming.push_back(std::async(std::launch::async, [this, rank] {
        return port(rank).form(spec(rank, epoch_), Seconds(60));
      }));
    }
    std::vector<std::unique_ptr<Transport>> members;
    for (auto& member : forming) members.push_back(member.get());
    return members;
  }

 private:
  struct Node {
    Node(const std::optional<Credentials>& credentials, const LinkPolicy& policy)
        : server({{"127.0.0.1", 0}, kSecret, {}, credentials}), port(server, policy) {
      server.start();
    }
    ~Node() { server.stop(); }
    Address address() const { return server.address(); }

    HttpServer server;
    GangPort port;
  };

  std::deque<Node> nodes_;
  std::vector<Address> addresses_;
  Epoch epoch_;
  unsigned threads_ = 1;
};

}  // namespace harrow
