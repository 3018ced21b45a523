// What a member's disk holds, read without starting etcd on it: once started, it could vote.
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
  LogIndex committed = 0;    // As far as this disk knows. It lags.
  Members settled;           // The members as of `committed`.
  Members latest;            // The members if the whole log commits.
  LogIndex last_change = 0;  // Where `latest` came about, if it differs from `settled`.
};

// Nothing if `data` holds no log. Throws Corrupt or Unavailable if it cannot be read.
std::optional<LogSummary> summarize_log(const Path& data);

// Marks the whole log as committed. An etcd that starts alone drops what is not, and that may
// include writes which were acknowledged.
void commit_whole_log(const Path& data);

}  // namespace harrow
