#include "ledger/etcd/etcd_ledger.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/rest.h"
#include "ledger/etcd/member.h"
#include "ledger/etcd/messages.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using Kind = RpcRequest::Kind;

// A write that a member may have taken.
class OutcomeUnknown : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

bool says(const RpcReply& reply, std::string_view phrase) {
  return reply.fate == Fate::kAnswered && !reply.ok() &&
         reply.message.find(phrase) != std::string::npos;
}

bool lease_has_ended(const RpcReply& reply) {
  return says(reply, "lease not found");
}

// A read waits for all that has committed. So if this member does not know the revision, either it
// or the member that named that revision is corrupt.
bool lacks_revision(const RpcReply& reply) {
  return says(reply, "is a future revision");
}

// Every member would give the same answer.
bool is_final(const RpcReply& reply) {
  if (reply.ok()) return true;
  if (lacks_revision(reply)) return false;
  return reply.code == RpcReply::kInvalidArgument || reply.code == RpcReply::kOutOfRange ||
         lease_has_ended(reply) || says(reply, "larger than max");
}

// Why another member should be asked, if one should.
std::optional<std::string> fault_of(const RpcReply& reply,
                                    const std::function<void(std::string_view)>& read) {
  if (!is_final(reply)) return reply.message;
  try {
    if (reply.ok() && read) read(reply.message);
    return std::nullopt;
  } catch (const Unavailable& error) {
    return error.what();
  }
}

// Only errors that etcd raises before it proposes anything belong here.
bool had_no_effect(const RpcReply& reply) {
  return reply.fate == Fate::kRefused || reply.fate == Fate::kNotSent ||
         says(reply, "etcdserver: no leader") || says(reply, "not supported for learner") ||
         says(reply, "etcdserver: too many requests") || says(reply, "raft proposal dropped");
}

}  // namespace

EtcdLedger::EtcdLedger(Gateway& gateway, std::vector<Address> voters,
                       std::function<std::uint64_t()> cluster)
    : gateway_(gateway), cluster_(std::move(cluster)) {
  set_voters(std::move(voters));
}

void EtcdLedger::set_voters(std::vector<Address> voters) {
  HARROW_CHECK(!voters.empty());
  std::lock_guard lock(mutex_);
  if (!voters_.empty() && voters_[0] != voters[0]) std::exchange(chosen_, {}).request_stop();
  voters_ = std::move(voters);
}

std::size_t EtcdLedger::voters() const {
  std::lock_guard lock(mutex_);
  return voters_.size();
}

std::vector<Address> EtcdLedger::order_of_asking() const {
  std::lock_guard lock(mutex_);
  return voters_;
}

void EtcdLedger::set_second_for_renewals(std::optional<Address> voter) {
  std::lock_guard lock(mutex_);
  second_for_renewals_ = std::move(voter);
}

void EtcdLedger::doubt(const Address& voter) {
  doubted_ = true;
  leave(voter);
}

std::uint64_t EtcdLedger::failovers() const {
  std::lock_guard lock(mutex_);
  return failovers_;
}

void EtcdLedger::shut_down() {
  shutdown_.request_stop();
}

template <typename Read>
auto EtcdLedger::ask(std::string_view method, std::string message, Read read, Route& route) {
  decltype(read(std::string_view{})) answer{};
  const auto take = [&](std::string_view text) { answer = read(text); };
  const RpcReply reply = send({.method = method, .message = std::move(message)}, take, route);
  if (!reply.ok()) throw Unavailable("the ledger declined: {}", reply.message);
  return answer;
}

Outcome EtcdLedger::commit(const Transaction& transaction) {
  Route any;
  return commit(transaction, any);
}

Page EtcdLedger::read_page(const PageRequest& request) {
  Route any;
  return read_page(request, any);
}

