// Stops this node's etcd member when it is alive but useless, as watchdog_rules.h decides. Nobody
// else would: Raft deposes only a leader that sends no heartbeats, and the membership manager runs
// on the leader's own node. To the others this is a crash like any other. No data is touched, so
// the member's log still counts at a restart.
//
// It also stops the member of a node that has withdrawn as hung, since what hangs may be the
// membership manager.
//
// And it takes the lead from a member whose node has failed, since nobody would then replace
// voters; and from one that holds up the followers' reads.
//
// It has a thread of its own and waits for no disk, since the disk may be what hangs.
#pragma once

#include <future>
#include <map>
#include <thread>

#include "ledger/context.h"
#include "ledger/registration.h"
#include "ledger/voters/local_member.h"
#include "ledger/voters/watchdog_rules.h"

namespace harrow {

class Watchdog {
 public:
  Watchdog(const LedgerContext& context, LocalMember& local_member,
           const Registration& registration);

 private:
  // What is known of one run of the member.
  struct Watch {
    pid_t pid;
    Lateness lateness;
    SlowReads slow_reads;
    Clock::time_point last_round = Clock::now();
    bool votes = false;  // A learner always lags, so the watchdog leaves it alone.
    Members voters;
    std::uint64_t term = 0;
    Seconds manager_missed{};  // For so long on end, in that term.
  };

  void run(std::stop_token stop);
  void check(Watch& watch, const Members& members, std::stop_token stop);
  void watch_manager(Watch& watch, const std::optional<MemberStatus>& own, Seconds elapsed,
                     std::stop_token stop);
  std::vector<Address> others_that_miss_leader(const MemberStatus& own, const Members& voters,
                                               std::stop_token stop);
  std::optional<Fitness> hear_from(const Address& leader);
  void take_lead(const MemberStatus& own, const Address& leader, const std::vector<Address>& allies,
                 std::string_view why);
  Observation observe(const Address& node, Bytes padding = 0);
  Seconds time_a_read();
  std::vector<Observation> probe_other_voters(const Observation& own, const Members& members,
                                              std::stop_token stop);
  std::optional<Seconds> recent_sync(const Address& node);
  bool ails_alone();
  bool all_voters_answer(const Members& members, std::stop_token stop);

  const LedgerContext& context_;
  LocalMember& local_member_;
  Gateway to_peer_ports_{context_.gateway.credentials()};  // So as to displace no connection.
  std::map<Address, LogSyncs> syncs_;                      // As last read.
  const Registration& registration_;
  Clock::time_point fit_at_ = Clock::now();  // When the node was last seen without an ailment.
  Address asked_;
  std::future<std::optional<Fitness>> answer_;  // Of that node, if it is still to come.
  std::jthread asker_;
  std::jthread thread_;
};

}  // namespace harrow
