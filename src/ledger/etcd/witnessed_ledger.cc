#include "ledger/etcd/witnessed_ledger.h"

#include "base/error.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

bool agree(const Outcome& one, const Outcome& other) {
  return one.reads == other.reads;
}

bool agree(const Page& one, const Page& other) {
  return one.more == other.more && one.entries == other.entries;
}

// The keys that show whether a write went as `outcome` says: its reads, and one that it changed.
std::vector<std::string> traces_of(const Transaction& write) {
  std::vector<std::string> keys = write.reads;
  if (!write.puts.empty()) {
    keys.push_back(write.puts[0].key);
  } else if (!write.deletes.empty()) {
    keys.push_back(write.deletes[0]);
  }
  return keys;
}

bool bear_out(Reads traces, const Transaction& write, const Outcome& outcome) {
  if (traces.size() > outcome.reads.size() && outcome.committed()) {
    const std::optional<Entry>& changed = traces.back();
    const bool shows = write.puts.empty() ? !changed
                                          : changed && changed->modified == outcome.revision &&
                                                changed->value == write.puts[0].value;
    if (!shows) return false;
  }
  traces.resize(outcome.reads.size());
  return traces == outcome.reads;
}

}  // namespace

template <typename Ask>
auto WitnessedLedger::hear_witness(Ask ask) {
  try {
    auto answer = ask();
    lacks_witness_ = false;
    return answer;
  } catch (const Unavailable& error) {
    lacks_witness_ = true;
    throw Unavailable("no second member of the ledger confirmed the first: {}", error.what());
  }
}

// Both are asked for the present: a member with a history of its own may count revisions behind the
// others, and what it says of its present could be true of their past.
template <typename Ask>
auto WitnessedLedger::read(Ask ask) {
  const auto deadline = Clock::now() + kLedgerPatience;
  while (true) {
    Route first;
    auto answer = ask(0, first);
    if (alone()) return answer;
    Route second{.except = first.answered};
    auto later = hear_witness([&] { return ask(0, second); });
    if (agree(answer, later)) return answer;
    // Most likely the keys have changed in between.
    Route third{.except = second.answered};
    if (later.revision > answer.revision && agree(later, ask(later.revision, third))) return later;
    members_.doubt(first.answered);
    if (Clock::now() >= deadline) {
      throw Unavailable("the ledger's members at {} and {} give different answers",
                        first.answered.text(), second.answered.text());
    }
  }
}

Outcome WitnessedLedger::commit(const Transaction& transaction) {
  if (!transaction.only_reads() || !transaction.conditions.empty()) return write(transaction);
  try {
    return read([&](Revision revision, Route& route) {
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

Outcome WitnessedLedger::write(const Transaction& transaction) {
  Route first;
  Outcome outcome = members_.commit(transaction, first);
  if (outcome.revision == 0 || alone()) return outcome;
  Route second{.except = first.answered};
  try {
    Reads traces = hear_witness(
        [&] { return members_.read_at(traces_of(transaction), outcome.revision, second); });
    if (bear_out(std::move(traces), transaction, outcome)) return outcome;
  } catch (const Unavailable& error) {
    return {.verdict = Verdict::kUnknown, .reason = error.what()};
  }
  members_.doubt(first.answered);
  return {.verdict = Verdict::kUnknown,
          .reason = fmt::format("the ledger's members at {} and {} differ about a write",
                                first.answered.text(), second.answered.text())};
}

Page WitnessedLedger::read_page(const PageRequest& request) {
  return read([&](Revision revision, Route& route) {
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

// A cluster of one node, or one that an operator has just recovered.
bool WitnessedLedger::alone() {
  if (members_.voters() > 1) return false;
  lacks_witness_ = false;
  return true;
}

}  // namespace harrow
