// A member's way to a job's blobs and checkpoints: the ledger says who holds them now, and the
// store moves them. Everything blocks, and throws Unavailable when stopped.
#pragma once

#include <map>
#include <memory>

#include "schedule/messages.h"
#include "schedule/node_parts.h"

namespace harrow::schedule {

// A name on the store's disk. Whatever is there goes when this ends.
class ScratchFile {
 public:
  // Throws Unavailable, with the figures, if there is no room for `size` bytes.
  ScratchFile(Disk& disk, Bytes size) : path_(disk.reserve_scratch(size)) {}
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;
  ~ScratchFile();

  const Path& path() const { return path_; }

 private:
  Path path_;
};

// Neither the node nor its gang is at fault: the job must go back to an earlier point.
class CheckpointLost : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// The checkpoint may well be whole, and this node's links be at fault.
class CheckpointOutOfReach : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// It cannot be read without holders that have left the cluster. They may return with it.
class HoldersAway : public CheckpointOutOfReach {
 public:
  using CheckpointOutOfReach::CheckpointOutOfReach;
};

// These tasks' sums may be lost, or else this node's links be at fault.
class SumsOutOfReach : public Unavailable {
 public:
  SumsOutOfReach(std::string_view cause, std::vector<std::uint64_t> tasks)
      : Unavailable("{}", cause), tasks(std::move(tasks)) {}

  std::vector<std::uint64_t> tasks;
};

// Each holder of the job's network or plan has left the cluster, or answers that it has no copy.
class InputMissing : public Unavailable {
 public:
  InputMissing(std::string_view cause, std::string key)
      : Unavailable("{}", cause), key(std::move(key)) {}

  std::string key;  // Of its record.
};

// Is told, on any thread, how many bytes of a checkpoint have been read; and none between readers.
using OnRestored = std::function<void(std::optional<Bytes>)>;

// Serves JobFiles::drop_unlisted, so call it before the server starts.
void answer_drops(const NodeParts& parts);

class JobFiles {
 public:
  // Its sums are those of the plan with this Following::key_offset.
  JobFiles(const NodeParts& parts, JobId job, std::span<const Borrowed> gang, std::stop_token stop,
           std::uint64_t key_offset = 0);

  std::uint64_t number_of(std::uint64_t task) const { return key_offset_ + task; }  // In keys.

  struct Inputs {
    Plan plan;
    LeafFile leaf_file;  // It may read through this object.
  };
  // The plan must be the one with this hash. These five may throw InputMissing.
  Inputs fetch_inputs(const Digest& plan, const std::optional<Borrowed>& relay = {});
  Plan fetch_plan(const Digest& plan);
  Path fetch_plan_file(const Digest& plan);
  Path fetch_leaves(const Digest& plan);
  Path fetch_submission();
  // A sum that is kept as a blob. Unless this node holds it, it is put in `scratch`, so that
  // reading all of a job's sums takes the room of one. May throw SumsOutOfReach.
  Path fetch_sum(std::uint64_t task, const BlobRecord& committed, const ScratchFile& scratch);
  // The same for a blob that the ledger does not list, and that repair therefore leaves alone.
  Path fetch_unlisted(const BlobRecord& blob, const ScratchFile& scratch);
  // Asks the holders of such a blob to remove it. Any that does not keeps it until the job ends.
  void drop_unlisted(const BlobRecord& blob);
  // As keep(), for such a blob. If that fails, it takes back the copies that it has made.
  Content keep_unlisted(const ScratchFile& file);
  bool is_stopped() const { return stop_.stop_requested(); }

  // Reads through the local copies of the job's blobs, and removes damaged ones. False if any was.
  bool verify_copies();

  // Makes a sum or a result safe to commit: three nodes have synced it, unless it is small.
  Content keep(const ScratchFile& file, const WritersCheck& check,
               BlobKind kind = BlobKind::kRecomputable);

  // As BlobStore::put. If too few of `sample` take the file, it is offered to all that are staying.
  StoredBlob put(const Path& file, const std::vector<Peer>& sample, const WritersCheck& check,
                 BlobKind kind = BlobKind::kOther);

  // Has other nodes replace the holders that have been drained since they were chosen, if they can.
  StoredBlob leave_drained(const StoredBlob& stored, BlobKind kind = BlobKind::kOther);

  // Enough live nodes that are not being drained to choose holders from.
  std::vector<Peer> sample_staying_peers();
  // The same, or if the whole cluster is stopping, its voters, which go last.
  std::vector<Peer> sample_shard_holders();
  // As CaptureStore::protect. No holder outside the gang is being drained by the time that all have
  // their shards, so a drain that begins later finds them there, and waits for the checkpoint.
  CapturePlacement protect(const CheckpointId& checkpoint, Rank section, const BodySource& bytes,
                           std::vector<Peer> candidates);

  // Throws HoldersAway. Its reads throw CheckpointLost or CheckpointOutOfReach. This must outlive
  // it.
  std::unique_ptr<Checkpoint> open(
      const Manifest& manifest, OnRestored on_restored = [](auto) {});

  // Whether enough of them are live, and list their shards, for a restore to be worth trying.
  bool holders_answer(const Manifest& manifest);
  // That of its worst capture. Those in `silent` are not asked, and those that do not answer join
  // them.
  CaptureHealth ask_for_shards(const Manifest& first_placed, std::set<NodeId>& silent);
  // Whether a holder has checked its copy of the input with this key.
  bool is_held(const std::string& key);
  // By task: true if the sum is in the ledger itself or a holder has checked its copy, and false if
  // all answer that they have none. Those of which neither is known are left out.
  std::map<std::uint64_t, bool> ask_for_sums(const std::vector<std::uint64_t>& tasks);

 private:
  std::vector<Path> fetch_all(const std::vector<std::string>& keys,
                              const std::optional<Borrowed>& relay = {});
  std::optional<LeafFile> open_distant_leaves(const Digest& hash, const Plan& plan);
  std::vector<Peer> all_staying_peers();
  void check_not_missing(const std::string& key);
  std::vector<BlobRecord> read_records(const std::vector<std::string>& keys);
  std::vector<BlobRecord> records_in(const Reads& entries) const;
  std::vector<Peer> quickest_first(const std::vector<NodeId>& holders);
  std::vector<std::uint64_t> sums_lost_with(std::uint64_t task, const BlobRecord& record);
  std::vector<Peer> reachable_among(const std::set<NodeId>& holders);
  std::vector<Peer> live_among(std::set<NodeId> nodes);
  void add_unlisted(const std::set<NodeId>& holders, std::vector<Peer>& live);

  const NodeParts& parts_;
  const JobId job_;
  const std::span<const Borrowed> gang_;
  const std::stop_token stop_;
  const std::uint64_t key_offset_;
  // A job may have thousands of sums, so neither the ledger nor a slow holder may cost time at
  // each.
  std::map<NodeId, std::optional<Peer>> holders_of_sums_;  // None if it could not be reached.
  std::map<NodeId, Seconds> fetch_times_;  // When each was last the first to be asked.
  bool sums_have_moved_ = false;           // Or at least one was not found at once.
};

}  // namespace harrow::schedule
