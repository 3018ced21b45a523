// Keeps a node registered in the ledger, and its ledger client pointed at the current voters. While
// all is well that costs one lease renewal every two seconds. The thread that renews never waits
// for a read, since on a busy ledger a read can outlast the lease. A second thread does the
// reading.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "ledger/cluster_stamp.h"
#include "ledger/context.h"
#include "ledger/nodes/membership.h"
#include "ledger/tunables.h"

namespace harrow {

class Registration {
 public:
  // The node stays out of the cluster while `ailment` says anything, and for good once it has been
  // `turned_away`.
  Registration(const LedgerContext& context, ClusterStamp& stamp, NodeProfile profile,
               std::vector<Address> contacts, std::function<std::string()> ailment,
               std::function<void(std::string)> turned_away);

  std::optional<LiveNode> self() const;

  // Empty while the ledger answers.
  std::string trouble() const;

  bool ails() const { return !ailment_().empty(); }

  // A node that may be of this one's cluster. A founder on an empty disk may know of no other.
  void take_hint(const Address& node);

  // Stops registering, and ends the registration if the ledger can be reached.
  void leave();

 private:
  // The two threads.
  void keep_renewing(std::stop_token stop);
  void look_after_ledger(std::stop_token stop);

  void find_cluster(std::stop_token stop);
  bool look_for_cluster(std::stop_token stop);
  void stay_registered(std::stop_token stop);
  void let_crowd_pass(std::stop_token stop);
  void count_nodes();
  void withdraw();
  void check_witness();
  void refresh_roster();
  bool seems_unchanged();
  std::string missing_witness() const;
  bool renew(LeaseId lease);
  void follow_roster();
  std::set<Address> contacts() const;
  std::set<Address> hints() const;
  void ask_for_audit(std::stop_token stop);
  void ask_for_roster(const std::string& failure, std::stop_token stop);
  void set_self(std::optional<LiveNode> self);
  void set_trouble(std::string trouble);

  const LedgerContext& context_;
  ClusterStamp& stamp_;
  const NodeProfile profile_;
  const std::vector<Address> contacts_;
  const std::function<std::string()> ailment_;
  const std::function<void(std::string)> turned_away_;

  std::vector<Address> followed_;  // The voters as last given to the ledger client.
  Era era_ = 0;
  std::optional<Clock::time_point> roster_read_at_;
  LeaseId confirmed_;  // That of the last registration about which witnesses were asked.
  std::uint64_t failovers_seen_ = 0;
  std::atomic<Clock::time_point> count_at_;
  std::chrono::seconds count_interval_ = kFirstCountDelay;
  int crowd_waits_left_ = kMostCrowdWaits;

  mutable std::mutex mutex_;
  std::optional<LiveNode> self_;
  std::set<Address> hints_;
  std::string trouble_ = "this node has only just started, and has not reached the ledger yet";
  std::string no_witness_;  // Why the last check found none.
  std::jthread renewer_;
  std::jthread reader_;
};

}  // namespace harrow
