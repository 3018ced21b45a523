// How fast a node works. Nodes measure this (node/survey), and an operator can pin it.
#pragma once

#include <array>
#include <span>

namespace harrow {

// All hold while every core of the host is busy. A figure of 0 is not known.
struct Rates {
  static constexpr std::size_t kFirstFields = 7;

  // Per second.
  double flops_per_core = 0;          // Of a multiply.
  double run_flops_per_core = 0;      // Of a fused run, weighted as in RunCost.
  double memory_bytes_per_core = 0;   // Read and written.
  double network_bytes_per_node = 0;  // Each way, while a gang exchanges.
  double network_bytes_per_link = 0;  // From one peer at a time.
  double disk_bytes_per_node = 0;     // Written and synced.
  // The computing time that a node loses for each second's worth of traffic: about 1 where its
  // cores move the bytes, and near 0 where only the link is slow.
  double network_load = 0;
  // Per second: tiny ones, in rounds in which each member waits for one from every other. It tells
  // what each further member delays an exchange. Since format 9, and only between hosts.
  double network_messages_per_node = 0;

  bool operator==(const Rates&) const = default;
};

// What is assumed until something is measured: a node of a busy host, over loopback.
inline constexpr Rates kNominalRates{.flops_per_core = 60e9,
                                     .run_flops_per_core = 60e9,
                                     .memory_bytes_per_core = 8e9,
                                     .network_bytes_per_node = 1.5e9,
                                     .network_bytes_per_link = 1.5e9,
                                     .disk_bytes_per_node = 0.5e9,
                                     .network_load = 1};

struct RateField {
  const char* name;  // In JSON.
  double Rates::*value;
};

inline constexpr std::array kRateFields{
    RateField{"flops_per_core", &Rates::flops_per_core},
    RateField{"run_flops_per_core", &Rates::run_flops_per_core},
    RateField{"memory_bytes_per_core", &Rates::memory_bytes_per_core},
    RateField{"network_bytes_per_node", &Rates::network_bytes_per_node},
    RateField{"network_bytes_per_link", &Rates::network_bytes_per_link},
    RateField{"disk_bytes_per_node", &Rates::disk_bytes_per_node},
    RateField{"network_load", &Rates::network_load},
    RateField{"network_messages_per_node", &Rates::network_messages_per_node}};

// Takes from `fallback` the figures that `rates` does not know.
Rates completed(Rates rates, const Rates& fallback);

// Figure by figure, among those that know it: `share` of them are lower.
Rates quantile_of(std::span<const Rates> all, double share);

}  // namespace harrow
