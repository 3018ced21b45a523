// A backup's folder: docs/formats/backup.md. Its head names every other file by SHA-256, directly
// or through files of records, and is replaced in one step. So the folder always holds one whole
// backup or none, and any damage is found.
#pragma once

#include "ledger/archive/snapshot.h"
#include "schedule/messages.h"

namespace harrow::backup {

// One of the backup's files. A volume belongs to no job.
struct Piece {
  JobId job;
  Digest digest;
  Bytes size = 0;

  auto operator<=>(const Piece&) const = default;
};

inline Piece piece_of(const JobId& job, const BlobRecord& blob) {
  return {job, blob.digest, blob.size};
}

// A part of what an unfinished job has done. Any parts of one plan go together.
struct Work {
  std::map<std::uint64_t, Content> sums;  // By task.
  std::optional<schedule::Manifest> checkpoint;
  std::vector<Piece> captures;  // Of that checkpoint, in its order.
};

// A job, a token or a quota.
struct Item {
  archive::Snapshot snapshot;
  std::vector<Piece> work;  // Each holds a Work.
  std::set<Digest> lost;    // Blobs that no node could give.

  std::optional<JobId> job() const;
  bool is_unfinished_job() const { return job() && snapshot.stage == archive::kCreated; }
  std::string plan() const;  // Its hash. Empty unless it is an unfinished job.
  // Its leaves and plans, or its result, by their keys in the ledger.
  std::map<std::string, BlobRecord> blobs() const;
};

using Volume = std::vector<Item>;

struct Head {
  std::uint32_t format = 0;
  WallTime begun_at{};
  std::vector<Piece> volumes;
};

// A file is missing, or is not as it was written. Other refusals say nothing of its content.
class Damaged : public Refused {
 public:
  using Refused::Refused;
};

// What is wrong with the backup throws Refused. A failure of this node's access throws Unavailable.
class Folder {
 public:
  explicit Folder(const std::string& path);

  const Path& path() const { return path_; }
  Path path_of(const Piece& piece) const;

  bool has_head() const;
  // Of a later format than `of_cluster`, it may hold what some nodes would misread.
  Head read_head(std::uint32_t of_cluster) const;
  template <typename Record>
  Record read(const Piece& piece) const {
    return decode<Record>(read_records(piece));
  }
  // All that the item needs. Returns the number of its checkpoints.
  std::size_t visit_files(const Item& item, const std::function<void(const Piece&)>& visit) const;
  // Only that it is there, with its size.
  void require(const Piece& piece) const;
  Damaged damaged(const Path& file, std::string_view how) const;

  // Makes the folder, closed to other users.
  void prepare() const;
  // A new name for a file that is being written.
  Path draft_path() const;
  Piece write_records(const JobId& job, const std::string& bytes) const;
  Path draft_head(const Head& head) const;
  void commit(const Path& draft) const;  // Through a Claim.
  void for_each_file(const std::function<void(const Path&)>& visit) const;

 private:
  Path head_path() const;
  Path files() const;
  std::string read_records(const Piece& piece) const;
  [[noreturn]] void refuse_without_head() const;

  Path path_;
};

}  // namespace harrow::backup
