#include "base/version.h"

#include <atomic>

namespace harrow {
namespace {

static_assert(kOldestStoredFormat <= kOldestPeerFormat && kOldestPeerFormat <= HARROW_FORMAT);

std::atomic<std::uint32_t> active = kOldestPeerFormat;

}  // namespace

std::string Version::text() const {
  return fmt::format("{} (format {})", release, format);
}

Version own_version() {
  return {HARROW_FORMAT, HARROW_RELEASE};
}

bool can_open(std::uint32_t format) {
  return kOldestStoredFormat <= format && format <= HARROW_FORMAT;
}

std::uint32_t active_format() {
  return active;
}

void raise_active_format(std::uint32_t format) {
  std::uint32_t seen = active;
  while (seen < format && !active.compare_exchange_weak(seen, format)) continue;
}

}  // namespace harrow
