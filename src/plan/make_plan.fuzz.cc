// Any bytes as the choices that make a network, a cluster and options. The planner refuses them, or
// gives a plan that keeps every rule and fits its nodes.
#include <algorithm>
#include <cmath>

#include "base/fuzz/target.h"
#include "plan/memory_bound.h"
#include "plan/plan.h"

namespace harrow::fuzz {
namespace {

constexpr std::uint64_t kSizes[] = {
    1,         2,    2,    3,    4,     6,       16,         67,
    100,       1024, 4099, 6000, 65537, 1 << 20, 1ULL << 32, (1ULL << 40) - 87,
    1ULL << 40};

// Just beyond what the planner can count in 64 bits.
constexpr unsigned kMostBitsOfRow = 64;

// Far below what the fuzzer takes for a hang, which is thus a stage that ignores its deadline.
constexpr Seconds kCeiling{1};

// Each call takes one byte of the input.
class Choices {
 public:
  explicit Choices(std::string_view input) : rest_(input) {}

  bool any_left() const { return !rest_.empty(); }
  unsigned below(unsigned limit) { return take_byte(rest_) % limit; }
  bool often() { return below(2) == 1; }
  bool rarely() { return below(4) == 3; }

 private:
  std::string_view rest_;
};

ClusterProfile choose_cluster(Choices& choices) {
  ClusterProfile cluster{.nodes = 1 + choices.below(256),
                         .memory = 32 * MiB << choices.below(16),
                         .threads = 1u << choices.below(7)};
  if (choices.rarely()) cluster.nodes *= 4;
  if (choices.rarely()) cluster.cores = cluster.threads + choices.below(256);
  if (choices.rarely()) {
    cluster.nodes = 1;
    cluster.embedded = true;
    if (choices.rarely()) cluster.memory.reset();
  }
  return cluster;
}

IndexId add_index(Network& network, std::uint64_t size) {
  network.labels.push_back(std::to_string(network.sizes.size()));
  network.sizes.push_back(size);
  return network.sizes.size() - 1;
}

// Its tensors are small, and what is made of them may have any size.
void add_lattice(Network& network, Choices& choices, unsigned most_tensors) {
  const std::uint64_t size = kSizes[1 + choices.below(7)];
  const unsigned columns = 1 + choices.below(kMostBitsOfRow) / std::log2(size);
  const unsigned rows = 1 + choices.below(std::clamp(most_tensors / columns, 1u, 32u));
  network.inputs.resize(rows * columns);
  const auto bond = [&](unsigned first, unsigned second) {
    const IndexId index = add_index(network, size);
    for (const unsigned tensor : {first, second}) network.inputs[tensor].push_back(index);
  };
  for (unsigned site = 0; site < rows * columns; ++site) {
    if (site % columns > 0) bond(site - 1, site);
    if (site >= columns) bond(site - columns, site);
  }
}

// An index may be on one tensor, on the same one twice, or on most of them.
Network choose_network(Choices& choices, bool closed, bool has_path) {
  Network network;
  if (choices.rarely()) network.element = ElementType::kFloat64;
  unsigned most_indices = 100;
  if (choices.often()) {
    add_lattice(network, choices, has_path ? 300 : 60);  // A search takes long.
    most_indices = choices.rarely() ? choices.below(8) : 0;
  } else {
    network.inputs.resize(1 + choices.below(24));
  }
  const std::size_t tensors = network.inputs.size();
  for (unsigned more = 0; more < most_indices && choices.any_left(); ++more) {
    const IndexId index = add_index(network, kSizes[choices.below(std::size(kSizes))]);
    const unsigned uses = choices.below(5), first = choices.below(tensors);
    network.inputs[first].push_back(index);
    if (uses == 4) {
      const unsigned stride = 1 + choices.below(4);
      for (auto tensor = first + stride; tensor < tensors; tensor += stride) {
        network.inputs[tensor].push_back(index);
      }
    }
    for (unsigned use = 0; use < uses % 4; ++use) {
      network.inputs[choices.below(tensors)].push_back(index);
    }
    if (choices.rarely() && !closed) network.output.push_back(index);
  }
  return network;
}

// Contracts each of some consecutive parts in the given order, and then joins them.
SsaPath path_in_parts(std::uint32_t tensors, unsigned parts) {
  SsaPath path;
  const auto join = [&](std::optional<std::uint32_t> running, std::uint32_t next) {
    if (!running) return next;
    path.emplace_back(*running, next);
    return static_cast<std::uint32_t>(tensors + path.size() - 1);
  };
  const std::uint32_t length = divide_up(tensors, parts);
  std::optional<std::uint32_t> whole;
  for (std::uint32_t first = 0; first < tensors; first += length) {
    std::optional<std::uint32_t> part;
    for (auto next = first; next < std::min(first + length, tensors); ++next) {
      part = join(part, next);
    }
    whole = join(whole, *part);
  }
  return path;
}

// Those that need the network are left to run().
PlanOptions choose_options(Choices& choices) {
  PlanOptions options{.budget = Seconds(0.001), .ceiling = kCeiling, .seed = choices.below(4)};
  if (choices.rarely()) options.objective = Objective::kFlops;
  if (choices.rarely()) options.min_slices = 1ULL << choices.below(64);
  if (choices.rarely()) options.max_width = choices.below(256);
  if (choices.often()) options.gang_size = choices.below(2 << choices.below(8));
  if (choices.rarely()) options.share = 1.0 / (1 + choices.below(16));
  if (choices.rarely()) options.snapshot_disk = MiB << choices.below(32);
  while (choices.rarely()) options.sliced.push_back(choices.below(16));
  return options;
}

}  // namespace

// On eight nodes, a product of three matrices of each of a few sizes, and a lattice's environments.
std::vector<std::string> seeds() {
  const std::string cluster{7, 2, 0, 0, 0, 0}, options(8, 0);
  std::vector<std::string> inputs;
  for (const char size : {1, 7, 10}) {
    const std::string matrices{0, 0,    2, size, 0, 0, 3,    size, 1, 0, 1,
                               0, size, 1, 1,    2, 0, size, 0,    2, 3};
    inputs.push_back(cluster + options + std::string{0, 0} + matrices);
  }
  for (const char parts : {0, 3}) {
    const std::string with_environments{1, parts}, lattice{0, 1, 2, 8, 5};
    inputs.push_back(cluster + options + with_environments + lattice);
  }
  return inputs;
}

bool run(std::string_view input) {
  Choices choices(input);
  const ClusterProfile cluster = choose_cluster(choices);
  PlanOptions options = choose_options(choices);
  const bool environments = choices.often();
  const unsigned parts = choices.below(4);  // None for an order of the planner's own.
  const Network network = choose_network(choices, environments, parts > 0);
  if (parts > 0) options.path = path_in_parts(network.inputs.size(), parts);
  if (environments) options.environments = network.inputs;
  try {
    const Plan plan = decode_plan(encode_plan(make_plan(network, cluster, options)));
    HARROW_CHECK(plan.gang_size <= cluster.nodes);
    HARROW_CHECK(bound_memory(plan.program, plan.min_nodes).total() <=
                 cluster.memory.value_or(UINT64_MAX));
    return true;
  } catch (const Refused&) {
    return false;
  }
}

}  // namespace harrow::fuzz
