#include "ledger/archive/closure.h"

#include <algorithm>

#include "base/version.h"
#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/format_key.h"
#include "ledger/roster.h"

namespace harrow::archive {
namespace {

bool is_closed_at(Stage stage) {
  return stage % 2 == 1;
}

// It is above all stages of earlier eras, which a recovery may have missed.
Stage first_stage_of_era(Ledger& ledger) {
  constexpr int kBitsWithinEra = 24;
  const Reads reads = ledger.get_all({kFormatKey, kRosterKey});
  const auto version = decode_entry<Version>(reads[0]);
  if (!version || version->format < kFirstFormatThatCloses) return kUnknown;
  return Stage{decode_entry<Roster>(reads[1]).value_or(Roster{}).era} << kBitsWithinEra;
}

}  // namespace

Transaction closure_at(Stage stage) {
  if (is_closed_at(stage)) return {.puts = {{kClosedKey, ""}}};
  return {.puts = {{kOpenedKey, ""}}, .deletes = {kClosedKey}};
}

Transaction changing_closure(Ledger& ledger, bool closed) {
  const Stage stage = decode_entry<Stage>(ledger.get(kClosureStageKey)).value_or(kUnknown);
  Stage next = std::max(stage, first_stage_of_era(ledger));
  next += is_closed_at(next) != closed;
  Transaction change = closure_at(next);
  if (next == stage) return change;
  change.puts.push_back({kClosureStageKey, encode(next)});
  change.puts.push_back(due_mark(kClosure));
  return change;
}

}  // namespace harrow::archive
