// What an operator gives a node: one with `harrow node`, or each of them with `harrow up`.
#pragma once

#include <optional>

#include "base/units.h"
#include "plan/rates.h"

namespace harrow {

// Rates that take the place of measured ones.
struct PinnedRates {
  std::optional<double> core_flops;
  std::optional<double> network;
  std::optional<double> disk;

  // Each flag stands for all the rates of its kind, so that none of them is left to a measurement.
  Rates rates() const;
};

struct NodeResources {
  Bytes memory = 0;
  unsigned threads = 1;
  std::optional<Bytes> disk;
  std::optional<double> checkpoint_seconds;
  std::optional<unsigned> queue_limit;
  std::optional<double> instant_flops;
  PinnedRates pinned;
  std::optional<double> max_flops;  // See worker/speed_limit.h.
  // Nodes of one host talk as if they were apart: by TCP, and encrypted. It gains nothing, and is
  // off because it is slower. Turn it on to see on one host what a cluster of many would spend
  // (journal/bugs/F12-tensors-in-the-clear.md).
  bool tcp_only = false;
};

}  // namespace harrow
