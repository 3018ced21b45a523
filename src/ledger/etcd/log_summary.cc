#include "ledger/etcd/log_summary.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/error.h"
#include "ledger/etcd/member_messages.h"
#include "ledger/etcd/protobuf.h"
#include "ledger/etcd/wal.h"

namespace harrow {
namespace {

// The field numbers of etcd's records.
enum IdentityField { kOwner = 1 };
enum EntryField { kEntryKind = 1, kEntryTerm = 2, kEntryIndex = 3, kEntryData = 4 };
enum StateField { kTerm = 1, kVote = 2, kCommitted = 3 };
enum ChangeField { kChangeKind = 2, kChangedMember = 3, kChangeDetails = 4 };
enum SnapshotFileField { kFileChecksum = 1, kFileContent = 2 };
enum SnapshotField { kStore = 1, kPlace = 2 };
enum PlaceField { kPlaceIndex = 2, kPlaceTerm = 3 };

constexpr std::uint64_t kMembershipEntry = 1;
enum ChangeKind { kAddVoter = 0, kRemove = 1, kUpdate = 2, kAddLearner = 3 };

struct Replay {
  MemberId owner;
  LogPosition end;
  std::uint64_t term = 0;
  std::uint64_t vote = 0;
  LogIndex committed = 0;
  std::map<LogIndex, std::string> changes;
};

Replay replay(Wal& wal) {
  Replay log;
  while (const auto record = wal.next()) {
    const protobuf::Message fields = protobuf::parse(record->data);
    if (record->kind == WalRecord::kIdentity) {
      log.owner = {fields.number[kOwner]};
    } else if (record->kind == WalRecord::kState) {
      log.term = fields.number[kTerm];
      log.vote = fields.number[kVote];
      log.committed = fields.number[kCommitted];
    } else if (record->kind == WalRecord::kEntry) {
      // An entry replaces any earlier one at its index, and all that followed that one.
      log.end = {fields.number[kEntryTerm], fields.number[kEntryIndex]};
      log.changes.erase(log.changes.lower_bound(log.end.index), log.changes.end());
      if (fields.number[kEntryKind] == kMembershipEntry) {
        log.changes[log.end.index] = fields.bytes[kEntryData];
      }
    }
  }
  return log;
}

struct Snapshot {
  LogPosition position;
  Members members;
};

// A snapshot beyond the commit mark was being received when the member stopped. etcd ignores it.
Snapshot newest_snapshot(const Path& folder, LogIndex committed) {
  const std::vector<Path> paths = files_in(folder, ".snap");
  for (const Path& path : std::views::reverse(paths)) {
    const std::string bytes = read_file(path);
    const protobuf::Message file = protobuf::parse(bytes);
    if (etcd_checksum(file.bytes[kFileContent]) != file.number[kFileChecksum]) {
      throw Corrupt("{} fails its checksum", path.string());
    }
    const protobuf::Message snapshot = protobuf::parse(file.bytes[kFileContent]);
    const protobuf::Message place = protobuf::parse(snapshot.bytes[kPlace]);
    if (bytes.empty() || place.number[kPlaceIndex] > committed) continue;
    return {{place.number[kPlaceTerm], place.number[kPlaceIndex]},
            etcd::read_snapshot_members(snapshot.bytes[kStore])};
  }
  return {};
}

// As etcd does: a second learner, or the promotion of a member that has gone, changes nothing.
void change_members(std::string_view encoded, Members& members) {
  const protobuf::Message change = protobuf::parse(encoded);
  const MemberId id{change.number[kChangedMember]};
  const auto at = std::ranges::lower_bound(members, id, {}, &Member::id);
  const bool present = at != members.end() && at->id == id;
  const std::uint64_t kind = change.number[kChangeKind];
  if (present && kind == kRemove) members.erase(at);
  if (present && kind == kAddVoter) at->learner = false;
  const bool has_learner = std::ranges::any_of(members, &Member::learner);
  if (!present && (kind == kAddVoter || (kind == kAddLearner && !has_learner))) {
    if (auto added = etcd::read_added_member(change.bytes[kChangeDetails])) {
      members.insert(at, *added);
    }
  }
}

}  // namespace

std::optional<LogSummary> summarize_log(const Path& data) {
  Wal wal(data / "member" / "wal");
  const Replay log = replay(wal);
  if (log.owner == MemberId{}) return std::nullopt;
  const Snapshot base = newest_snapshot(data / "member" / "snap", log.committed);
  LogSummary summary{.owner = log.owner,
                     .end = std::max(log.end, base.position),
                     .committed = log.committed,
                     .settled = base.members,
                     .latest = base.members};
  for (const auto& [index, change] : log.changes) {
    if (index <= base.position.index) continue;
    if (index <= log.committed) change_members(change, summary.settled);
    change_members(change, summary.latest);
    summary.last_change = index;
  }
  return summary;
}

void commit_whole_log(const Path& data) {
  Wal wal(data / "member" / "wal");
  const Replay log = replay(wal);
  const LogIndex end = summarize_log(data).value().end.index;
  const std::string state = protobuf::number_field(kTerm, std::max(log.term, log.end.term)) +
                            protobuf::number_field(kVote, log.vote) +
                            protobuf::number_field(kCommitted, end);
  wal.append({WalRecord::kState, state});
}

}  // namespace harrow
