// Any bytes as the choices that make a network, a cluster and options. The planner refuses them, or
// gives a plan that keeps every rule and fits its nodes.
#include "base/fuzz/target.h"
#include "plan/memory_bound.h"
#include "plan/plan.h"
#include "plan/testing/networks.h"

namespace harrow::fuzz {
namespace {

constexpr std::uint64_t kSizes[] = {
    1,         2,    2,    3,    4,     6,       16,         67,
    100,       1024, 4099, 6000, 65537, 1 << 20, 1ULL << 32, (1ULL << 40) - 87,
    1ULL << 40};

// Each call takes one byte of the input.
class Choices {
 public:
  explicit Choices(std::string_view input) : rest_(input) {}

  bool any_left() const { return !rest_.empty(); }
  unsigned below(unsigned limit) { return take_byte(rest_) % limit; }
  bool rarely() { return below(4) == 3; }

 private:
  std::string_view rest_;
};

ClusterProfile choose_cluster(Choices& choices) {
  return {.nodes = 1 + choices.below(256),
          .memory = 32 * MiB << choices.below(16),
          .threads = 1u << choices.below(7)};
}

Network choose_network(Choices& choices) {
  Network network;
  network.inputs.resize(1 + choices.below(24));
  for (IndexId index = 0; index < 100 && choices.any_left(); ++index) {
    network.sizes.push_back(kSizes[choices.below(std::size(kSizes))]);
    network.labels.push_back(std::to_string(index));
    for (unsigned uses = 1 + choices.below(4); uses > 0; --uses) {
      network.inputs[choices.below(network.inputs.size())].push_back(index);
    }
    if (choices.rarely()) network.output.push_back(index);
  }
  return network;
}

PlanOptions choose_options(Choices& choices) {
  PlanOptions options{.budget = Seconds(0.001)};
  if (choices.rarely()) options.objective = Objective::kFlops;
  if (choices.rarely()) options.min_slices = 1ULL << choices.below(64);
  if (choices.rarely()) options.max_width = choices.below(256);
  if (choices.rarely()) options.gang_size = choices.below(256);
  while (choices.rarely()) options.sliced.push_back(choices.below(16));
  if (choices.rarely()) options.path.emplace();
  return options;
}

}  // namespace

// A product of three matrices of each of a few sizes, on eight nodes.
std::vector<std::string> seeds() {
  std::vector<std::string> inputs;
  for (const char size : {1, 7, 10}) {
    inputs.push_back({7,    2, 0, 0, 0,    0, 0, 0, 0, 2,  // The cluster, no options, 3 tensors.
                      size, 0, 0, 3, size, 1, 0, 1, 0, size, 1, 1, 2, 0, size, 0, 2, 3});
  }
  return inputs;
}

bool run(std::string_view input) {
  Choices choices(input);
  const ClusterProfile cluster = choose_cluster(choices);
  PlanOptions options = choose_options(choices);
  const Network network = choose_network(choices);
  if (options.path) options.path = order::testing::path_in_given_order(network);
  try {
    const Plan plan = decode_plan(encode_plan(make_plan(network, cluster, options)));
    HARROW_CHECK(plan.gang_size <= cluster.nodes);
    HARROW_CHECK(bound_memory(plan.program, plan.min_nodes).total() <= *cluster.memory);
    return true;
  } catch (const Refused&) {
    return false;
  }
}

}  // namespace harrow::fuzz
