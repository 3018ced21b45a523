// What a member's disk holds, read without starting etcd on it: once started, it could vote. And
// the few changes that a restart or a recovery makes to it, while no etcd runs there. All are
// durable.
#pragma once

#include <optional>

#include "base/file.h"
#include "ledger/etcd/member.h"

namespace harrow {

// Ordered as Raft orders logs: one that is not behind another holds all that the other committed.
struct LogPosition {
  std::uint64_t term = 0;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogSummary {
  MemberId owner;
  LogPosition end;
  LogIndex committed = 0;            // As far as this disk knows. It lags.
  Members settled;                   // The members as of `committed`.
  Members latest;                    // The members if the whole log commits.
  LogIndex last_change = 0;          // Where `latest` came about, if it differs from `settled`.
  std::uint64_t term = 0;            // The latest that its member has heard of.
  std::uint64_t term_of_change = 0;  // Of the entry at `last_change`.
  std::uint64_t cluster = 0;         // etcd's name for it.
};

// Consecutive entries of a log, as etcd encodes them.
struct LogEntries {
  LogIndex after = 0;
  std::vector<std::string> entries;
};

// Nothing if `data` holds no log. Throws Corrupt if it is damaged; any other error may pass.
std::optional<LogSummary> summarize_log(const Path& data);

// The entries that follow `after`, up to the first that makes them `enough` bytes. Throws
// Unavailable if the log does not hold the next one.
LogEntries read_entries(const Path& data, LogIndex after, Bytes enough);

// Does what a follower does with a leader's entries: it keeps those that it has, and replaces its
// own from the first that differs. The log must be known to agree with theirs up to `after`. Throws
// Corrupt if that would undo a committed entry, or leave a gap.
void append_entries(const Path& data, const LogEntries& more);

// Raises the member's term and its commit mark to at least these.
void raise_marks(const Path& data, std::uint64_t term, LogIndex committed);

// Appends the change that gives the log's owner this address.
void move_owner(const Path& data, const Address& node);

// Appends an entry that does nothing but give this member, if any, its URL, and marks it as
// committed.
void append_and_commit(const Path& data, LogPosition position,
                       const std::optional<Member>& updated);

// Begins a log without entries, in a `data` that has none. A leader will send its member the rest.
void create_empty_log(const Path& data, MemberId owner, std::uint64_t cluster);

// Begins the log of an empty ledger whose only voter is `owner`, in a `data` that has none.
void create_lone_log(const Path& data, const Member& owner, std::uint64_t cluster);

// Marks the whole log as committed. An etcd that starts alone drops what is not, and that may
// include writes which were acknowledged.
void commit_whole_log(const Path& data);

}  // namespace harrow
