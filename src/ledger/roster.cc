#include "ledger/roster.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace harrow {

RosterKeeper::RosterKeeper(Path file) : file_(std::move(file)) {
  try {
    roster_ = decode<Roster>(read_file(file_));
  } catch (const Error& error) {
    spdlog::debug("no roster is known: {}", error.what());
  }
}

std::optional<Roster> RosterKeeper::get() const {
  std::lock_guard lock(mutex_);
  return roster_;
}

void RosterKeeper::hear(const Roster& roster) {
  std::lock_guard lock(writing_);
  if (const auto known = get(); !known || roster.newer_than(*known)) keep(roster);
}

std::optional<Roster> RosterKeeper::refresh(Ledger& ledger) {
  const auto before = get();
  const auto entry = ledger.get(kRosterKey);
  if (!entry) return std::nullopt;
  const auto roster = decode<Roster>(entry->value);
  std::lock_guard lock(writing_);
  const auto known = get();
  // One that was heard during the read may well be newer.
  if (known != roster && (known == before || roster.newer_than(*known))) keep(roster);
  return roster;
}

void RosterKeeper::keep(const Roster& roster) {
  try {
    write_file_durably(file_, encode(roster));
  } catch (const Unavailable& error) {
    spdlog::warn("the roster is kept in memory only: {}", error.what());
  }
  std::lock_guard lock(mutex_);
  roster_ = roster;
}

}  // namespace harrow
