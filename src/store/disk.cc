#include "store/disk.h"

#include "base/error.h"
#include "store/folders.h"
#include "store/tunables.h"

namespace harrow {
namespace {

Bytes what_is_left(Bytes amount, Bytes taken) {
  return amount - std::min(amount, taken);
}

}  // namespace

Disk::Disk(Path folder, Bytes budget)
    : folder_(std::filesystem::absolute(folder)), budget_(budget) {
  store::discard(folder_ / "scratch");
  store::make_folder(folder_ / "scratch");
  sync_folder(folder_ / "..");
}

Path Disk::scratch_path() {
  store::make_folder(folder_ / "scratch");  // The disk may have been wiped.
  return folder_ / "scratch" / std::to_string(next_name_++);
}

File Disk::create_scratch(Bytes size, Need need) {
  const Path path = scratch_path();
  const Bytes reserve =
      need == Need::kEssential ? 0 : std::min(store::kEssentialReserve, budget_ / 8);
  const std::lock_guard lock(mutex_);
  // Removals are not counted, only found by measuring again.
  if (size > what_is_left(room_, reserve) ||
      Clock::now() - measured_at_ > store::kMeasurementLife) {
    room_ = available();
    measured_at_ = Clock::now();
  }
  if (size > what_is_left(room_, reserve)) {
    throw Unavailable("the disk has no room for {}: {} is free within its budget of {}",
                      format_bytes(size), format_bytes(what_is_left(room_, reserve)),
                      format_bytes(budget_));
  }
  room_ -= size;
  File file = File::create(path);
  file.resize(size);  // So that the next measurement counts all of it.
  return file;
}

Bytes Disk::available() const {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder_, error);
  if (error) return 0;
  const Bytes reserve = std::min<Bytes>(store::kFileSystemReserve, space.capacity / 20);
  return std::min(what_is_left(budget_, store::size_of(folder_)),
                  what_is_left(space.available, reserve));
}

}  // namespace harrow
