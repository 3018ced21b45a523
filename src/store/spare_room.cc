#include "store/spare_room.h"

#include <spdlog/spdlog.h>

#include "store/tunables.h"

namespace harrow::store {

void SpareRoom::make_room_for(Bytes size) try {
  const std::unique_lock lock(mutex_);
  const Bytes available = std::filesystem::space(folder_).available;
  const Bytes needed = size + kFileOverhead;
  const Bytes held = file_ ? file_->size() : 0;
  if (available < needed && held > 0) {
    file_->resize(held - std::min(held, needed - available));
  } else if (available >= needed + kSpareRoom && held < kSpareRoom) {
    if (!file_) file_ = File::unnamed(folder_);
    file_->allocate(0, kSpareRoom);
  }
} catch (const std::exception& error) {
  spdlog::debug("no room is kept for the archive: {}", error.what());
}

}  // namespace harrow::store
