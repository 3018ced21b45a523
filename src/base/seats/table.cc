#include "base/seats/table.h"

#include <algorithm>

#include "base/host_memory.h"
#include "base/seats/tunables.h"

namespace harrow::seats {
namespace {

bool same_term(Tick one, Tick other) {
  return one / kTerm.count() == other / kTerm.count();
}

}  // namespace

Tick now() {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  return static_cast<Tick>(time / std::chrono::milliseconds(1));
}

bool Entry::counts_at(Tick time) const {
  return same_term(made, time);
}

std::uint32_t Table::Tally::threads_at(Tick time) const {
  return same_term(changed, time) ? threads : 0;
}

Table* Table::of_host() {
  static void* const memory = map_host_memory("seats", sizeof(Table));
  return static_cast<Table*>(memory);
}

Entry Table::enter(unsigned core, Tick time) {
  add(core, 1, time);
  return {core, time};
}

void Table::leave(const Entry& entry, Tick time) {
  add(entry.core, entry.counts_at(time) ? -1 : 0, time);
}

std::uint32_t Table::count(unsigned core, Tick time) const {
  return core < tallies_.size() ? tallies_[core].load().threads_at(time) : 0;
}

std::optional<unsigned> Table::better_core(unsigned own, std::span<const unsigned> cores,
                                           Tick time) const {
  const std::uint32_t here = count(own, time);
  if (here < kLeastDifference) return std::nullopt;
  std::optional<unsigned> best;
  std::uint32_t too_many = here - kLeastDifference + 1;
  for (const unsigned core : cores) {
    if (core >= tallies_.size()) continue;
    const Tally tally = tallies_[core];
    if (time - tally.changed > kFreshFor.count() || tally.threads_at(time) >= too_many) continue;
    best = core;
    too_many = tally.threads_at(time);
  }
  return best;
}

void Table::add(unsigned core, int threads, Tick time) {
  if (core >= tallies_.size()) return;
  const auto updated = [&](Tally old) -> Tally {
    const std::int64_t sum = std::int64_t{old.threads_at(time)} + threads;
    return {time, static_cast<std::uint32_t>(std::max<std::int64_t>(sum, 0))};
  };
  Tally old = tallies_[core];
  while (!tallies_[core].compare_exchange_weak(old, updated(old))) {
  }
}

}  // namespace harrow::seats
