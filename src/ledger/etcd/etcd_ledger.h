// The ledger as etcd serves it. Calls stay with one member until it fails them, then move to the
// next. Any member will do: one that is stale, removed or cut off cannot complete a read or a
// write.
#pragma once

#include <mutex>

#include "ledger/etcd/gateway.h"
#include "ledger/ledger.h"
#include "wire/address.h"

namespace harrow {

class EtcdLedger : public Ledger {
 public:
  // `voters` are the addresses of nodes, never none.
  EtcdLedger(Gateway& gateway, std::vector<Address> voters);

  // The next call goes to the first of them.
  void set_voters(std::vector<Address> voters);

  // Counts the times that a member has failed a call.
  std::uint64_t failovers() const;

  // Ends the calls in flight, and fails all later ones at once.
  void shut_down();

  Outcome commit(const Transaction& transaction) override;
  Page read_page(const PageRequest& request) override;
  void watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
             std::stop_token stop) override;
  LeaseId grant_lease(std::chrono::seconds lifetime) override;
  bool renew_lease(LeaseId lease) override;
  void revoke_lease(LeaseId lease) override;

 private:
  struct Choice {
    Address voter;
    std::stop_token left;  // Stops when calls move on from it.
    std::size_t among = 0;
  };

  // Returns the first answer that settles the matter. Throws Unavailable if there is none. A
  // successful one goes through `read`; if that throws Unavailable, the member has failed the call.
  using Reader = std::function<void(std::string_view body)>;
  GatewayReply send(std::string_view path, GatewayRequest request, const Reader& read = {});
  template <typename Answer>
  Answer ask(std::string_view path, std::string body, Answer (*read)(std::string_view));
  Choice choose() const;
  void leave(const Choice& choice);

  Gateway& gateway_;
  std::stop_source shutdown_;
  mutable std::mutex mutex_;
  std::vector<Address> voters_;  // The chosen one first.
  std::stop_source chosen_;
  std::uint64_t failovers_ = 0;
};

}  // namespace harrow
