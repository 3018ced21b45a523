#include "base/scratch_volume.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "base/confinement.h"
#include "base/error.h"
#include "base/pages.h"

namespace harrow {
namespace {

constexpr Bytes kChunkBytes = 1 * MiB;
// No real file can lie below a device.
constexpr std::string_view kRoot = "/dev/null/scratch/";

// Calls `visit` with each chunk's number, the offset in that chunk, and its part of `bytes`.
void for_each_part(Bytes offset, auto bytes, const auto& visit) {
  while (!bytes.empty()) {
    const Bytes count = std::min<Bytes>(bytes.size(), kChunkBytes - offset % kChunkBytes);
    visit(offset / kChunkBytes, offset % kChunkBytes, bytes.first(count));
    offset += count;
    bytes = bytes.subspan(count);
  }
}

}  // namespace

// A volume's memory and disk.
class ScratchSpace {
 public:
  ScratchSpace(Path folder, Bytes memory) : folder_(std::move(folder)), memory_left_(memory) {}

  bool take_memory(Bytes size) {
    const std::lock_guard lock(mutex_);
    if (size > memory_left_) return false;
    memory_left_ -= size;
    return true;
  }

  void give_memory(Bytes size) {
    const std::lock_guard lock(mutex_);
    memory_left_ += size;
  }

  // The offset of a chunk in disk(). It may hold an earlier file's bytes.
  Bytes take_place() {
    const std::lock_guard lock(mutex_);
    if (!disk_) disk_ = File::unnamed(folder_);
    if (free_places_.empty()) {
      // So that give_place() need not allocate.
      if (free_places_.capacity() == places_) free_places_.reserve(2 * places_ + 1);
      return kChunkBytes * places_++;
    }
    const Bytes place = free_places_.back();
    free_places_.pop_back();
    return place;
  }

  void give_place(Bytes place) {
    const std::lock_guard lock(mutex_);
    free_places_.push_back(place);
  }

  File& disk() { return disk_.value(); }

