#include "tensor/loops.h"

#include <ranges>

namespace harrow {

Layout Layout::dense(Modes modes, std::size_t part_modes) {
  std::vector<Location> strides(modes.size());
  Location stride = 1;
  for (std::size_t i = modes.size(); i-- > 0;) {
    if (i + 1 == part_modes) stride = Location{1} << kOffsetBits;
    strides[i] = stride;
    stride *= modes[i].size;
  }
  return {std::move(modes), std::move(strides)};
}

Location Layout::stride(Mode mode) const {
  const auto found = std::ranges::find(modes, mode);
  return found == modes.end() ? 0 : strides[found - modes.begin()];
}

Loops loops_over(const Modes& modes, std::initializer_list<const Layout*> layouts) {
  Loops loops;
  for (Mode mode : modes | std::views::reverse) {
    Loop loop{.size = mode.size};
    bool continues = !loops.empty();
    for (std::size_t i = 0; const Layout* layout : layouts) {
      loop.strides[i] = layout->stride(mode);
      continues = continues && loop.strides[i] == loops.back().strides[i] * loops.back().size;
      ++i;
    }
    if (continues) {
      loops.back().size *= mode.size;
    } else {
      loops.push_back(loop);
    }
  }
  if (loops.empty()) loops.emplace_back();
  return loops;
}

std::uint64_t iterations(const Loops& loops) {
  std::uint64_t count = 1;
  for (const Loop& loop : loops) count *= loop.size;
  return count;
}

}  // namespace harrow
