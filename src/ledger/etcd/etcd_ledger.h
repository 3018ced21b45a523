// The ledger as etcd serves it. Calls stay with one member until it fails them, then move to the
// next. One that is stale, removed or cut off cannot complete a read or a write. One whose database
// is damaged can, wrongly: see witnessed_ledger.h.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/error.h"
#include "ledger/etcd/gateway.h"
#include "ledger/etcd/timeout_scale.h"
#include "ledger/ledger.h"
#include "wire/address.h"

namespace harrow {

class EtcdLedger : public Ledger {
 public:
  // What becomes of a call whose member has not reached the revision that it names.
  enum class IfBehind { kAskAnother, kThrow };

  class LacksRevision : public Unavailable {
   public:
    using Unavailable::Unavailable;
  };

  // Steers a call to a particular member, so that a caller can compare the answers of several.
  struct Route {
    std::vector<Address> except;                 // In: none of these.
    std::optional<Address> first;                // In: this one, before the chosen one.
    std::optional<Address> second;               // In: this one, if another has failed the call.
    IfBehind if_behind = IfBehind::kAskAnother;  // In.
    Address answered;                            // Out.
  };

  // `voters` are the addresses of nodes, never none.
  // With `cluster`, which gives etcd's id of our ledger, a member of any other fails every call.
  EtcdLedger(Gateway& gateway, std::vector<Address> voters,
             std::function<std::uint64_t()> cluster = {});

  // The next call goes to the first of them.
  void set_voters(std::vector<Address> voters);

  std::size_t voters() const;
  std::vector<Address> order_of_asking() const;

  // The more nodes there are, the slower each is to give up on a member.
  void set_cluster_size(std::size_t nodes) {
    timeout_scale_.set_cluster_size(cluster_size_ = nodes);
  }
  std::size_t cluster_size() const { return cluster_size_; }

  // Says where a lease renewal is sent again after a follower has failed it. That should be the
  // leader: waiting for two silent followers in a row would outlast the lease, whereas a silent
  // leader is replaced, and its successor extends every lease. Most renewals then begin there too.
  void set_second_for_renewals(std::optional<Address> voter);

  // Counts the times that a member has failed a call.
  std::uint64_t failovers() const;

  // This member's answer was damaged, or differs from the others'. Calls move on from it.
  void doubt(const Address& voter);
  // Whether that has happened since this was last asked.
  bool take_doubt() { return doubted_.exchange(false); }

  // Ends the calls in flight, and fails all later ones at once.
  void shut_down();

  // With a `token`, it leaves a receipt: see messages.h.
  Outcome commit(const Transaction& transaction, Route& route, const std::string& token = "");
  Page read_page(const PageRequest& request, Route& route);
  // The keys as they were at `revision`.
  Reads read_at(const std::vector<std::string>& keys, Revision revision, Route& route);

  // Such renewals go on only while as many as `members` take them in turn.
  bool renew_lease_in_turn(LeaseId lease, std::size_t members);

  Outcome commit(const Transaction& transaction) override;
  Page read_page(const PageRequest& request) override;
  Reads glance(const std::vector<std::string>& keys) override;
  void watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
             std::stop_token stop) override;
  LeaseId grant_lease(std::chrono::seconds lifetime) override;
  bool renew_lease(LeaseId lease) override;
  void revoke_lease(LeaseId lease) override;

 private:
  struct Choice {
    Address voter;
    std::stop_token left;  // Stops when calls move on from the first voter.
    std::size_t among = 0;
  };

  using Reader = std::function<void(std::string_view body)>;

  // Returns the first answer that settles the matter. Throws Unavailable if there is none. A
  // successful one goes through `read`; if that throws Unavailable, the member has failed the call.
  // A member that lacks the revision is first sent the message `if_behind`.
  RpcReply send(RpcRequest request, const Reader& read, Route& route,
                const std::function<std::string()>& if_behind = {});
  bool renew_lease(LeaseId lease, Route& route);
  RpcReply send_once(RpcRequest& request, Seconds least_timeout);
  template <typename Read>
  auto ask(std::string_view method, std::string message, Read read, Route& route);
  Choice choose(const std::vector<Address>& except = {}) const;
  Choice choose_along(const Route& route, std::size_t attempt) const;  // Attempts count from 1.
  void note_pace(const Address& voter, Seconds took);
  void leave(const Address& voter);
  std::optional<std::string> foreignness(const Address& voter, std::string_view body);
  bool was_ours_lately(const Address& voter) const;

  Gateway& gateway_;
  const std::function<std::uint64_t()> cluster_;
  std::stop_source shutdown_;
  mutable std::mutex mutex_;
  std::vector<Address> voters_;  // The chosen one first.
  std::stop_source chosen_;
  std::map<Address, Clock::time_point>
      ours_at_;  // Each one's last answer, unless it has failed since.
  std::uint64_t failovers_ = 0;
  Seconds chosen_took_{};  // For its last read.
  std::optional<Clock::time_point> passed_over_at_;
  std::vector<Address> renewed_at_;  // The last few members that took a renewal, the latest first.
  std::optional<Address> second_for_renewals_;
  unsigned renewals_ = 0;
  std::atomic<std::size_t> cluster_size_ = 0;
  TimeoutScale timeout_scale_;
  std::atomic<bool> doubted_ = false;
};

}  // namespace harrow
