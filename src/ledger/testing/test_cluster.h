// Nodes that run only their ledger, as real processes, with the faults that tests do to them.
#pragma once

#include <map>

#include "base/file.h"
#include "ledger/etcd/etcd_ledger.h"
#include "ledger/voters/calls.h"

namespace harrow {

inline constexpr char kTestSecret[] = "test";

// Keeps one of a test node's threads for quick calls busy.
struct Linger {
  static constexpr char kName[] = "linger";
  using Reply = Done;
  std::uint32_t milliseconds = 0;
};

class TestCluster {
 public:
  using Nodes = std::vector<std::size_t>;

  // A node on each of `hosts`, none started yet. The first five are the founders.
  explicit TestCluster(std::vector<std::string> hosts);
  ~TestCluster();

  void start(const Nodes& nodes);
  // Kills only the nodes themselves, all at once. Their members must die with them.
  void kill(const Nodes& nodes);
  // To a node and its member.
  void signal(std::size_t node, int number);
  void signal_node_alone(std::size_t node, int number);

  // Only while the node is down.
  void wipe(std::size_t node);
  void save_disk(std::size_t node);
  void roll_back(std::size_t node);  // As a block snapshot does, which the node cannot notice.
  void put_back_copy(std::size_t node);

  Nodes all() const;
  const Address& address(std::size_t node) const { return addresses_[node]; }
  Path folder(std::size_t node) const { return root_.path() / std::to_string(node); }
  Path etcd_data(std::size_t node) const { return etcd_data_in(folder(node) / "member"); }
  pid_t pid(std::size_t node) const { return running_.at(node); }
  Ledger& ledger() { return ledger_; }

  // Waits until five running nodes vote and there is no other member. Returns them, the leader
  // first. Throws, with the nodes' logs, if that never happens.
  Nodes settle();

  VoterReport report(std::size_t node);
  std::string diagnosis(std::size_t node);
  std::string logs() const;

 private:
  std::optional<Nodes> settled_voters();

  TemporaryFolder root_;
  const std::vector<std::string> hosts_;
  const std::vector<Address> addresses_;
  std::map<std::size_t, pid_t> running_;
  HttpClient client_{{.token = kTestSecret}};
  Gateway gateway_{ledger_credentials(kTestSecret, "127.0.0.1")};
  EtcdLedger ledger_{gateway_, addresses_};
};

}  // namespace harrow
