#include "ledger/archive/salvage.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "ledger/durable_ledger.h"

namespace harrow::archive {
namespace {

constexpr char kSalvaged[] = "archive/salvaged/";
// Up to format 8: what a recovery had counted as missing, in words and in numbers.
constexpr char kMissingKey[] = "archive/missing";
constexpr char kExpectedKey[] = "archive/expected";

}  // namespace

Put salvage_mark(Doubt doubt, std::string words) {
  return {fmt::format("{}{}", kSalvaged, doubt == Doubt::kLogs ? "logs" : "files"),
          std::move(words)};
}

std::string read_salvage_mark(Ledger& ledger) {
  std::vector<std::string> doubts;
  ledger.scan(kSalvaged, [&](Entry entry) { doubts.push_back(std::move(entry.value)); });
  if (const auto missing = ledger.get(kMissingKey); missing && !missing->value.empty()) {
    doubts.push_back(fmt::format("at least {} could not be restored", missing->value));
  }
  return fmt::format("{}", fmt::join(doubts, "; "));
}

void clear_salvage_mark(Ledger& ledger) {
  const Outcome outcome = ledger.commit_or_throw({.conditions = {absent(kRestoringKey)},
                                                  .deletes = {kMissingKey, kExpectedKey},
                                                  .prefix_deletes = {kSalvaged}});
  if (!outcome.committed()) throw Unavailable("{}", kRestoringNotice);
}

}  // namespace harrow::archive
