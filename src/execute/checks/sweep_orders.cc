#include "execute/checks/sweep_orders.h"

#include <algorithm>
#include <numeric>

namespace harrow {
namespace {

using Tensors = std::vector<std::uint32_t>;

// Bonds are the indices that join tensors.
struct Bonds {
  explicit Bonds(const Network& network)
      : of_tensor(network.inputs.size()), ends(network.sizes.size()) {
    for (std::uint32_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
      for (IndexId index : network.inputs[tensor]) {
        if (ends[index].empty() || ends[index].back() != tensor) ends[index].push_back(tensor);
      }
    }
    for (IndexId index = 0; index < ends.size(); ++index) {
      if (ends[index].size() == 1 || network.sizes[index] == 1) continue;
      for (std::uint32_t tensor : ends[index]) of_tensor[tensor].push_back(index);
    }
  }

  std::vector<Indices> of_tensor;
  std::vector<Tensors> ends;  // By index.
};

// Each connected part by distance from the first of its tensors in `starts`.
SweepOrder by_distance(const Bonds& bonds, const Tensors& starts) {
  std::vector<bool> reached(starts.size()), crossed(bonds.ends.size());
  SweepOrder order;
  const auto reach = [&](std::uint32_t tensor) {
    if (!reached[tensor]) order.push_back(tensor);
    reached[tensor] = true;
  };
  std::size_t next = 0;
  for (std::uint32_t start : starts) {
    for (reach(start); next < order.size(); ++next) {
      for (IndexId bond : bonds.of_tensor[order[next]]) {
        if (!crossed[bond]) std::ranges::for_each(bonds.ends[bond], reach);
        crossed[bond] = true;
      }
    }
  }
  return order;
}

SweepOrder from_far_end(const Bonds& bonds, const SweepOrder& order) {
  return by_distance(bonds, {order.rbegin(), order.rend()});
}

SweepOrder with_determined_first(const Bonds& bonds, const SweepOrder& rough) {
  std::vector<bool> placed(rough.size()), given(bonds.ends.size());
  std::vector<std::size_t> bonds_left;
  for (const Indices& own : bonds.of_tensor) bonds_left.push_back(own.size());

  SweepOrder order;
  const auto place = [&](std::uint32_t tensor) {
    if (!placed[tensor]) order.push_back(tensor);
    placed[tensor] = true;
  };
  const auto give = [&](IndexId bond) {
    given[bond] = true;
    for (std::uint32_t end : bonds.ends[bond]) {
      if (--bonds_left[end] <= 1) place(end);
    }
  };
  const auto place_with_followers = [&](std::uint32_t tensor) {
    std::size_t next = order.size();
    for (place(tensor); next < order.size(); ++next) {
      for (IndexId bond : bonds.of_tensor[order[next]]) {
        if (!given[bond]) give(bond);
      }
    }
  };
  for (std::uint32_t tensor : rough) {
    if (bonds_left[tensor] <= 1) place_with_followers(tensor);
  }
  std::ranges::for_each(rough, place_with_followers);
  return order;
}

}  // namespace

std::array<SweepOrder, 2> sweep_orders(const Network& network) {
  const Bonds bonds(network);
  Tensors all(network.inputs.size());
  std::iota(all.begin(), all.end(), 0);
  const SweepOrder forth = from_far_end(bonds, by_distance(bonds, all));
  return {with_determined_first(bonds, forth),
          with_determined_first(bonds, from_far_end(bonds, forth))};
}

}  // namespace harrow