Outcome EtcdLedger::commit(const Transaction& transaction, Route& route, const std::string& token) {
  const bool harmless = transaction.only_reads() && token.empty();
  RpcRequest request{.method = etcd::kTransactionCall,
                     .message = etcd::transaction_request(transaction, 0, token),
                     .kind = harmless ? Kind::kRead : Kind::kWrite};
  RpcReply reply;
  Outcome outcome;
  const auto take = [&](std::string_view body) {
    outcome = etcd::read_outcome(body, transaction.reads.size());
  };
  try {
    reply = send(std::move(request), take, route);
  } catch (const OutcomeUnknown& error) {
    return {.verdict = Verdict::kUnknown, .reason = error.what()};
  } catch (const Unavailable& error) {
    return {.verdict = Verdict::kNotSent, .reason = error.what()};
  }
  if (lease_has_ended(reply)) return {.verdict = Verdict::kRejected};
  if (!reply.ok()) throw Bug("etcd cannot take a transaction: {}", reply.message);
  return outcome;
}

Page EtcdLedger::read_page(const PageRequest& request, Route& route) {
  Page page = ask(etcd::kRangeCall, etcd::page_request(request), etcd::read_page, route);
  if (request.revision != 0) page.revision = request.revision;
  return page;
}

// A member that has reached the revision needs no quorum to tell what it was.
Reads EtcdLedger::read_at(const std::vector<std::string>& keys, Revision revision, Route& route) {
  Reads reads;
  const RpcReply reply = send(
      {.method = etcd::kTransactionCall, .message = etcd::local_reads_request(keys, revision)},
      [&](std::string_view body) { reads = etcd::read_outcome(body, keys.size()).reads; }, route,
      [&] { return etcd::transaction_request({.reads = keys}, revision); });
  if (!reply.ok()) throw Unavailable("the ledger declined: {}", reply.message);
  return reads;
}

Reads EtcdLedger::glance(const std::vector<std::string>& keys) {
  const auto read = [&](std::string_view body) {
    return etcd::read_outcome(body, keys.size()).reads;
  };
  Route any;
  return ask(etcd::kTransactionCall, etcd::local_reads_request(keys), read, any);
}

void EtcdLedger::watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
                       std::stop_token stop) {
  const Choice choice = choose();
  std::stop_source end;
  const auto end_it = [&] { end.request_stop(); };
  const std::stop_callback if_stopped(stop, end_it);
  const std::stop_callback if_left(choice.left, end_it);
  const std::stop_callback if_shut_down(shutdown_.get_token(), end_it);
  const auto take_message = [&](std::string_view message) {
    if (foreignness(choice.voter, message)) return false;
    auto changes = etcd::read_changes(message, after);
    if (!changes) return false;
    if (!changes->empty()) after = changes->back().entry.modified;
    visit(std::move(*changes));
    return true;
  };
  gateway_.call({.to = client_address(choice.voter),
                 .method = etcd::kWatchCall,
                 .message = etcd::watch_request(prefix, after),
                 .timeout = kWatchLifetime,
                 .connect_timeout = kConnectTimeout * kMostTimeoutScale,
                 .kind = Kind::kWatch,
                 .take_message = take_message,
                 .stop = end.get_token()});
  rest(timeout_scale_.pause(Clock::now()), stop);
}

LeaseId EtcdLedger::grant_lease(std::chrono::seconds lifetime) {
  // Asking twice is harmless: the lease that nobody heard of expires.
  Route any;
  return ask(etcd::kGrantCall, etcd::grant_request(lifetime), etcd::read_grant, any);
}

// A follower only passes a renewal on, so most go straight to the leader. Some go with the other
// calls, since on an idle node only they would notice that a watch's member is gone. After a
// timeout all stay where the last of those went: that has a connection, and the leader may be gone.
bool EtcdLedger::renew_lease(LeaseId lease) {
  constexpr unsigned kRenewalsPerDetour = 4;
  std::unique_lock lock(mutex_);
  const bool strained = timeout_scale_.strained(Clock::now());
  const bool goes_straight = !strained && ++renewals_ % kRenewalsPerDetour != 0;
  Route route{.second = second_for_renewals_};
  if (goes_straight) route.first = route.second;
  if (strained && !renewed_at_.empty()) route.first = renewed_at_[0];
  lock.unlock();
  const bool renewed = renew_lease(lease, route);
  lock.lock();
  if (goes_straight && route.first) std::erase(renewed_at_, *route.first);
  return renewed;
}

