#include "ledger/lineage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/durable_ledger.h"
#include "ledger/entries.h"

namespace harrow {

void Lineage::check(Ledger& ledger) {
  follow(ledger);
  require_durable(ledger);
}

void Lineage::follow(Ledger& ledger) {
  if (!known_) load();
  std::vector<std::string> keys = {kRosterKey};
  for (const Member& member : known_->members) keys.push_back(member_key(member.id));
  const auto entries = ledger.get_all(std::move(keys));
  if (!entries[0] && !known_->members.empty()) throw Unavailable("the ledger has no roster yet");
  const Roster roster = decode_entry<Roster>(entries[0]).value_or(Roster{});
  const bool had_all = std::all_of(entries.begin() + 1, entries.end(),
                                   [](const auto& entry) { return entry.has_value(); });
  if (roster.era == known_->era ? !had_all : roster.era < known_->era) {
    const Unavailable error(
        "the ledger at {} is another history than the one that this node knew, which was at {}; "
        "the "
        "node deletes nothing meanwhile: see docs/operations.md",
        roster.leader.text(), known_->leader.text());
    if (!std::exchange(warned_, true)) spdlog::error("{}", error.what());
    throw error;
  }
  if (roster.era == known_->era && roster.members == known_->members) return;
  known_ = roster;
  try {
    write_file_durably(file_, encode(roster));
  } catch (const Unavailable& error) {
    // A full disk is the one that most needs its garbage collected.
    spdlog::warn("the ledger's lineage is kept in memory only: {}", error.what());
  }
}

void Lineage::load() {
  try {
    known_ = std::filesystem::exists(file_) ? decode<Roster>(read_file(file_)) : Roster{};
  } catch (const Corrupt&) {
    known_.emplace();
  }
}

}  // namespace harrow
