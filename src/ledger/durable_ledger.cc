#include "ledger/durable_ledger.h"

#include "ledger/entries.h"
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
  guarded.conditions.push_back(absent(kGrowingKey));
  guarded.reads.push_back(kGrowingKey);
  Outcome outcome = ledger_.commit(guarded);
  if (outcome.reads.empty()) return outcome;
  if (const auto& growing = outcome.reads.back()) {
    return {.verdict = Verdict::kNotSent, .reason = refusal(*growing)};
  }
  outcome.reads.pop_back();
  return outcome;
}

}  // namespace harrow
