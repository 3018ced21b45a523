#include "ledger/nodes/losses.h"

#include <algorithm>

#include "ledger/entries.h"

namespace harrow {
namespace {

constexpr char kLossesKey[] = "care/losses";
constexpr std::size_t kLossesKept = 32;

}  // namespace

void Losses::add(const Loss& loss) {
  if (latest.size() >= kLossesKept) latest.erase(latest.begin());
  latest.push_back(loss);
}

double Losses::rate(Seconds now) const {
  double share = 0, highest = 0;
  for (auto loss = latest.rbegin(); loss != latest.rend(); ++loss) {
    share += 1.0 / static_cast<double>(std::max<std::uint64_t>(loss->nodes, 1));
    // A loss from a clock that is ahead must not stay new.
    const Seconds stretch = std::chrono::abs(now - loss->at) + kCalmBeforeLosses;
    highest = std::max(highest, share / stretch.count());
  }
  return highest;
}

void record_loss(Ledger& ledger, const Losses::Loss& loss, const Condition& in_office) {
  Losses losses = decode_entry<Losses>(ledger.get(kLossesKey)).value_or(Losses{});
  losses.add(loss);
  ledger.commit_or_throw({.conditions = {in_office}, .puts = {{kLossesKey, encode(losses)}}});
}

Losses glance_at_losses(Ledger& ledger) {
  return decode_entry<Losses>(ledger.glance({kLossesKey}).front()).value_or(Losses{});
}

}  // namespace harrow
