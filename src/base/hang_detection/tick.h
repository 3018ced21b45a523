// A thread that computes (see Allowance in watched_thread.h) *ticks* in every loop whose length
// grows with a tensor, at least once in some milliseconds of work. So it is known to spin after
// kMostCpuPerTick without a tick, however large its blocks are.
//
// A tick says only that the thread is not caught in one place. Unlike a beat, it excuses neither a
// wait for a disk nor work that is far over its Allowance, so one too many does no harm.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace harrow::hang_detection {

// Only its own thread writes it.
inline constinit thread_local std::atomic<std::uint64_t> own_ticks = 0;

// It is no call, and so is cheap enough for a kernel's inner loop.
[[gnu::always_inline]] inline void tick() {
  own_ticks.store(own_ticks.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

// For a sweep that has no place for a tick, such as a copy. Calls `sweep(first, count)` for
// consecutive portions of so many bytes or elements, and ticks after each.
template <typename Sweep>
void in_portions(std::uint64_t total, const Sweep& sweep) {
  constexpr std::uint64_t kPortion = 1 << 24;
  for (std::uint64_t first = 0; first < total; first += kPortion, tick()) {
    sweep(first, std::min(kPortion, total - first));
  }
}

// The two may overlap only if `to` comes first.
inline void copy_ticking(const std::byte* from, std::uint64_t size, std::byte* to) {
  in_portions(size, [&](auto first, auto count) { std::copy_n(from + first, count, to + first); });
}

}  // namespace harrow::hang_detection
