#include "ledger/etcd/log_summary.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"
#include "ledger/etcd/member_messages.h"
#include "ledger/etcd/protobuf.h"
#include "ledger/etcd/wal.h"

namespace harrow {
namespace {

// The field numbers of etcd's records.
enum IdentityField { kOwner = 1, kCluster = 2 };
enum EntryField { kEntryKind = 1, kEntryTerm = 2, kEntryIndex = 3, kEntryData = 4 };
enum StateField { kTerm = 1, kVote = 2, kCommitted = 3 };
enum MarkerField { kMarkerIndex = 1, kMarkerTerm = 2 };
enum ChangeField { kChangeKind = 2, kChangedMember = 3, kChangeDetails = 4 };
enum SnapshotFileField { kFileChecksum = 1, kFileContent = 2 };
enum SnapshotField { kStore = 1, kPlace = 2 };
enum PlaceField { kPlaceIndex = 2, kPlaceTerm = 3 };

constexpr std::uint64_t kMembershipEntry = 1;
enum ChangeKind { kAddVoter = 0, kRemove = 1, kUpdate = 2, kAddLearner = 3 };

struct Replay {
  MemberId owner;
  std::uint64_t cluster = 0;
  LogPosition end;
  std::uint64_t term = 0;
  std::uint64_t vote = 0;
  LogIndex committed = 0;
  std::map<LogIndex, std::string> changes;
  std::map<LogIndex, std::uint64_t> terms;  // Where each run of one term's entries begins.
  // The entries up to here are missing, or were superseded by a leader's snapshot.
  LogIndex superseded = 0;
  LogIndex missing = 0;           // Those up to here are in no file of the log.
  std::set<std::string> markers;  // The names of the snapshots that were written whole.

