#include "ledger/etcd/log_summary.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "ledger/etcd/protobuf.h"
#include "ledger/etcd/wal.h"

namespace harrow {
namespace {

using protobuf::number_field;
using testing::ElementsAre;

std::string entry(std::uint64_t term, LogIndex index) {
  return number_field(2, term) + number_field(3, index);
}

class Log {
 public:
  // An entry for each of the terms.
  explicit Log(const std::vector<std::uint64_t>& terms) {
    std::filesystem::create_directories(wal());
    File::create(wal() / "0.wal");
    write(WalRecord::kIdentity, number_field(1, 7));
    for (LogIndex index = 0; const auto term : terms)
      write(WalRecord::kEntry, entry(term, ++index));
  }

  void write(WalRecord::Kind kind, const std::string& record) {
    Wal log(wal());
    while (log.next()) continue;
    log.append({WalRecord{kind, record}});
  }

  const Path& data() const { return folder_.path(); }
  LogSummary summary() const { return summarize_log(data()).value(); }

 private:
  Path wal() const { return data() / "member" / "wal"; }

  TemporaryFolder folder_;
};

TEST(LogCopy, EntriesThatNeverCommittedGiveWayToTheNewerLogs) {
  const Log newer({2, 2, 3}), longer({2, 2, 2, 2, 2});
  append_entries(longer.data(), read_entries(newer.data(), 0, MiB));
  EXPECT_EQ(longer.summary().end, (LogPosition{3, 3}));
  EXPECT_EQ(longer.summary().term, 3);
  EXPECT_THAT(read_entries(longer.data(), 1, MiB).entries, ElementsAre(entry(2, 2), entry(3, 3)));
}

// A copy may be interrupted, and the log must then have lost nothing that it acknowledged.
TEST(LogCopy, APartOfTheSameEntriesDoesNotShortenALog) {
  const Log newer({2, 2, 2, 2}), older({2, 2, 2});
  const LogEntries first = read_entries(newer.data(), 0, 1);
  ASSERT_EQ(first.entries.size(), 1);
  append_entries(older.data(), first);
  EXPECT_EQ(older.summary().end, (LogPosition{2, 3}));
}

TEST(LogCopy, NoCommittedEntryIsReplacedAndNoGapIsLeft) {
  const Log newer({2, 3, 3, 3}), other({2, 2});
  raise_marks(other.data(), 2, 2);
  EXPECT_THROW(append_entries(other.data(), read_entries(newer.data(), 0, MiB)), Corrupt);
  EXPECT_THROW(append_entries(other.data(), read_entries(newer.data(), 3, MiB)), Corrupt);
}

TEST(LogCopy, EntriesThatALeadersSnapshotSupersededAreNotHandedOut) {
  Log log({2, 2, 2, 2});
  log.write(WalRecord::kSnapshot, number_field(1, 3) + number_field(2, 3));
  log.write(WalRecord::kEntry, entry(3, 4));
  EXPECT_THROW(read_entries(log.data(), 2, MiB), Unavailable);
  EXPECT_THAT(read_entries(log.data(), 3, MiB).entries, ElementsAre(entry(3, 4)));
}

TEST(LogCopy, AClosingEntryCommitsTheLog) {
  const Log log({2, 2});
  append_and_commit(log.data(), {4, 3}, std::nullopt);
  append_and_commit(log.data(), {4, 3}, std::nullopt);
  EXPECT_EQ(log.summary().end, (LogPosition{4, 3}));
  EXPECT_EQ(log.summary().term, 4);
  EXPECT_EQ(log.summary().committed, 3);
}

// It would name no voters, or the wrong ones, and if it were the newest none would ever start.
TEST(LogSummaryTest, NoFlippedBitGoesUnseenButInThePadding) {
  const TemporaryFolder data;
  const Path folder = data.path() / "member" / "wal";
  std::filesystem::create_directories(folder.parent_path());
  create_empty_log(data.path(), {7}, 9);
  const auto state = [](std::uint64_t term) {
    return number_field(1, term) + number_field(2, 7) + number_field(3, 1);
  };
  const std::string command = protobuf::bytes_field(4, number_field(2, 1));
  const std::vector<std::string> records = {
      number_field(1, 0) + entry(1, 1),           state(1),
      number_field(1, 1) + entry(2, 2) + command, state(2),
      number_field(1, 0) + entry(2, 3) + command, number_field(1, 7) + number_field(2, 9)};
  Wal wal(folder);
  while (wal.next()) continue;
  wal.append({{WalRecord::kEntry, records[0]},
              {WalRecord::kState, records[1]},
              {WalRecord::kEntry, records[2]},
              {WalRecord::kState, records[3]},
              {WalRecord::kIdentity, records[5]},
              {WalRecord::kEntry, records[4]}});
  const auto reads_whole = [&] {
    try {
      const auto summary = summarize_log(data.path());
      return summary && summary->end.index == 3;
    } catch (const Corrupt&) {
      return false;
    }
  };
  ASSERT_TRUE(reads_whole());

  File file = File::reopen(files_in(folder, ".wal").at(0));
  const std::string sound = read_file(file.path());
  for (Bytes frame = 0; frame < sound.size();) {
    const Bytes end = frame + 8 + static_cast<unsigned char>(sound[frame]);
    for (Bytes bit = 8 * frame; bit < 8 * end; ++bit) {
      std::string flipped = sound;
      flipped[bit / 8] ^= 1 << bit % 8;
      file.write(0, std::as_bytes(std::span(flipped)));
      EXPECT_FALSE(reads_whole()) << "bit " << bit - 8 * frame << " of the frame at " << frame;
    }
    frame = round_up(end, 8);
  }
}

TEST(LogSummaryTest, ALogWhoseBeginningIsInNoSnapshotIsDamaged) {
  Log log({});
  log.write(WalRecord::kEntry, entry(2, 500));
  EXPECT_THROW(log.summary(), Corrupt);
}

}  // namespace
}  // namespace harrow
