#include "execute/samples/saved_samples.h"

#include <algorithm>
#include <array>

#include "base/hang_detection/watched_thread.h"
#include "execute/capture.h"

namespace harrow {
namespace {

// The records of each range are cut into chunks of this size, with a checksum after each.
constexpr Bytes kChunkBytes = 128 * KiB;

struct Head {
  std::uint64_t ranges = 0;
  Checksum fingerprint = 0;
};

// The checksums of a capture's parts, which come in order. Each covers where its part belongs.
class PartChecksums {
 public:
  PartChecksums(const Plan& plan, SliceRange task, const Position& position) {
    const std::array identity{plan.leaf_identity.value_or(0), task.begin, task.end,
                              position.slice.value_or(task.end)};
    seed_ = checksum(std::as_bytes(std::span(identity)));
  }

  Checksum next(std::span<const std::byte> part) { return checksum(part, seed_++); }

 private:
  Checksum seed_;
};

Bytes capture_size(const Plan& plan, const std::vector<SliceRange>& ranges) {
  Bytes size = sizeof(Head) + ranges.size() * sizeof(SliceRange) + 2 * sizeof(Checksum);
  for (const Bytes each = record_bytes(plan); const SliceRange range : ranges) {
    const Bytes records = (range.end - range.begin) * each;
    size += records + divide_up(records, kChunkBytes) * sizeof(Checksum);
  }
  return size;
}

void fill_image(CaptureImage& image, PartChecksums checksums, DoneSamples done,
                const RecordFile& records) {
  const auto write = [&](std::span<std::byte> part) {
    image.write({&part, 1}, checksums.next(part));
    hang_detection::beat();
  };
  Head head{done.ranges.size(), done.fingerprint};
  write(std::as_writable_bytes(std::span(&head, 1)));
  write(std::as_writable_bytes(std::span(done.ranges)));
  std::vector<std::byte> chunk;
  chunk.reserve(kChunkBytes);
  const auto end_chunk = [&] {
    if (!chunk.empty()) write(chunk);
    chunk.clear();
  };
  Checksum found = 0;
  for (const SliceRange range : done.ranges) {
    found += records.read(range, [&](std::uint64_t, Bytes, std::span<const std::byte> piece) {
      while (!piece.empty()) {
        const auto some = piece.first(std::min(piece.size(), kChunkBytes - chunk.size()));
        chunk.insert(chunk.end(), some.begin(), some.end());
        piece = piece.subspan(some.size());
        if (chunk.size() == kChunkBytes) end_chunk();
      }
    });
    end_chunk();
  }
  if (found != done.fingerprint) records.fail_as_damaged();
  image.end_writing();
}

}  // namespace

std::uint64_t count_samples(const std::vector<SliceRange>& ranges) {
  std::uint64_t count = 0;
  for (const SliceRange range : ranges) count += range.end - range.begin;
  return count;
}

std::vector<SliceRange> other_samples(SliceRange all, std::vector<SliceRange> some) {
  std::ranges::sort(some, {}, &SliceRange::begin);
  std::vector<SliceRange> others;
  for (const SliceRange range : some) {
    if (all.begin < range.begin) others.push_back({all.begin, range.begin});
    all.begin = range.end;
  }
  if (all.begin < all.end) others.push_back(all);
  return others;
}

Position position_after(const Plan& plan, SliceRange task, std::uint64_t done) {
  HARROW_CHECK(done > 0);
  return {task.begin + done - 1, static_cast<std::uint32_t>(plan.program.operations.size())};
}

Bytes save_samples(const Plan& plan, const DoneSamples& done, const RecordFile& records,
                   Supervisor& supervisor) {
  const Position position = position_after(plan, records.samples(), count_samples(done.ranges));
  const Bytes size = capture_size(plan, done.ranges);
  std::vector<File> files = supervisor.capture_files({&size, 1});
  if (files.empty() || !supervisor.files_have_room()) {
    supervisor.captured(position, nullptr);
    return 0;
  }
  auto image = std::make_unique<CaptureImage>(std::move(files), 0);
  fill_image(*image, {plan, records.samples(), position}, done, records);
  supervisor.captured(position, std::move(image));
  return size;
}

DoneSamples restore_samples(const Plan& plan, Checkpoint& checkpoint, RecordFile& records) {
  PartChecksums checksums(plan, records.samples(), checkpoint.position());
  const Checkpoint::Reader reader = checkpoint.open(0);
  Bytes offset = 0;
  std::vector<std::byte> buffer;
  const auto read = [&](Bytes size) {
    buffer.resize(size + sizeof(Checksum));
    reader(0, offset, buffer);
    offset += buffer.size();
    const std::span part = std::span(buffer).first(size);
    const Checksum due = checksums.next(part);
    if (!std::ranges::equal(std::as_bytes(std::span(&due, 1)), std::span(buffer).subspan(size)))
      throw CheckpointDamaged("a capture of samples fails a checksum before byte {}", offset);
    hang_detection::beat();
    return part;
  };
  const auto read_into = [&](std::span<std::byte> into) {
    std::ranges::copy(read(into.size()), into.begin());
  };
  Head head;
  read_into(std::as_writable_bytes(std::span(&head, 1)));
  DoneSamples done{.fingerprint = head.fingerprint};
  done.ranges.resize(head.ranges);
  read_into(std::as_writable_bytes(std::span(done.ranges)));
  for (const Bytes each = record_bytes(plan); const SliceRange range : done.ranges) {
    const Bytes size = (range.end - range.begin) * each;
    for (Bytes copied = 0; copied < size; copied += kChunkBytes)
      records.put_back(range.begin, copied, read(std::min(kChunkBytes, size - copied)));
  }
  return done;
}

}  // namespace harrow
