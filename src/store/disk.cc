#include "store/disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/file_chunks.h"
#include "store/folders.h"
#include "store/tunables.h"

namespace harrow {
namespace {

Bytes what_is_left(Bytes amount, Bytes taken) {
  return amount - std::min(amount, taken);
}

}  // namespace

WritersCheck has_checksum(Checksum expected) {
  return [expected](const File& file) {
    if (checksum_of(file) != expected) {
      throw Corrupt("the disk has damaged {}", file.path().string());
    }
  };
}

// A check opens its file by name, and reads it with the code that reads those on the disk.
void check_bytes(std::string_view bytes, const WritersCheck& check) {
  struct Memory {
    ~Memory() { ::close(descriptor); }
    const int descriptor = ::memfd_create("checked", MFD_CLOEXEC);
  } memory;
  if (memory.descriptor < 0) {
    throw Unavailable("cannot make a file in memory: {}", std::strerror(errno));
  }
  File file = File::reopen(fmt::format("/proc/self/fd/{}", memory.descriptor));
  file.write(0, bytes_of(bytes));
  check(file);
}

// Only clean pages are dropped. If they cannot be written, the read that follows will tell.
void forget_cached(const File& file) {
  ::sync_file_range(file.descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
}

Disk::Disk(Path folder, Bytes budget, std::string_view cluster)
    : folder_(std::filesystem::absolute(folder)),
      budget_(budget),
      queue_set_(checksum(bytes_of(cluster)) % store::kQueueSets) {
  // The folder itself stays, since a full disk might not give its block back.
  const Path scratch = folder_ / "scratch";
  // What lies behind a link is not ours.
  const auto is_own_folder = [&] {
    std::error_code ignored;
    return is_directory(std::filesystem::symlink_status(scratch, ignored));
  };
  if (!is_own_folder()) store::discard(scratch);
  if (!store::make_folder_if_disk_allows(scratch) || !is_own_folder()) return;
  try {
    std::ranges::for_each(store::entries_of(scratch), store::discard);
    sync_folder(folder_ / "..");
  } catch (const Unavailable& error) {
    spdlog::warn("the store's disk is failing: {}", error.what());
  }
}

store::DiskQueue& Disk::queue(std::string_view name) const {
  return store::DiskQueue::of(fmt::format("{}-{}", name, queue_set_), folder_);
}

Path Disk::scratch_path() {
  store::make_folder(folder_ / "scratch");  // The disk may have been wiped.
  return folder_ / "scratch" / std::to_string(next_name_++);
}

Path Disk::reserve_scratch(Bytes size, Need need) {
  Path path = scratch_path();
  const std::lock_guard lock(mutex_);
  take_room(size, need);
  return path;
}

File Disk::create_scratch(Bytes size, Need need) {
  const Path path = scratch_path();
  std::unique_lock lock(mutex_);
  take_room(size, need);
  File file = File::create(path);
  try {
    file.resize(size);  // So that the next measurement counts all of it.
    lock.unlock();
    allocate(file, size, need);
  } catch (const Unavailable&) {
    store::discard(path);
    throw;
  }
  return file;
}

std::optional<File> Disk::prove_room(Bytes size, std::size_t writers) {
  if (!available_if_below(writers * size + store::kEssentialReserve)) return std::nullopt;
  File file = create_scratch(size, Need::kRecomputable);
  store::discard(file.path());  // Its room is given back when it is closed.
  return file;
}

void Disk::allocate(File& file, Bytes size, Need need) const {
  for (Bytes offset = 0; offset < size; offset += store::kAllocationStep) {
    const Bytes free = what_is_left(free_on_file_system(folder_), kept_from(need));
    if (size - offset > free) {
      throw Unavailable("the disk has no room for {}: {} is free", format_bytes(size),
                        format_bytes(free + offset));
    }
    file.allocate(offset, std::min(size - offset, store::kAllocationStep));
  }
}

Bytes Disk::kept_from(Need need) const {
  return need == Need::kRecomputable ? essential_reserve(budget_) : 0;
}

Bytes essential_reserve(Bytes budget) {
  return std::min(store::kEssentialReserve, budget / 8);
}

File Disk::create_upload(Bytes announced) {
  const Path path = scratch_path();
  const std::lock_guard lock(mutex_);
  require_room(announced, announced);
  return File::create(path);
}

void Disk::grow_upload(Bytes written, Bytes more) {
  const std::lock_guard lock(mutex_);
  require_room(more, written + more);
  room_ -= more;
}

void Disk::take_room(Bytes size, Need need) {
  if (need != Need::kBeyondBudget) require_room(size, kept_from(need));
  room_ = what_is_left(room_, size);
}

void Disk::require_room(Bytes size, Bytes reserve) {
  // Removals are not counted, only found by measuring again.
  if (size > what_is_left(room_, reserve) ||
      Clock::now() - measured_at_ > store::kMeasurementLife) {
    room_ = available();
    measured_at_ = Clock::now();
  }
  if (size <= what_is_left(room_, reserve)) return;
  const bool unlimited = budget_ == std::numeric_limits<Bytes>::max();
  throw Unavailable("the disk has no room for {}: {} is free{}{}", format_bytes(size),
                    format_bytes(room_),
                    unlimited ? "" : " within its budget of " + format_bytes(budget_),
                    reserve == 0 ? "" : ", and " + format_bytes(reserve) + " must stay so");
}

Bytes Disk::available() const {
  return std::min(what_is_left(budget_, store::size_of(folder_)), free_on_file_system(folder_));
}

std::optional<Bytes> Disk::available_if_below(Bytes enough) {
  if (const Bytes free = free_on_file_system(folder_); free < enough)
    return std::min(free, budget_);
  const std::lock_guard lock(mutex_);
  // `measured_at_` is left alone, so that merely looking never spares a writer its measurement.
  if (room_ < enough) room_ = available();
  return room_ < enough ? std::optional(room_) : std::nullopt;
}

Bytes free_on_file_system(const Path& folder) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder, error);
  if (error) return 0;
  const Bytes reserve = std::min<Bytes>(store::kFileSystemReserve, space.capacity / 20);
  return what_is_left(space.available, reserve);
}

}  // namespace harrow
