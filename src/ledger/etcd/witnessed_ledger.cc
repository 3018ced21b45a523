#include "ledger/etcd/witnessed_ledger.h"

#include <algorithm>
#include <future>

#include "base/error.h"
#include "base/hang_detection/watched_thread.h"
#include "base/random.h"
#include "ledger/etcd/member.h"
#include "ledger/etcd/messages.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

bool agree(const Outcome& one, const Outcome& other) {
  return one.reads == other.reads;
}

bool agree(const Page& one, const Page& other) {
  return one.more == other.more && one.total == other.total && one.entries == other.entries;
}

// On a smaller cluster a read is quick, and threads would cost more than they save.
constexpr std::size_t kNodesToAskAtOnce = 600;

// Asks the second and later witnesses while the caller asks the first.
template <typename Answer>
class EarlyWitnesses {
 public:
  using Route = EtcdLedger::Route;

  template <typename Ask>
  EarlyWitnesses(const EtcdLedger& members, std::size_t needed, const Ask& ask) {
    if (members.cluster_size() < kNodesToAskAtOnce) return;
    const std::vector<Address> order = members.order_of_asking();
    for (std::size_t place = 1; place < std::min(needed, order.size()); ++place) {
      const auto hear = [&ask](Route route) {
        Answer answer = ask(0, route);
        return std::pair(route.answered, std::move(answer));
      };
      heard_.push_back(std::async(std::launch::async | std::launch::deferred, hear,
                                  Route{.except = {order.begin(), order.begin() + place}}));
    }
  }

  // None if no member that `route` allows has answered: after a failure, two may turn to the same.
  std::optional<Answer> take(Route& route) {
    while (next_ < heard_.size()) {
      const hang_detection::Waiting for_a_member;
      auto [member, answer] = heard_[next_++].get();
      route.answered = member;
      if (std::ranges::count(route.except, member) == 0) return std::move(answer);
    }
    return std::nullopt;
  }

 private:
  std::vector<std::future<std::pair<Address, Answer>>> heard_;
  std::size_t next_ = 0;
};

}  // namespace

std::size_t WitnessedLedger::witnesses_needed() const {
  return std::min(kWitnesses, quorum_of(members_.voters()));
}

template <typename Ask>
auto WitnessedLedger::hear_witness(Ask ask) {
  try {
    return ask();
  } catch (const EtcdLedger::LacksRevision&) {
    throw;
  } catch (const Unavailable& error) {
    lacks_witness_ = true;
    throw Unavailable("too few members of the ledger confirmed an answer: {}", error.what());
  }
}

// Those that are outnumbered are doubted, so that the next call begins with others.
bool WitnessedLedger::confirm(std::vector<Address> witnesses,
                              const std::function<bool(Route&)>& agrees) {
  const std::size_t needed = witnesses_needed();
  std::vector<Address> asked = witnesses, differing;
  while (witnesses.size() < needed && differing.size() < needed &&
         asked.size() < members_.voters()) {
    Route route{.except = asked, .if_behind = EtcdLedger::IfBehind::kThrow};
    try {
      (hear_witness([&] { return agrees(route); }) ? witnesses : differing)
          .push_back(route.answered);
    } catch (const EtcdLedger::LacksRevision&) {
      differing.push_back(route.answered);
    }
    asked.push_back(route.answered);
  }
  lacks_witness_ = false;
  const bool confirmed = witnesses.size() >= needed;
  for (const Address& voter : confirmed ? differing : witnesses) members_.doubt(voter);
  return confirmed;
}

