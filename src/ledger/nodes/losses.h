// The nodes that the cluster has lately lost. The repairer records them, and each coordinator reads
// from them how often its gangs should save. Safety never rests on it.
#pragma once

#include <vector>

#include "base/units.h"
#include "ledger/ledger.h"

namespace harrow {

struct Losses {
  // Nodes that go together, as a rack does, break a gang only once, and are one loss.
  struct Loss {
    Seconds at{};             // Since 1970.
    std::uint64_t nodes = 1;  // It was one in so many.
  };

  std::vector<Loss> latest;  // The newest is last.

  void add(const Loss& loss);

  // Of one node, in a second. It is the highest rate over any stretch that ends now, so it rises
  // with the first losses of a stream, and falls as 1/t after the last.
  double rate(Seconds now) const;
};

// A rate is taken over this much more time than was seen, so that one loss proves little.
inline constexpr Seconds kCalmBeforeLosses{10};
// Where nodes are being taken back, some notice will be too short or missing. So this many that
// gave notice count as one loss.
inline constexpr std::uint64_t kNoticesPerLoss = 10;

// Both throw Unavailable.
void record_loss(Ledger& ledger, const Losses::Loss& loss, const Condition& in_office);
Losses glance_at_losses(Ledger& ledger);

}  // namespace harrow