bool EtcdLedger::renew_lease_in_turn(LeaseId lease, std::size_t members) {
  std::unique_lock lock(mutex_);
  Route route{.except = renewed_at_};
  lock.unlock();
  if (route.except.size() >= members) route.except.resize(members - 1);
  return renew_lease(lease, route);
}

bool EtcdLedger::renew_lease(LeaseId lease, Route& route) {
  bool renewed = false;
  const RpcReply reply = send(
      {.method = etcd::kRenewalCall,
       .message = etcd::lease_request(lease),
       .timeout = kRenewalTimeout,
       .kind = Kind::kRenewal},
      [&](std::string_view body) { renewed = etcd::read_renewal(body); }, route);
  if (!reply.ok()) throw Unavailable("the ledger declined: {}", reply.message);
  std::lock_guard lock(mutex_);
  std::erase(renewed_at_, route.answered);
  renewed_at_.insert(renewed_at_.begin(), route.answered);
  if (renewed_at_.size() > kWitnesses) renewed_at_.pop_back();
  return renewed;
}

void EtcdLedger::revoke_lease(LeaseId lease) {
  Route any;
  const RpcReply reply =
      send({.method = etcd::kRevocationCall, .message = etcd::lease_request(lease)}, {}, any);
  HARROW_CHECK(reply.ok() || lease_has_ended(reply));
}

RpcReply EtcdLedger::send(RpcRequest request, const Reader& read, Route& route,
                          const std::function<std::string()>& if_behind) {
  const auto deadline = Clock::now() + kLedgerPatience;
  const Seconds least_timeout =
      request.kind == Kind::kWrite ? kWriteTimeout * timeout_scale_.least() : request.timeout;
  request.stop = shutdown_.get_token();
  for (std::size_t attempts = 1;; ++attempts) {
    const Choice choice = choose_along(route, attempts);
    route.answered = choice.voter;
    request.to = client_address(choice.voter);
    // Only an answer shows whose member this is, which is too late for a write.
    RpcReply reply;
    std::optional<std::string> fault;
    if (request.kind == Kind::kWrite && !was_ours_lately(choice.voter)) {
      RpcRequest read_first{.to = request.to,
                            .method = etcd::kTransactionCall,
                            .message = etcd::transaction_request({}),
                            .stop = request.stop};
      reply = send_once(read_first, {});
      fault = reply.ok() ? foreignness(choice.voter, reply.message) : reply.message;
    }
    const bool sent = !fault;
    const auto began = Clock::now();
    if (sent) reply = send_once(request, least_timeout);
    if (if_behind && lacks_revision(reply)) {
      request.message = if_behind();
      reply = send_once(request, least_timeout);
    }
    if (reply.ok() && request.kind == Kind::kRead) {
      note_pace(choice.voter, Clock::now() - began);
    }
    if (sent && reply.ok()) fault = foreignness(choice.voter, reply.message);
    const bool unreadable = !fault && reply.ok() && is_final(reply);
    if (!fault) fault = fault_of(reply, read);
    if (!fault) return reply;
    if (lacks_revision(reply) && route.if_behind == IfBehind::kThrow) {
      throw LacksRevision("the voter at {} is behind: {}", choice.voter.text(), *fault);
    }
    if (unreadable || lacks_revision(reply)) {
      doubt(choice.voter);
    } else {
      leave(choice.voter);
    }
    if (sent && request.kind == Kind::kWrite && !had_no_effect(reply)) {
      throw OutcomeUnknown("the voter at {} did not confirm a write to the ledger: {}",
                           choice.voter.text(), *fault);
    }
    if (reply.timed_out && request.kind != Kind::kRenewal) {
      rest(timeout_scale_.pause(Clock::now()), request.stop);
    }
    if (attempts % choice.among == 0) rest(kRetryInterval, request.stop);
    if (Clock::now() >= deadline || request.stop.stop_requested()) {
      throw Unavailable("none of the ledger's {} voters served in {} s; the last, at {}: {}",
                        choice.among, kLedgerPatience.count(), choice.voter.text(), *fault);
    }
  }
}