// All are asked for the present, and only the latest answer can count: a damaged member may be
// behind the others, and what it says of its present could be true of their past. One of them is
// sound, so the latest revision is no earlier than the call.
template <typename Ask>
auto WitnessedLedger::read(Revisions revisions, Ask ask) {
  using Answer = decltype(ask(0, std::declval<Route&>()));
  // A try that fails turns away from a damaged member.
  for (std::size_t tries = 0; tries < kWitnesses; ++tries) {
    EarlyWitnesses<Answer> early(members_, witnesses_needed(), ask);
    Route first;
    Answer latest = ask(0, first);
    std::vector<Address> asked{first.answered}, witnesses = asked;
    bool all_agree = true;
    while (asked.size() < witnesses_needed()) {
      Route route{.except = asked};
      Answer answer = hear_witness([&] {
        std::optional<Answer> heard = early.take(route);
        return heard ? std::move(*heard) : ask(0, route);
      });
      asked.push_back(route.answered);
      const bool agrees = agree(answer, latest);
      all_agree &= agrees;
      if (answer.revision > latest.revision) {
        latest = std::move(answer);
        witnesses = {route.answered};
      } else if (answer.revision == latest.revision && agrees) {
        witnesses.push_back(route.answered);
      }
    }
    if (all_agree && revisions == Revisions::kMayDiffer) witnesses = asked;
    // If any is missing, most likely the ledger has changed in between.
    const auto holds_it = [&](Route& route) { return agree(latest, ask(latest.revision, route)); };
    if (confirm(std::move(witnesses), holds_it)) return latest;
  }
  throw Unavailable("no {} of the ledger's members give the same answer", witnesses_needed());
}

Outcome WitnessedLedger::commit(const Transaction& transaction) {
  if (!transaction.only_reads() || !transaction.conditions.empty()) return write(transaction);
  try {
    return read(Revisions::kMayDiffer, [&](Revision revision, Route& route) {
      if (revision != 0) {
        return Outcome{Verdict::kCommitted, revision,
                       members_.read_at(transaction.reads, revision, route)};
      }
      Outcome outcome = members_.commit(transaction, route);
      if (!outcome.decided()) throw Unavailable("{}", outcome.reason);
      return outcome;
    });
  } catch (const Unavailable& error) {
    return {.verdict = Verdict::kNotSent, .reason = error.what()};
  }
}

// Without the receipt a rejection would leave no trace, and nor would the deletion of a key that
// one member lacks. That member could then name an old revision, at which the others agree with it.
Outcome WitnessedLedger::write(const Transaction& transaction) {
  const std::string token = random_hex(8);
  Route first;
  Outcome outcome = members_.commit(transaction, first, token);
  if (!outcome.decided()) return outcome;
  if (outcome.revision == 0) {
    // There is no receipt, and the other members may have had the lease.
    return {.verdict = Verdict::kUnknown,
            .reason = fmt::format("the voter at {} says that the lease of a write has ended",
                                  first.answered.text())};
  }
  std::vector<std::string> keys = transaction.reads;
  keys.push_back(etcd::kReceiptKey);
  const auto shows_it = [&](Route& route) {
    Reads reads = members_.read_at(keys, outcome.revision, route);
    const std::optional<Entry> receipt = std::move(reads.back());
    reads.pop_back();
    return receipt && receipt->modified == outcome.revision &&
           receipt->value == etcd::receipt(token, outcome.verdict) && reads == outcome.reads;
  };
  try {
    if (confirm({first.answered}, shows_it)) return outcome;
  } catch (const Unavailable& error) {
    return {.verdict = Verdict::kUnknown, .reason = error.what()};
  }
  return {.verdict = Verdict::kUnknown,
          .reason = fmt::format("the ledger's other members differ from that at {} about a write",
                                first.answered.text())};
}

Page WitnessedLedger::read_page(const PageRequest& request) {
  return read(Revisions::kMustMatch, [&](Revision revision, Route& route) {
    PageRequest asked = request;
    if (revision != 0) asked.revision = revision;
    return members_.read_page(asked, route);
  });
}

void WitnessedLedger::watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
                            std::stop_token stop) {
  members_.watch(prefix, after, visit, std::move(stop));
}

LeaseId WitnessedLedger::grant_lease(std::chrono::seconds lifetime) {
  return members_.grant_lease(lifetime);
}

bool WitnessedLedger::renew_lease(LeaseId lease) {
  return members_.renew_lease(lease);
}

void WitnessedLedger::revoke_lease(LeaseId lease) {
  members_.revoke_lease(lease);
}

}  // namespace harrow
