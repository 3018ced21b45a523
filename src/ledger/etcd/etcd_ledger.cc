#include "ledger/etcd/etcd_ledger.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "ledger/etcd/messages.h"
#include "ledger/rest.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using Fate = GatewayReply::Fate;

// A write that a member may have taken.
class OutcomeUnknown : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

bool says(const GatewayReply& reply, std::string_view phrase) {
  return reply.fate == Fate::kAnswered && !reply.ok() &&
         reply.body.find(phrase) != std::string::npos;
}

bool lease_has_ended(const GatewayReply& reply) {
  return says(reply, "lease not found");
}

// Every member would give the same answer.
bool is_final(const GatewayReply& reply) {
  // A renewal is a stream, so its errors come with the status 200.
  if (reply.ok()) return !reply.body.starts_with(R"({"error")");
  return reply.status == 400 || lease_has_ended(reply) || says(reply, "larger than max");
}

// Why another member should be asked, if one should.
std::optional<std::string> fault_of(const GatewayReply& reply,
                                    const std::function<void(std::string_view)>& read) {
  if (!is_final(reply)) return etcd::read_error(reply.body);
  try {
    if (reply.ok() && read) read(reply.body);
    return std::nullopt;
  } catch (const Unavailable& error) {
    return error.what();
  }
}

// Only errors that etcd raises before it proposes anything belong here.
bool had_no_effect(const GatewayReply& reply) {
  return reply.fate == Fate::kRefused || reply.fate == Fate::kNotSent ||
         says(reply, "etcdserver: no leader") || says(reply, "not supported for learner") ||
         says(reply, "etcdserver: too many requests") || says(reply, "raft proposal dropped");
}

bool only_reads(const Transaction& transaction) {
  return transaction.puts.empty() && transaction.deletes.empty() &&
         transaction.prefix_deletes.empty();
}

}  // namespace

EtcdLedger::EtcdLedger(Gateway& gateway, std::vector<Address> voters) : gateway_(gateway) {
  set_voters(std::move(voters));
}

void EtcdLedger::set_voters(std::vector<Address> voters) {
  HARROW_CHECK(!voters.empty());
  std::lock_guard lock(mutex_);
  if (!voters_.empty() && voters_[0] != voters[0]) std::exchange(chosen_, {}).request_stop();
  voters_ = std::move(voters);
}

std::uint64_t EtcdLedger::failovers() const {
  std::lock_guard lock(mutex_);
  return failovers_;
}

void EtcdLedger::shut_down() {
  shutdown_.request_stop();
}

Outcome EtcdLedger::commit(const Transaction& transaction) {
  GatewayRequest request{.body = etcd::transaction_request(transaction),
                         .repeat = only_reads(transaction) ? Repeat::kHarmless : Repeat::kNever};
  GatewayReply reply;
  Outcome outcome;
  try {
    reply = send("/v3/kv/txn", std::move(request), [&](std::string_view body) {
      outcome = etcd::read_outcome(body, transaction.reads.size());
    });
  } catch (const OutcomeUnknown& error) {
    return {.verdict = Verdict::kUnknown, .reason = error.what()};
  } catch (const Unavailable& error) {
    return {.verdict = Verdict::kNotSent, .reason = error.what()};
  }
  if (lease_has_ended(reply)) return {.verdict = Verdict::kRejected};
  if (!reply.ok()) throw Bug("etcd cannot take a transaction: {}", etcd::read_error(reply.body));
  return outcome;
}

Page EtcdLedger::read_page(const PageRequest& request) {
  Page page = ask("/v3/kv/range", etcd::page_request(request), etcd::read_page);
  if (request.revision != 0) page.revision = request.revision;
  return page;
}

void EtcdLedger::watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
                       std::stop_token stop) {
  const Choice choice = choose();
  std::stop_source end;
  const auto end_it = [&] { end.request_stop(); };
  const std::stop_callback if_stopped(stop, end_it);
  const std::stop_callback if_left(choice.left, end_it);
  const std::stop_callback if_shut_down(shutdown_.get_token(), end_it);
  const auto take_line = [&](std::string_view line) {
    auto changes = etcd::read_changes(line);
    if (changes && !changes->empty()) visit(std::move(*changes));
    return changes.has_value();
  };
  gateway_.send({.url = client_url(choice.voter) + "/v3/watch",
                 .body = etcd::watch_request(prefix, after),
                 .timeout = kWatchLifetime,
                 .take_line = take_line,
                 .stop = end.get_token()});
}

LeaseId EtcdLedger::grant_lease(std::chrono::seconds lifetime) {
  // Asking twice is harmless: the lease that nobody heard of expires.
  return ask("/v3/lease/grant", etcd::grant_request(lifetime), etcd::read_grant);
}

bool EtcdLedger::renew_lease(LeaseId lease) {
  return ask("/v3/lease/keepalive", etcd::id_request(lease), etcd::read_renewal);
}

void EtcdLedger::revoke_lease(LeaseId lease) {
  const GatewayReply reply = send("/v3/lease/revoke", {.body = etcd::id_request(lease)});
  HARROW_CHECK(reply.ok() || lease_has_ended(reply));
}

template <typename Answer>
Answer EtcdLedger::ask(std::string_view path, std::string body, Answer (*read)(std::string_view)) {
  Answer answer{};
  const GatewayReply reply =
      send(path, {.body = std::move(body)}, [&](std::string_view text) { answer = read(text); });
  if (!reply.ok()) throw Unavailable("the ledger declined: {}", etcd::read_error(reply.body));
  return answer;
}

GatewayReply EtcdLedger::send(std::string_view path, GatewayRequest request, const Reader& read) {
  const auto deadline = Clock::now() + kLedgerPatience;
  request.timeout = request.repeat == Repeat::kNever ? kWriteTimeout : kReadTimeout;
  request.stop = shutdown_.get_token();
  for (std::size_t attempts = 1;; ++attempts) {
    const Choice choice = choose();
    request.url = client_url(choice.voter).append(path);
    GatewayReply reply = gateway_.send(request);
    const std::optional<std::string> fault = fault_of(reply, read);
    if (!fault) return reply;
    leave(choice);
    const std::string& why = *fault;
    if (request.repeat == Repeat::kNever && !had_no_effect(reply)) {
      throw OutcomeUnknown("the voter at {} did not confirm a write to the ledger: {}",
                           choice.voter.text(), why);
    }
    if (attempts % choice.among == 0) rest(kRetryInterval, request.stop);
    if (Clock::now() >= deadline || request.stop.stop_requested()) {
      throw Unavailable("none of the ledger's {} voters served in {} s; the last, at {}: {}",
                        choice.among, kLedgerPatience.count(), choice.voter.text(), why);
    }
  }
}

EtcdLedger::Choice EtcdLedger::choose() const {
  std::lock_guard lock(mutex_);
  return {voters_[0], chosen_.get_token(), voters_.size()};
}

void EtcdLedger::leave(const Choice& choice) {
  std::lock_guard lock(mutex_);
  if (choice.left.stop_requested()) return;  // Another call has moved on already.
  std::ranges::rotate(voters_, voters_.begin() + 1);
  std::exchange(chosen_, {}).request_stop();
  ++failovers_;
}

}  // namespace harrow
