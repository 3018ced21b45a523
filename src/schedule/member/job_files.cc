#include "schedule/member/job_files.h"

#include <algorithm>

#include "ledger/jobs/keys.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

class StoredCheckpoint : public Checkpoint {
 public:
  StoredCheckpoint(const Manifest& manifest, std::unique_ptr<CaptureReader> reader)
      : position_(manifest.position),
        gang_size_(manifest.captures.size()),
        reader_(std::move(reader)) {}

  Position position() const override { return position_; }
  Rank gang_size() const override { return gang_size_; }

  void read(Rank rank, Bytes offset, std::span<std::byte> into) override {
    try {
      reader_->read(rank, offset, into);
    } catch (const Unavailable& error) {
      throw CheckpointUnreadable("{}", error.what());
    }
  }

 private:
  const Position position_;
  const Rank gang_size_;
  const std::unique_ptr<CaptureReader> reader_;
};

Plan read_plan(const Path& file, const Digest& expected) {
  const std::string bytes = read_file(file);
  if (digest(bytes_of(bytes)) != expected) throw Corrupt("{} is not the job's plan", file.string());
  return decode_plan(bytes);
}

}  // namespace

ScratchFile::~ScratchFile() {
  std::error_code ignored;
  std::filesystem::remove(path_, ignored);
}

JobFiles::JobFiles(const NodeParts& parts, JobId job, std::stop_token stop)
    : parts_(parts), job_(std::move(job)), stop_(std::move(stop)) {}

JobFiles::Inputs JobFiles::fetch_inputs(const Digest& plan) {
  const std::vector<Path> files =
      fetch_all({job_keys::plan_blob(job_), job_keys::leaves_blob(job_)});
  return {read_plan(files[0], plan), files[1]};
}

Plan JobFiles::fetch_plan(const Digest& plan) {
  return read_plan(fetch(job_keys::plan_blob(job_)), plan);
}

Path JobFiles::fetch(const std::string& key) {
  return fetch_all({key}).front();
}

std::vector<Path> JobFiles::fetch_all(std::vector<std::string> keys) {
  std::vector<BlobRecord> records;
  std::set<NodeId> ids;
  for (const auto& entry : parts_.ledger.get_all(std::move(keys))) {
    if (!entry) throw Unavailable("job {} has ended", job_);
    const BlobRecord& record = records.emplace_back(decode<BlobRecord>(entry->value));
    ids.insert(record.holders.begin(), record.holders.end());
  }
  const std::vector<Peer> live = peers_of(find_live_nodes(parts_.ledger, ids));
  std::vector<Path> files;
  for (const BlobRecord& record : records) {
    std::vector<Peer> holders;
    std::ranges::copy_if(live, std::back_inserter(holders), [&](const Peer& peer) {
      return std::ranges::find(record.holders, peer.id) != record.holders.end();
    });
    files.push_back(parts_.blobs.fetch(stored_blob(job_, record).blob, holders, {}, stop_));
  }
  return files;
}

bool JobFiles::verify_copies() {
  bool intact = true;
  for (const LocalBlob& copy : parts_.blobs.list(job_)) intact &= parts_.blobs.verify(copy.blob);
  return intact;
}

Content JobFiles::keep(const ScratchFile& file) {
  if (File::open(file.path()).size() <= kInlineBytes) return {.bytes = read_file(file.path())};
  const std::vector<Peer> live = peers_of(read_live_nodes(parts_.ledger));
  return {.blob = record_of(parts_.blobs.put(job_, file.path(), live, stop_))};
}

std::unique_ptr<Checkpoint> JobFiles::open(const Manifest& manifest) {
  std::set<NodeId> holders;
  for (const CapturePlacement& capture : manifest.captures) {
    holders.insert(capture.holders.begin(), capture.holders.end());
  }
  const std::vector<Peer> live = peers_of(find_live_nodes(parts_.ledger, holders));
  if (!restorable(manifest.captures, live)) {
    throw CheckpointUnreadable("only {} of the {} nodes that hold the checkpoint at step {} live",
                               live.size(), holders.size(), manifest.step);
  }
  return std::make_unique<StoredCheckpoint>(
      manifest, parts_.captures.open(manifest.id, manifest.captures, live, stop_));
}

}  // namespace harrow::schedule
