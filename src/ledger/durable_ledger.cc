#include "ledger/durable_ledger.h"

#include <algorithm>

#include "ledger/archive/closure.h"
#include "ledger/entries.h"
#include "ledger/jobs/keys.h"
#include "ledger/roster.h"

namespace harrow {
namespace {

std::string refusal(const Entry& growing) {
  if (decode<std::uint32_t>(growing.value) >= kDurableVoters) return kRestoringNotice;
  return fmt::format(
      "a change must survive two failures, but the ledger has only {} of its {} voters yet; if "
      "this lasts, start more nodes",
      decode<std::uint32_t>(growing.value), kFullSet);
}

constexpr char kClosedNotice[] =
    "the cluster is closed for its last backup, and takes no change; try again when that has been "
    "restored, or the cluster reopened";

bool shows_to_clients(const Transaction& transaction) {
  const std::string progress = job_keys::progress({});
  const std::string closure = archive::due_mark(archive::kClosure).key;
  return std::ranges::any_of(transaction.puts, [&](const Put& put) {
    return (put.key.starts_with(archive::kDue) && put.key != closure) ||
           put.key.starts_with(progress);
  });
}

}  // namespace

void require_durable(Ledger& ledger) {
  if (const auto growing = ledger.get(kGrowingKey)) throw Unavailable("{}", refusal(*growing));
}

Outcome DurableLedger::commit(const Transaction& transaction) {
  if (transaction.only_reads()) return ledger_.commit(transaction);
  if (!key_is_kept_) {
    const Outcome roster = ledger_.commit({.reads = {kRosterKey}});
    if (!roster.decided()) return {.verdict = Verdict::kNotSent, .reason = roster.reason};
    if (!roster.reads.front()) {
      return {.verdict = Verdict::kNotSent, .reason = "the ledger is being founded"};
    }
    key_is_kept_ = true;
  }
  Transaction guarded = transaction;
  const auto bar_with = [&](const char* key) {
    guarded.conditions.push_back(absent(key));
    guarded.reads.emplace_back(key);
  };
  bar_with(kGrowingKey);
  if (shows_to_clients(transaction)) bar_with(kClosedKey);
  Outcome outcome = ledger_.commit(guarded);
  for (; outcome.reads.size() > transaction.reads.size(); outcome.reads.pop_back()) {
    if (const auto& bar = outcome.reads.back()) {
      return {.verdict = Verdict::kNotSent,
              .reason = bar->key == kClosedKey ? kClosedNotice : refusal(*bar)};
    }
  }
  return outcome;
}

}  // namespace harrow
