// A node as a member of gangs, one at a time. One thread reports to the coordinator, and another,
// at a lower priority, computes. A gang's work has ended, and its memory is free, before the next
// one's begins.
#pragma once

#include <future>
#include <thread>

#include "schedule/node_parts.h"
#include "schedule/report_relay.h"
#include "worker/mailbox.h"

namespace harrow::schedule {

class Member {
 public:
  // Adds its route.
  explicit Member(const NodeParts& parts);

  // From now on its reports say that the node is about to stop.
  void note_leaving();

 private:
  struct Enlistment {
    explicit Enlistment(const JoinRequest& join_request)
        : join_request(join_request), mailbox(join_request) {}

    const JoinRequest join_request;
    Mailbox mailbox;
    std::stop_source end;
    std::vector<Borrowed> members;  // Once it has the gang's setup.
  };

  void on_join_request(const JoinRequest& join_request);
  void serve_gangs(std::stop_token stop);
  void await_last_work(std::future<void>& work, Mailbox& mailbox) const;
  void report_until_dismissed(const std::shared_ptr<Enlistment>& enlistment,
                              std::future<void>& work);
  std::optional<Order> report_through_relay(Enlistment& enlistment, const Report& report,
                                            Clock::time_point answered_at) const;
  void test_links_of(Enlistment& enlistment, std::uint64_t number) const;

  const NodeParts& parts_;
  ReportRelay relay_{parts_.server, parts_.client};
  std::atomic<bool> leaving_ = false;
  std::mutex mutex_;
  std::condition_variable_any asked_to_join_;
  std::shared_ptr<Enlistment> newest_;  // Being served, or next to be.
  std::future<void> link_test_;         // May outlast its gang, in a call to the ledger.
  std::jthread thread_;
};

}  // namespace harrow::schedule
