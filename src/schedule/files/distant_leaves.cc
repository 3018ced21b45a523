#include "schedule/files/distant_leaves.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/leaf_share.h"

namespace harrow::schedule {
namespace {

constexpr std::uint64_t kLeastChunksPerShelf = 16, kMostShelves = 64;

}  // namespace

DistantLeaves::DistantLeaves(Disk& disk, Bytes size, FetchPart fetch_part, FetchWhole fetch_whole)
    : disk_(disk),
      size_(size),
      chunks_per_shelf_(std::max(kLeastChunksPerShelf, size / kLeafChunkBytes / kMostShelves)),
      fetch_part_(std::move(fetch_part)),
      fetch_whole_(std::move(fetch_whole)) {}

void DistantLeaves::read(Bytes offset, std::span<std::byte> into, const Check& check) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) {
    const hang_detection::Waiting for_another_thread;
    lock.lock();
  }
  if (!whole_) {
    try {
      read_chunks(offset, into);
      return check();
    } catch (const Unavailable& error) {
      spdlog::debug("a part of the leaves is out of reach: {}", error.what());
    } catch (const Corrupt& error) {
      spdlog::warn("a part of the leaves came damaged: {}", error.what());
    }
    shelves_.clear();
    places_.clear();
    latest_chunk_.reset();
    whole_ = File::open(fetch_whole_());
  }
  whole_->read(offset, into);
  check();
}

void DistantLeaves::read_chunks(Bytes offset, std::span<std::byte> into) {
  if (offset > size_ || into.size() > size_ - offset) throw Corrupt("the leaf file is too short");
  while (!into.empty()) {
    const std::uint64_t chunk = offset / kLeafChunkBytes, inside = offset % kLeafChunkBytes;
    const auto part = into.first(std::min(into.size(), kLeafChunkBytes - inside));
    if (chunk != latest_chunk_ && !places_.contains(chunk)) fetch(chunk);
    if (chunk == latest_chunk_) {
      std::copy_n(&latest_[inside], part.size(), part.data());
    } else {
      const std::uint64_t place = places_.at(chunk);
      shelves_[place / chunks_per_shelf_]->file.read(
          place % chunks_per_shelf_ * kLeafChunkBytes + inside, part);
    }
    offset += part.size();
    into = into.subspan(part.size());
  }
}

void DistantLeaves::fetch(std::uint64_t chunk) {
  latest_chunk_.reset();
  latest_.resize(std::min(kLeafChunkBytes, size_ - chunk * kLeafChunkBytes));
  fetch_part_(chunk * kLeafChunkBytes, latest_);
  latest_chunk_ = chunk;
  hang_detection::beat();
  if (disk_is_full_) return;
  try {
    const std::uint64_t place = places_.size();
    if (place == shelves_.size() * chunks_per_shelf_) {
      shelves_.emplace_back(new Shelf{
          disk_.create_scratch(chunks_per_shelf_ * kLeafChunkBytes, Disk::Need::kRecomputable)});
    }
    shelves_.back()->file.write(place % chunks_per_shelf_ * kLeafChunkBytes, latest_);
    places_[chunk] = place;
  } catch (const Unavailable&) {
    disk_is_full_ = true;
  }
}

}  // namespace harrow::schedule
