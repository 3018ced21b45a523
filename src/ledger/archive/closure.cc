#include "ledger/archive/closure.h"

#include "ledger/durable_ledger.h"
#include "ledger/entries.h"

namespace harrow::archive {
namespace {

bool is_closed_at(Stage stage) {
  return stage % 2 == 1;
}

}  // namespace

Transaction closure_at(Stage stage) {
  if (is_closed_at(stage)) return {.puts = {{kClosedKey, ""}}};
  return {.puts = {{kOpenedKey, ""}}, .deletes = {kClosedKey}};
}

Transaction changing_closure(Ledger& ledger, bool closed) {
  const Stage stage = decode_entry<Stage>(ledger.get(kClosureStageKey)).value_or(kUnknown);
  if (is_closed_at(stage) == closed) return closure_at(stage);
  Transaction change = closure_at(stage + 1);
  change.puts.push_back({kClosureStageKey, encode(stage + 1)});
  change.puts.push_back(due_mark(kClosure));
  return change;
}

}  // namespace harrow::archive
