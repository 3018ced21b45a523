#include "cli/printable.h"

#include <fmt/format.h>

namespace harrow {
namespace {

bool is_control(char32_t code) {
  return code < 0x20 || (code >= 0x7f && code <= 0x9f) || (code >= 0x2028 && code <= 0x202e) ||
         (code >= 0x2066 && code <= 0x2069);
}

}  // namespace

std::string printable(std::string_view text) {
  std::string shown;
  while (!text.empty()) {
    const auto byte = [&](std::size_t i) { return static_cast<unsigned char>(text[i]); };
    const std::size_t wanted = byte(0) < 0xc0 ? 1 : byte(0) < 0xe0 ? 2 : byte(0) < 0xf0 ? 3 : 4;
    char32_t code = wanted == 1 ? byte(0) : byte(0) & (0x7f >> wanted);
    std::size_t length = 1;
    for (; length < wanted && length < text.size() && (byte(length) & 0xc0) == 0x80; ++length) {
      code = code << 6 | (byte(length) & 0x3f);
    }
    if (length < wanted || is_control(code)) {
      shown += fmt::format("\\u{:04x}", length < wanted ? 0xfffdu : std::uint32_t{code});
    } else {
      shown += text.substr(0, length);
    }
    text.remove_prefix(length);
  }
  return shown;
}

}  // namespace harrow
