// How python/harrow/parts.py names a job whose value is not the answer of the call that made it.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "prepare/tunables.h"

namespace harrow {

inline constexpr std::string_view kSuffixOfPart = " (part)";

inline std::string name_of_part(const std::string& name) {
  std::size_t kept = std::min(name.size(), kMaxNameLength - kSuffixOfPart.size());
  while (kept > 0 && (name[kept] & 0xc0) == 0x80) --kept;  // Not within a character.
  return name.substr(0, kept).append(kSuffixOfPart);
}

}  // namespace harrow
