#include "base/units.h"

#include <array>
#include <charconv>
#include <utility>

#include "base/error.h"

namespace harrow {

Bytes parse_bytes(std::string_view text) {
  static constexpr std::pair<std::string_view, double> kUnits[] = {
      {"", 1},     {"B", 1},    {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40},
      {"kB", 1e3}, {"KB", 1e3}, {"MB", 1e6},     {"GB", 1e9},     {"TB", 1e12}};
  double amount = 0;
  const char* end = text.data() + text.size();
  auto [rest, status] = std::from_chars(text.data(), end, amount);
  while (rest != end && *rest == ' ') ++rest;
  for (auto [name, factor] : kUnits) {
    const bool in_range = amount >= 0 && amount * factor < 0x1p63;
    if (status == std::errc() && in_range && name == std::string_view(rest, end)) {
      return static_cast<Bytes>(amount * factor);
    }
  }
  throw Refused("'{}' is not a size; write it like 128MiB or 256GB", text);
}

std::string format_bytes(double bytes) {
  static constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  std::size_t unit = 0;
  while (bytes >= 1024 && unit + 1 < kUnits.size()) {
    bytes /= 1024;
    ++unit;
  }
  return fmt::format("{:.{}g} {}", bytes, bytes >= 999.5 ? 4 : 3, kUnits[unit]);
}

std::string format_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace harrow
