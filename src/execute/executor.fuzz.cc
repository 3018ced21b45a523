// Any bytes as a plan. The executor trusts what decode_plan takes, so each such plan that is small
// enough is run, and must give the right answer.
#include "base/fuzz/target.h"
#include "execute/embedded.h"
#include "execute/testing/problem.h"
#include "plan/memory_bound.h"
#include "plan/testing/examples.h"

namespace harrow::fuzz {
namespace {

constexpr double kMostTerms = 1 << 12;
constexpr Bytes kLargestPool = 64 * MiB;
constexpr std::uint64_t kMostRanges = 16;

bool is_small(const Network& network) {
  double terms = 1;
  for (std::uint64_t size : network.sizes) terms *= size;
  return terms <= kMostTerms && std::ranges::all_of(network.inputs, [&](const Indices& axes) {
           double elements = 1;
           for (IndexId index : axes) elements *= network.sizes[index];
           return elements <= kMostTerms;
         });
}

// The version stands before the record, outside its checksum.
constexpr std::size_t kVersionBytes = 1;

std::optional<Plan> try_to_decode(std::string_view input) {
  if (input.empty()) return std::nullopt;
  try {
    return decode_plan(input.front() + with_checksum(input.substr(kVersionBytes)));
  } catch (const Corrupt&) {
    return std::nullopt;
  }
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<layout::Example> examples{layout::chain_example(1, 16), layout::chain_example(2, 6),
                                        layout::strip_example(2, 4, 2)};
  for (unsigned seed = 0; seed < 100; ++seed) examples.push_back(layout::random_example(seed));

  std::vector<std::string> inputs;
  for (const auto& [network, path, slicing] : examples) {
    if (!is_small(network)) continue;
    for (Rank nodes : {1, 5}) {
      const ClusterProfile profile{.nodes = nodes, .memory = 64 * MiB};
      const Plan plan = lay_out(network, path, slicing, profile, {.gang_size = nodes}).plan.value();
      inputs.push_back(encode_plan(plan).front() + without_checksum(plan));
    }
  }
  return inputs;
}

bool run(std::string_view input) {
  const std::optional<Plan> plan = try_to_decode(input);
  if (!plan) return false;
  const Bytes pool = bound_memory(plan->program, 1).pool();
  if (!is_small(plan->network) || pool > kLargestPool || plan->ranges() > kMostRanges) return true;

  // The leaves are those that the plan was made for.
  const Problem problem(plan->network);
  const Path result_file = problem.folder.path() / "result";
  const EmbeddedResult result = run_embedded(*plan, {}, problem.leaf_file, result_file);
  HARROW_CHECK(problem.error_of(result.summary, result_file) < 1e-8);
  return true;
}

}  // namespace harrow::fuzz
