// Writing a backup, and adding one to a cluster: docs/backup.md. Each runs on one node, which reads
// and writes the records, and has all nodes move the files (errands.h).
//
// Both may be repeated after any failure. They throw Refused if the folder will not do, and
// Unavailable if another try may succeed.
#pragma once

#include "node/archive/writer.h"
#include "node/backup/folder.h"
#include "schedule/node_parts.h"

namespace harrow::backup {

// What a backup holds, or what a restore has added.
struct Summary {
  std::uint64_t jobs = 0;
  std::uint64_t unfinished_jobs = 0;  // Among those.
  std::uint64_t checkpoints = 0;
  std::uint64_t tokens = 0;
  std::uint64_t quotas = 0;
  Bytes bytes = 0;
  // Inputs and results that no node could give to the backup. One that closes the cluster also
  // counts each job whose saved work it lacks, and one for `unrecovered`, since the nodes' disks
  // then have more than it.
  std::uint64_t lost_files = 0;
  std::uint64_t left_out = 0;  // Jobs that a restore could not add.

  bool closed = false;
  std::string unrecovered;  // The mark of a salvaged ledger, in words.

  struct Concerned {
    std::string names;  // As many as fit kMostNameBytes.
    std::uint64_t jobs = 0;
    std::uint64_t unnamed = 0;
  };
  std::map<std::string, Concerned> troubles;

  void count(const archive::Snapshot& snapshot);
  void warn(const JobId& job, const std::string& trouble);
  std::vector<std::string> warnings() const;  // One for each trouble, with all its jobs.
};

struct Options {
  // A job that has not saved by then is taken at its last checkpoint.
  Seconds time_to_save{};
  // The cluster confirms nothing that the backup lacks: it is closed while it is read, and stays so
  // if the backup is written. If that fails, or its node does, the cluster is open again.
  bool closes = false;
};

// It has all that was confirmed before this call. It replaces an earlier backup in the folder only
// if the cluster has all that was in that.
Summary write_backup(const NodeParts& parts, const Folder& folder, const Options& options,
                     const std::stop_token& stop);

// Opens a cluster that a backup has closed. For `call`, see ledger/calls.h.
void reopen(Ledger& ledger, const std::string& call, const std::stop_token& stop);

// Reads the whole backup through, and compares it with the cluster, before it changes anything. A
// job that it cannot add is left out, and keeps nothing else from being added.
Summary restore_backup(const NodeParts& parts, const archive::Writer& archive, const Folder& folder,
                       const std::stop_token& stop);

// The mark of a salvaged ledger (ledger/archive/salvage.h), in words. Empty if there is none.
std::string describe_unrecovered(Ledger& ledger);

// From `harrow doctor`.
struct AskWhatIsUnrecovered {
  static constexpr char kName[] = "ask-what-is-unrecovered";
  using Reply = std::string;
};

// The ledger's snapshot of each of these.
std::vector<archive::Snapshot> read_snapshots(Ledger& ledger,
                                              std::span<const archive::Subject> subjects);
std::vector<archive::Snapshot> read_snapshots(Ledger& ledger, const Volume& items);

}  // namespace harrow::backup