  // Zero if there is no such entry.
  std::uint64_t term_at(LogIndex index) const {
    const auto next = terms.upper_bound(index);
    return next == terms.begin() || index > end.index ? 0 : std::prev(next)->second;
  }
};

// An entry replaces any earlier one at its index, and all that followed that one.
void take_entry(const protobuf::Message& entry, Replay& log) {
  const LogPosition at{entry.number[kEntryTerm], entry.number[kEntryIndex]};
  if (at.index > log.end.index + 1) {
    log.superseded = log.missing = at.index - 1;
    log.terms.clear();
  }
  log.terms.erase(log.terms.lower_bound(at.index), log.terms.end());
  if (log.terms.empty() || log.terms.rbegin()->second != at.term) log.terms[at.index] = at.term;
  log.changes.erase(log.changes.lower_bound(at.index), log.changes.end());
  if (entry.number[kEntryKind] == kMembershipEntry) log.changes[at.index] = entry.bytes[kEntryData];
  log.end = at;
}

// No checksum covers a record's kind. But its data fit no other kind that is one bit away.
bool fits_its_kind(const WalRecord& record, const protobuf::Message& fields,
                   std::string_view identity) {
  if (record.kind == WalRecord::kChain || record.data.empty()) {
    return record.kind == WalRecord::kChain && record.data.empty();
  }
  if (identity.empty()) return record.kind == WalRecord::kIdentity;
  if (record.data == identity) return record.kind == WalRecord::kIdentity;
  const bool has_data = !fields.bytes[kEntryData].empty();
  const std::uint64_t entry_kind = fields.number[kEntryKind];
  if (record.kind == WalRecord::kEntry) return entry_kind == 0 || has_data;
  if (record.kind == WalRecord::kState) return fields.number[kTerm] > 0 && !has_data;
  return record.kind == WalRecord::kSnapshot;
}

Replay replay(Wal& wal) {
  Replay log;
  std::string identity;
  while (const auto record = wal.next()) {
    const protobuf::Message fields = protobuf::parse(record->data);
    if (!fits_its_kind(*record, fields, identity)) {
      throw Corrupt("etcd's log has a record of the wrong kind, {}, after entry {}", record->kind,
                    log.end.index);
    }
    if (record->kind == WalRecord::kIdentity) {
      identity = record->data;
      log.owner = {fields.number[kOwner]};
      log.cluster = fields.number[kCluster];
    } else if (record->kind == WalRecord::kState) {
      log.term = fields.number[kTerm];
      log.vote = fields.number[kVote];
      log.committed = fields.number[kCommitted];
    } else if (record->kind == WalRecord::kEntry) {
      take_entry(fields, log);
    } else if (record->kind == WalRecord::kSnapshot) {
      const LogIndex index = fields.number[kMarkerIndex];
      log.markers.insert(fmt::format("{:016x}-{:016x}", fields.number[kMarkerTerm], index));
      if (log.term_at(index) != fields.number[kMarkerTerm]) {
        log.superseded = std::max(log.superseded, index);
      }
    }
  }
  return log;
}

// A vote holds for one term only.
std::string raised_state(const Replay& log, std::uint64_t term, LogIndex committed) {
  term = std::max({term, log.term, log.end.term});
  return protobuf::number_field(kTerm, term) +
         protobuf::number_field(kVote, term == log.term ? log.vote : 0) +
         protobuf::number_field(kCommitted, std::max(committed, log.committed));
}

struct Snapshot {
  LogPosition position;
  Members members;
};

Snapshot read_snapshot(const Path& path) {
  const std::string bytes = read_file(path);
  const protobuf::Message file = protobuf::parse(bytes);
  if (bytes.empty() || etcd_checksum(file.bytes[kFileContent]) != file.number[kFileChecksum]) {
    throw Corrupt("{} fails its checksum", path.string());
  }
  const protobuf::Message snapshot = protobuf::parse(file.bytes[kFileContent]);
  const protobuf::Message place = protobuf::parse(snapshot.bytes[kPlace]);
  return {{place.number[kPlaceTerm], place.number[kPlaceIndex]},
          etcd::read_snapshot_members(snapshot.bytes[kStore])};
}

// As in etcd, one that the log does not name, or that is beyond the commit mark, does not count: it
// was being written or received when the member stopped.
Snapshot newest_snapshot(const Path& folder, const Replay& log) {
  const std::vector<Path> paths = files_in(folder, ".snap");
  for (const Path& path : std::views::reverse(paths)) {
    if (!log.markers.contains(path.stem())) continue;
    const Snapshot snapshot = read_snapshot(path);
    if (snapshot.position.index <= std::max(log.committed, log.missing)) return snapshot;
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
  if (present && kind == kUpdate) {
    if (auto updated = etcd::read_added_member(change.bytes[kChangeDetails])) {
      at->node = updated->node;
      at->bypassed = updated->bypassed;
    }
  }
  const bool has_learner = std::ranges::any_of(members, &Member::learner);
  if (!present && (kind == kAddVoter || (kind == kAddLearner && !has_learner))) {
    if (auto added = etcd::read_added_member(change.bytes[kChangeDetails])) {
      members.insert(at, *added);
    }
  }
}

std::string encode_entry(LogPosition position, const std::optional<Member>& updated,
                         ChangeKind kind = kUpdate) {
  const std::string place = protobuf::number_field(kEntryTerm, position.term) +
                            protobuf::number_field(kEntryIndex, position.index);
  if (!updated) return place;
  const std::string change = protobuf::number_field(kChangeKind, kind) +
                             protobuf::number_field(kChangedMember, updated->id.value) +
                             protobuf::bytes_field(kChangeDetails, etcd::member_record(*updated));
  return protobuf::number_field(kEntryKind, kMembershipEntry) + place +
         protobuf::bytes_field(kEntryData, change);
}

}  // namespace

std::optional<LogSummary> summarize_log(const Path& data) {
  Wal wal(data / "member" / "wal");
  const Replay log = replay(wal);
  if (log.owner == MemberId{}) return std::nullopt;
  const Snapshot base = newest_snapshot(data / "member" / "snap", log);
  // The changes of members in between would be missed.
  if (base.position.index < log.missing) {
    throw Corrupt("{} has no snapshot that reaches entry {}", data.string(), log.missing);
  }
  LogSummary summary{.owner = log.owner,
                     .end = std::max(log.end, base.position),
                     .committed = log.committed,
                     .settled = base.members,
                     .latest = base.members,
                     .term = log.term,
                     .cluster = log.cluster};
  for (const auto& [index, change] : log.changes) {
    if (index <= base.position.index) continue;
    if (index <= log.committed) change_members(change, summary.settled);
    change_members(change, summary.latest);
    summary.last_change = index;
    summary.term_of_change = log.term_at(index);
  }
  return summary;
}

LogEntries read_entries(const Path& data, LogIndex after, Bytes enough) {
  Wal whole(data / "member" / "wal");
  const Replay log = replay(whole);
  if (after < log.superseded || after >= log.end.index) {
    throw Unavailable("the log in {} does not hold entry {}", data.string(), after + 1);
  }
  LogEntries found{after};
  Bytes size = 0;
  Wal wal(data / "member" / "wal");
  while (const auto record = wal.next()) {
    if (record->kind != WalRecord::kEntry) continue;
    const protobuf::Message entry = protobuf::parse(record->data);
    const LogIndex wanted = after + found.entries.size() + 1;
    if (entry.number[kEntryIndex] != wanted || entry.number[kEntryTerm] != log.term_at(wanted)) {
      continue;
    }
    size += found.entries.emplace_back(record->data).size();
    if (size >= enough) break;
  }
  return found;
}

void append_entries(const Path& data, const LogEntries& more) {
  Wal wal(data / "member" / "wal");
  const Replay log = replay(wal);
  if (more.after > std::max(log.end.index, log.committed)) {
    throw Corrupt("the log in {} ends before entry {}", data.string(), more.after);
  }
  std::vector<WalRecord> records;
  std::uint64_t term = 0;
  for (LogIndex index = more.after; const std::string& encoded : more.entries) {
    term = protobuf::parse(encoded).number[kEntryTerm];
    const std::uint64_t own = log.term_at(++index);
    if (records.empty() && (own == term || index <= std::min(log.superseded, log.committed))) {
      continue;
    }
    if (index <= log.committed) {
      throw Corrupt("the log in {} has committed another entry {}", data.string(), index);
    }
    records.push_back({WalRecord::kEntry, encoded});
  }
  if (records.empty()) return;
  // The term goes first, so that a crash never leaves entries from a term that is still to come.
  const std::string state = raised_state(log, term, 0);
  records.insert(records.begin(), {WalRecord::kState, state});
  wal.append(records);
}

void raise_marks(const Path& data, std::uint64_t term, LogIndex committed) {
  Wal wal(data / "member" / "wal");
  const Replay log = replay(wal);
  if (term <= log.term && committed <= log.committed) return;
  const std::string state = raised_state(log, term, committed);
  wal.append({WalRecord{WalRecord::kState, state}});
}

void move_owner(const Path& data, const Address& node) {
  const LogSummary log = summarize_log(data).value();
  const LogPosition next{log.end.term, log.end.index + 1};
  append_entries(data, {log.end.index, {encode_entry(next, Member{log.owner, node})}});
}

void append_and_commit(const Path& data, LogPosition position,
                       const std::optional<Member>& updated) {
  append_entries(data, {position.index - 1, {encode_entry(position, updated)}});
  raise_marks(data, position.term, position.index);
}

void create_empty_log(const Path& data, MemberId owner, std::uint64_t cluster) {
  const Path folder = data / "member" / "wal";
  std::filesystem::create_directory(folder);
  File::create(folder / fmt::format("{0:016x}-{0:016x}.wal", 0));
  const std::string identity =
      protobuf::number_field(kOwner, owner.value) + protobuf::number_field(kCluster, cluster);
  const std::string start =
      protobuf::number_field(kMarkerIndex, 0) + protobuf::number_field(kMarkerTerm, 0);
  Wal(folder).append(
      {{WalRecord::kChain, ""}, {WalRecord::kIdentity, identity}, {WalRecord::kSnapshot, start}});
  sync_folder(folder);
  sync_folder(folder.parent_path());
}

void create_lone_log(const Path& data, const Member& owner, std::uint64_t cluster) {
  create_empty_log(data, owner.id, cluster);
  append_entries(data, {0, {encode_entry({.term = 1, .index = 1}, owner, kAddVoter)}});
  commit_whole_log(data);
}

void commit_whole_log(const Path& data) {
  const LogPosition end = summarize_log(data).value().end;
  raise_marks(data, end.term, end.index);
}

}  // namespace harrow
