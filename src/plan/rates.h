// How fast a node works. Nodes measure this (node/survey), and an operator can pin it.
#pragma once

#include <array>
#include <span>

namespace harrow {

// All hold while every core of the host is busy. A figure of 0 is not known.
struct Rates {
  double flops_per_core = 0;         // Of zgemm. This and the next three are per second.
  double memory_bytes_per_core = 0;  // Read and written.
  double network_bytes_per_node = 0;  // Each way, to and from many peers at once.
  double disk_bytes_per_node = 0;     // Written and synced.
  double run_speed = 0;  // Of fused runs, over what their cost and the first two rates lead to.
  double network_load = 0;  // The share of a node's computing that it loses to a full network.

  bool operator==(const Rates&) const = default;
};

// What is assumed until something is measured: a node of a busy host, over loopback.
inline constexpr Rates kNominalRates{.flops_per_core = 60e9,
                                     .memory_bytes_per_core = 8e9,
                                     .network_bytes_per_node = 1.5e9,
                                     .disk_bytes_per_node = 0.5e9,
                                     .run_speed = 1,
                                     .network_load = 1};

struct RateField {
  const char* name;  // In JSON.
  double Rates::*value;
};

inline constexpr std::array kRateFields{
    RateField{"flops_per_core", &Rates::flops_per_core},
    RateField{"memory_bytes_per_core", &Rates::memory_bytes_per_core},
    RateField{"network_bytes_per_node", &Rates::network_bytes_per_node},
    RateField{"disk_bytes_per_node", &Rates::disk_bytes_per_node},
    RateField{"run_speed", &Rates::run_speed},
    RateField{"network_load", &Rates::network_load}};

// Takes from `fallback` the figures that `rates` does not know.
Rates completed(Rates rates, const Rates& fallback);

// Figure by figure, among those that know it: `share` of them are lower.
Rates quantile_of(std::span<const Rates> all, double share);

}  // namespace harrow
