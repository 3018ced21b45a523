#include "ledger/format_key.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/version.h"
#include "ledger/entries.h"
#include "ledger/nodes/keys.h"
#include "ledger/roster.h"

namespace harrow {
namespace {

bool is_own_format(const Entry& entry) {
  return decode<Version>(entry.value).format == own_version().format;
}

bool was_overruled(const Entry& entry) {
  return entry.modified != entry.created;
}

// Ends every lease, and deletes what else a node writes of its own accord. No node of our format
// registers before the roster is there. Returns whether it found anything.
bool remove_strangers(Ledger& ledger) {
  std::vector<Entry> entries;
  ledger.scan("", [&](Entry entry) { entries.push_back(std::move(entry)); });
  if (std::ranges::count(entries, kRosterKey, &Entry::key) > 0) return false;
  bool found = false;
  for (const Entry& entry : entries) {
    if (entry.lease != LeaseId{}) {
      ledger.revoke_lease(entry.lease);
    } else if (entry.key.starts_with(kKnownPrefix) || entry.key.starts_with(kRatesPrefix)) {
      ledger.commit_or_throw({.conditions = {absent(kRosterKey)}, .deletes = {entry.key}});
    } else {
      continue;
    }
    found = true;
  }
  return found;
}

}  // namespace

void require_own_format(const Entry& entry) {
  if (is_own_format(entry)) return;
  const auto founder = decode<Version>(entry.value);
  throw Incompatible(
      "this node runs Harrow {}, but its cluster was founded by {}; install a release of format {}",
      own_version().text(), founder.text(), founder.format);
}

void agree_on_format(Ledger& ledger) {
  std::optional<Entry> entry = ledger.get(kFormatKey);
  if (!entry) {
    const Outcome outcome = ledger.commit_or_throw(
        {.conditions = {absent(kFormatKey)}, .puts = {{kFormatKey, encode(own_version())}}});
    if (outcome.committed()) return;
    entry = ledger.get(kFormatKey);
  }
  if (is_own_format(entry.value()) && !was_overruled(*entry)) return;
  const Reads reads = ledger.get_all({kFormatKey, kRosterKey});
  if (!reads[1]) throw Unavailable("the ledger is being founded");
  require_own_format(reads[0].value());
}

bool FormatClaim::settle(Ledger& ledger) try {
  const Reads reads = ledger.get_all({kFormatKey, kRosterKey});
  if (reads[1]) return true;
  const std::optional<Entry>& entry = reads[0];
  if (!entry || !is_own_format(*entry)) {
    if (entry) {
      spdlog::warn("a node of Harrow {} has reached the new ledger first, and is turned away",
                   decode<Version>(entry->value).text());
    }
    const Outcome outcome =
        ledger.commit_or_throw({.conditions = {unchanged(kFormatKey, entry), absent(kRosterKey)},
                                .puts = {{kFormatKey, encode(own_version())}}});
    return !entry && outcome.committed();
  }
  if (!was_overruled(*entry)) return true;
  if (remove_strangers(ledger) || !quiet_since_) {
    quiet_since_ = Clock::now();
    return false;
  }
  return Clock::now() >= *quiet_since_ + quiet_time_;
} catch (const Unavailable& error) {
  spdlog::debug("settling the ledger's format: {}", error.what());
  return false;
}

}  // namespace harrow
