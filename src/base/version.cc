#include "base/version.h"

namespace harrow {

std::string Version::text() const {
  return fmt::format("{} (format {})", release, format);
}

Version own_version() {
  return {HARROW_FORMAT, HARROW_RELEASE};
}

}  // namespace harrow
