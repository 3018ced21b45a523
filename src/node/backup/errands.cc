#include "node/backup/errands.h"

#include <algorithm>

#include "base/confinement.h"
#include "base/deadline.h"
#include "base/file_chunks.h"
#include "base/rest.h"
#include "node/backup/tunables.h"
#include "schedule/files/job_files.h"
#include "schedule/job_shape.h"
#include "store/folders.h"
#include "store/transfer/spread.h"

namespace harrow::backup {
namespace {

// The store is at fault, and not the folder.
class Unreadable : public Error {
 public:
  using Error::Error;
};

template <typename Read>
auto from_store(const Read& read) try {
  return read();
} catch (const Error& error) {
  throw Unreadable("{}", error.what());
}

Digest copy(const BodySource& source, File& file) {
  std::vector<std::byte> buffer(std::min(source.size, kCopyBytes));
  DigestStream stream;
  for (Bytes offset = 0; offset < source.size; offset += buffer.size()) {
    const auto chunk =
        std::span(buffer).first(std::min<Bytes>(buffer.size(), source.size - offset));
    source.read(offset, chunk);
    stream.add(chunk);
    file.write(offset, chunk);
  }
  return stream.finish();
}

class Runner {
 public:
  Runner(const NodeParts& parts, const std::string& folder, std::stop_token stop)
      : parts_(parts), folder_(folder), stop_(std::move(stop)) {}

  Errand::Reply operator()(const Errand::SaveBlob& task) const {
    const Blob& blob = task.stored.blob;
    const Piece piece{blob.job, blob.digest, blob.size};
    if (std::filesystem::is_regular_file(folder_.path_of(piece)) && is_sound(piece)) return {piece};
    const BodySource source = from_store([&] {
      return parts_.blobs.read_from_holders(task.stored, live(task.stored.holders), stop_);
    });
    return {save(blob.job, source, blob.digest)};
  }

  Errand::Reply operator()(const Errand::SaveCapture& task) const {
    std::vector<CapturePlacement> placements(task.rank + 1, task.placement);
    const auto reader = parts_.captures.open(task.checkpoint, std::move(placements),
                                             live(task.placement.holders), stop_);
    const auto read = [&](Bytes offset, std::span<std::byte> into) {
      reader->read(task.rank, offset, into);
    };
    return {save(task.checkpoint.job, {task.placement.size, read}, std::nullopt)};
  }

  Errand::Reply operator()(const Errand::Check& task) const {
    if (!is_sound(task.piece)) throw mismatch(task.piece);
    return {task.piece};
  }

  Errand::Reply operator()(const Errand::LoadBlob& task) const {
    const schedule::ScratchFile scratch(parts_.disk, task.piece.size);
    load(task.piece, scratch.path());
    schedule::JobFiles files(parts_, task.piece.job, {}, stop_);
    const StoredBlob stored = files.put(scratch.path(), files.sample_staying_peers(), {});
    if (stored.blob.digest != task.piece.digest) throw Corrupt("this node's disk spoilt a file");
    return {task.piece, stored.holders};
  }

  // Its records have checksums of their own, which the gang that resumes from it tests.
  Errand::Reply operator()(const Errand::LoadCapture& task) const {
    schedule::JobFiles files(parts_, task.piece.job, {}, stop_);
    const CapturePlacement placement = parts_.captures.protect(
        task.checkpoint, task.rank, BodySource::from_file(folder_.path_of(task.piece)),
        store::in_random_order(files.sample_staying_peers()), stop_);
    if (placement.size != task.piece.size) throw mismatch(task.piece);
    return {task.piece, placement.holders};
  }

  Errand::Reply operator()(const Errand::Fit& task) const {
    const Bytes needed = task.plan.size * kMemoryPerPlanByte;
    if (needed > parts_.gang_memory.size()) throw Unreadable("the plan is too large for this node");
    const auto borrow = [&] {
      return parts_.gang_memory.borrow(needed, needed, std::stop_source());
    };
    const auto deadline = deadline_after(kWaitForLentMemory);
    auto loan = borrow();
    while (!loan && !parts_.gang_memory.has_gang() && Clock::now() < deadline &&
           rest(kPollPeriod, stop_)) {
      loan = borrow();
    }
    if (!loan)
      throw Unavailable("this node's memory is in use, and it needs some to read the plan");
    const Plan plan = decode_checked_plan(read_file(folder_.path_of(task.plan)));
    // Equal nodes would be taken for those that the plan was made for.
    std::vector<Bytes> caps = task.caps;
    --*std::ranges::min_element(caps);
    return {.shape = shape_of(plan, std::move(caps))};
  }

 private:
  std::vector<Peer> live(const std::vector<NodeId>& holders) const {
    return peers_of(glance_at_live_nodes(parts_.ledger, {holders.begin(), holders.end()}));
  }

  bool is_sound(const Piece& piece) const {
    return digest_of(File::open(folder_.path_of(piece))) == piece.digest;
  }

  Refused mismatch(const Piece& piece) const {
    return folder_.damaged(folder_.path_of(piece), "fails its checksum");
  }

  Piece save(const JobId& job, const BodySource& source, std::optional<Digest> expected) const {
    File file = File::create(folder_.draft_path());
    const store::Discarder discarder(file.path());
    const auto read = [&](Bytes offset, std::span<std::byte> into) {
      from_store([&] { source.read(offset, into); });
    };
    Piece piece{job, copy({source.size, read}, file), source.size};
    if (expected && piece.digest != *expected) throw Unreadable("a holder sent a damaged copy");
    publish(file, folder_.path_of(piece));
    return piece;
  }

  void load(const Piece& piece, const Path& to) const {
    File file = File::create(to);
    if (copy(BodySource::from_file(folder_.path_of(piece)), file) != piece.digest) {
      throw mismatch(piece);
    }
  }

  const NodeParts& parts_;
  const Folder folder_;
  const std::stop_token stop_;
};

}  // namespace

Errand::Reply run_errand(const NodeParts& parts, const Errand& errand,
                         const std::stop_token& stop) try {
  const FilesStoppedBy stopper(stop);
  return std::visit(Runner(parts, errand.folder, stop), errand.task);
} catch (const Unreadable& error) {
  return {.unreadable = error.what()};
}

}  // namespace harrow::backup
