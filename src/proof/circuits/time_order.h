// Finds the direction of time in a shuffled network, and how much each tensor can enlarge a norm in
// that direction: premise 1 of docs/proof-for-circuits.md.
//
// An index is a stretch of one wire. It has two *ends*: the tensor that produces it, and the one
// that consumes it. A tensor that repeats the index is diagonal in it, and only *reads* it.
// So do all but two of the tensors, if an index lies on more.
//
// The search for the direction is a heuristic, on which nothing rests. What it finds is verified:
// the order has no cycle, and each gain is bounded from the entries. A wrong direction, or a tensor
// that is no gate, only makes the gains large.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "network/network.h"

namespace harrow::proof {

struct TimeOrder {
  static constexpr std::uint32_t kOutside = UINT32_MAX;  // One end of an open index.

  struct Wire {
    std::uint32_t producer = kOutside, consumer = kOutside;
    std::vector<std::uint32_t> readers;
  };

  std::vector<Wire> wires;  // By index.
  // By tensor. A bound on its operator norm, from what it consumes to what it produces, whatever it
  // reads. It is 1 for a unitary gate.
  std::vector<double> log2_gains;
  // By tensor. The root mean square of the entries that the network uses. It only guides choices.
  std::vector<double> log2_rms;
};

// A tensor's entries, row-major over all its axes.
using ReadTensor = std::function<std::vector<Complex>(std::uint32_t tensor)>;

// None unless two ends are found for each index, each tensor is small and not zero, and an order is
// found.
std::optional<TimeOrder> find_time_order(const Network& network, const ReadTensor& read);

}  // namespace harrow::proof