 private:
  const Path folder_;
  std::mutex mutex_;  // Guards the rest, but not the bytes of the file.
  Bytes memory_left_;
  std::optional<File> disk_;
  std::uint64_t places_ = 0;
  std::vector<Bytes> free_places_;
};

// It is in memory, or on the disk, or nowhere yet. All beyond `written` reads as zeros.
struct ScratchContent::Chunk {
  std::unique_ptr<std::byte[]> memory;
  Bytes capacity = 0;  // Of the memory.
  std::optional<Bytes> place;
  Bytes written = 0;
};

ScratchContent::ScratchContent(std::shared_ptr<ScratchSpace> space) : space_(std::move(space)) {}

ScratchContent::~ScratchContent() {
  for (Chunk& chunk : chunks_) release(chunk);
  unmap();
}

void ScratchContent::unmap() {
  if (mapping_.empty()) return;
  ::munmap(mapping_.data(), mapping_.size());
  space_->give_memory(std::exchange(mapping_, {}).size());
}

std::span<std::byte> ScratchContent::reserve_memory(Bytes size) {
  const std::lock_guard lock(mutex_);
  HARROW_CHECK(size_ == 0 && mapping_.empty());
  const Bytes whole = round_up(size, kChunkBytes);
  if (!space_->take_memory(whole)) return {};
  mapping_ = {map_huge_pages(whole), whole};
  return mapping_.first(size);
}

std::span<std::byte> ScratchContent::take_memory() {
  const std::lock_guard lock(mutex_);
  if (size_ > mapping_.size()) return {};
  size_ = 0;
  space_->give_memory(mapping_.size());
  return std::exchange(mapping_, {});
}

void ScratchContent::release(Chunk& chunk) {
  space_->give_memory(chunk.capacity);
  if (chunk.place) space_->give_place(*chunk.place);
  chunk = {};
}

void ScratchContent::make_room(Chunk& chunk, Bytes size, bool is_first) {
  if (chunk.place || size <= chunk.capacity) return;
  Chunk larger{.written = chunk.written};
  const std::span old(chunk.memory.get(), chunk.written);
  const Bytes capacity = is_first ? std::min(2 * size, kChunkBytes) : kChunkBytes;
  if (space_->take_memory(capacity)) {
    larger.memory = std::make_unique_for_overwrite<std::byte[]>(capacity);
    larger.capacity = capacity;
    std::ranges::copy(old, larger.memory.get());
  } else {
    larger.place = space_->take_place();
    space_->disk().write(*larger.place, old);
  }
  release(chunk);
  chunk = std::move(larger);
}

bool ScratchContent::read(Bytes offset, std::span<std::byte> into) const {
  const std::shared_lock lock(mutex_);
  if (!into.empty() && (offset > size_ || into.size() > size_ - offset)) return false;
  for_each_part(offset, into, [&](std::size_t number, Bytes inside, std::span<std::byte> part) {
    if (const Bytes place = number * kChunkBytes + inside; place < mapping_.size()) {
      return void(std::memcpy(part.data(), &mapping_[place], part.size()));
    }
    const Chunk& chunk = chunks_[number];
    const Bytes count = std::min(chunk.written - std::min(chunk.written, inside), part.size());
    std::ranges::fill(part.subspan(count), std::byte{});
    if (chunk.place) {
      space_->disk().read(*chunk.place + inside, part.first(count));
    } else if (count > 0) {
      std::memcpy(part.data(), &chunk.memory[inside], count);
    }
  });
  return true;
}

void ScratchContent::write(Bytes offset, std::span<const std::byte> from) {
  if (const std::shared_lock lock(mutex_);
      offset + from.size() <= std::min(size_, mapping_.size())) {
    return void(std::copy_n(from.data(), from.size(), mapping_.data() + offset));
  }
  const std::lock_guard lock(mutex_);
  for_each_part(offset, from, [&](std::size_t number, Bytes inside, auto part) {
    if (const Bytes place = number * kChunkBytes + inside; place < mapping_.size()) {
      size_ = std::max(size_, place + part.size());
      return void(std::memcpy(&mapping_[place], part.data(), part.size()));
    }
    if (number >= chunks_.size()) chunks_.resize(number + 1);
    Chunk& chunk = chunks_[number];
    make_room(chunk, inside + part.size(), number == 0);
    const auto put = [&](Bytes at, std::span<const std::byte> bytes) {
      if (chunk.place) {
        space_->disk().write(*chunk.place + at, bytes);
      } else {
        std::memcpy(&chunk.memory[at], bytes.data(), bytes.size());
      }
    };
    if (inside > chunk.written) put(chunk.written, std::vector<std::byte>(inside - chunk.written));
    put(inside, part);
    chunk.written = std::max(chunk.written, inside + part.size());
    size_ = std::max(size_, number * kChunkBytes + chunk.written);
  });
}

void ScratchContent::resize(Bytes size) {
  const std::lock_guard lock(mutex_);
  if (size == 0) unmap();
  if (const Bytes end = std::min(size_, mapping_.size()); size < end) {
    std::memset(&mapping_[size], 0, end - size);
  }
  const std::size_t count = divide_up(size, kChunkBytes);
  for (std::size_t number = count; number < chunks_.size(); ++number) release(chunks_[number]);
  chunks_.resize(count);
  if (count > 0) {
    chunks_.back().written = std::min(chunks_.back().written, size - (count - 1) * kChunkBytes);
  }
  size_ = size;
}

Bytes ScratchContent::size() const {
  const std::shared_lock lock(mutex_);
  return size_;
}

namespace {

// Of all volumes. A volume's own path ends in a slash here.
struct Names {
  std::mutex mutex;
  std::map<std::string, std::shared_ptr<ScratchSpace>> spaces;
  std::map<std::string, std::shared_ptr<ScratchContent>> files;
};

// Never destroyed, since a thread may still be at work when the process exits.
Names& names() {
  static auto* const all = new Names;
  return *all;
}

}  // namespace

ScratchVolume::ScratchVolume(const Path& folder, Bytes memory)
    : disk_(folder), path_(scratch::new_folder(kRoot)) {
  const std::lock_guard lock(names().mutex);
  names().spaces[path_.native() + '/'] = std::make_shared<ScratchSpace>(folder, memory);
}

ScratchVolume::~ScratchVolume() {
  const Confined free_to_allocate(nullptr);
  scratch::remove_folder(path_);
  const std::lock_guard lock(names().mutex);
  names().spaces.erase(path_.native() + '/');
}

bool scratch::holds(const Path& path) {
  return path.native().starts_with(kRoot);
}

std::shared_ptr<ScratchContent> scratch::find(const Path& path) {
  const std::lock_guard lock(names().mutex);
  const auto found = names().files.find(path.native());
  return found == names().files.end() ? nullptr : found->second;
}

std::shared_ptr<ScratchContent> scratch::create(const Path& path) {
  if (std::shared_ptr<ScratchContent> existing = find(path)) {
    existing->resize(0);
    return existing;
  }
  const std::string& name = path.native();
  const std::lock_guard lock(names().mutex);
  const auto space = names().spaces.find(name.substr(0, name.find('/', kRoot.size()) + 1));
  if (space == names().spaces.end()) return nullptr;
  return names().files[name] = std::make_shared<ScratchContent>(space->second);
}

std::span<std::byte> scratch::reserve_memory(const File& file, Bytes size) {
  return holds(file.path()) ? find(file.path())->reserve_memory(size) : std::span<std::byte>();
}

void scratch::rename(const Path& from, const Path& to) {
  const std::lock_guard lock(names().mutex);
  auto file = names().files.extract(from.native());
  HARROW_CHECK(!file.empty() && holds(to));
  names().files[to.native()] = std::move(file.mapped());
}

Path scratch::new_folder(const Path& parent) {
  static std::atomic<std::uint64_t> folders = 0;
  return parent / ("folder-" + std::to_string(++folders));
}

void scratch::remove_folder(const Path& folder) {
  static_assert('0' == '/' + 1);
  const std::lock_guard lock(names().mutex);
  auto& files = names().files;
  files.erase(files.lower_bound(folder.native() + '/'), files.lower_bound(folder.native() + '0'));
}

}  // namespace harrow
