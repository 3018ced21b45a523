// Any records in etcd's log and snapshot, with the checksums that they need, then any bytes after
// them.
#include "ledger/etcd/log_summary.h"

#include "base/fuzz/target.h"
#include "ledger/etcd/protobuf.h"
#include "ledger/etcd/wal.h"

namespace harrow::fuzz {
namespace {

using protobuf::bytes_field;
using protobuf::number_field;

struct DiskContent {
  std::vector<std::pair<std::uint8_t, std::string>> records;  // Kind and data.
  std::string snapshot;
  std::string tail;
};

constexpr std::size_t kMostRecords = 32;

void write_disk(const DiskContent& disk) {
  if (disk.records.size() > kMostRecords) throw Corrupt("too many records to write quickly");
  const Path log = write_scratch("member/wal/0.wal", "");
  for (const auto& [kind, data] : disk.records) {
    Wal wal(log.parent_path());
    while (wal.next()) continue;
    wal.append({WalRecord{kind, data}});
  }
  write_scratch("member/wal/0.wal", read_file(log) + disk.tail);
  write_scratch("member/snap/0000000000000001-0000000000000001.snap",
                number_field(1, etcd_checksum(disk.snapshot)) + bytes_field(2, disk.snapshot));
}

std::string member_json(std::uint64_t id, std::string_view quote) {
  const std::string url = tagged_peer_url({.node = {"127.0.0.1", 7000}, .tag = id});
  return fmt::format("{{{0}id{0}:{1},{0}peerURLs{0}:[{0}{2}{0}]}}", quote, id, url);
}

}  // namespace

std::vector<std::string> seeds() {
  const std::string change =
      number_field(2, 0) + number_field(3, 9) + bytes_field(4, member_json(9, "\""));
  const std::string entry =
      number_field(1, 1) + number_field(2, 1) + number_field(3, 2) + bytes_field(4, change);
  const std::string store = R"({"Root":{"Children":{"0":{"Children":{"members":{"Children":{"7":)"
                            R"({"Children":{"raftAttributes":{"Value":")" +
                            member_json(7, "\\\"") + "\"}}}}}}}}}}";
  return {without_checksum(DiskContent{
      .records = {{WalRecord::kIdentity, number_field(1, 7)},
                  {WalRecord::kSnapshot, number_field(1, 1) + number_field(2, 1)},
                  {WalRecord::kEntry, entry},
                  {WalRecord::kState, number_field(1, 1) + number_field(3, 1)}},
      .snapshot = bytes_field(1, store) + bytes_field(2, number_field(2, 1) + number_field(3, 1)),
      .tail = std::string(16, '\0')})};
}

bool run(std::string_view input) {
  try {
    write_disk(decode<DiskContent>(with_checksum(input)));
    const std::optional<LogSummary> before = summarize_log(scratch_folder());
    if (!before) return false;
    commit_whole_log(scratch_folder());
    HARROW_CHECK(summarize_log(scratch_folder()).value().committed ==
                 std::max(before->committed, before->end.index));
    return true;
  } catch (const Corrupt&) {
    return false;
  }
}

}  // namespace harrow::fuzz