RpcReply EtcdLedger::send_once(RpcRequest& request, Seconds least_timeout) {
  const double factor = timeout_scale_.factor(Clock::now());
  request.connect_timeout = kConnectTimeout * factor;
  request.timeout = std::max(least_timeout, kReadTimeout * factor);
  RpcReply reply = gateway_.call(request);
  if (reply.timed_out) timeout_scale_.note_timeout(factor, Clock::now());
  return reply;
}

EtcdLedger::Choice EtcdLedger::choose(const std::vector<Address>& except) const {
  std::lock_guard lock(mutex_);
  const auto may_ask = [&](const Address& voter) { return std::ranges::count(except, voter) == 0; };
  const auto voter = std::ranges::find_if(voters_, may_ask);
  if (voter == voters_.end()) throw Unavailable("the ledger has no further voter to ask");
  return {*voter, chosen_.get_token(),
          static_cast<std::size_t>(std::ranges::count_if(voters_, may_ask))};
}

EtcdLedger::Choice EtcdLedger::choose_along(const Route& route, std::size_t attempt) const {
  Choice choice = choose(route.except);
  if (attempt == 1 && route.first) choice.voter = *route.first;
  if (attempt == 2 && route.second && route.second != route.answered) choice.voter = *route.second;
  return choice;
}

// What is wrong with an answer that names another ledger.
std::optional<std::string> EtcdLedger::foreignness(const Address& voter, std::string_view body) {
  const std::uint64_t theirs = cluster_ ? etcd::read_cluster(body) : 0;
  if (theirs == 0) return std::nullopt;
  const std::uint64_t ours = cluster_();
  if (ours == 0) return "this node does not know its cluster yet";
  if (theirs != ours) {
    return fmt::format("it belongs to cluster {:016x}, and this node's folder to cluster {:016x}",
                       theirs, ours);
  }
  std::lock_guard lock(mutex_);
  ours_at_[voter] = Clock::now();
  return std::nullopt;
}

bool EtcdLedger::was_ours_lately(const Address& voter) const {
  if (!cluster_) return true;
  std::lock_guard lock(mutex_);
  const auto answered = ours_at_.find(voter);
  return answered != ours_at_.end() && Clock::now() - answered->second < kLeaseLifetime;
}

// A follower with a bad link answers within every timeout, and would slow each call that it
// witnesses. But another witness costs a handshake, which must not add to an overload.
void EtcdLedger::note_pace(const Address& voter, Seconds took) {
  std::lock_guard lock(mutex_);
  const auto place = std::ranges::find(voters_, voter);
  if (place == voters_.begin()) return void(chosen_took_ = took);
  if (place == voters_.end() || took < std::max(kSlowRead, kSlowReadRatio * chosen_took_)) return;
  if (passed_over_at_ && Clock::now() - *passed_over_at_ < kLeastTimeWithAWitness) return;
  passed_over_at_ = Clock::now();
  std::rotate(place, place + 1, voters_.end());
}

void EtcdLedger::leave(const Address& voter) {
  std::lock_guard lock(mutex_);
  ours_at_.erase(voter);
  const auto place = std::ranges::find(voters_, voter);
  if (place == voters_.end()) return;
  if (place == voters_.begin()) std::exchange(chosen_, {}).request_stop();
  std::rotate(place, place + 1, voters_.end());
  ++failovers_;
}

}  // namespace harrow
