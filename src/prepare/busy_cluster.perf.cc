// What a job's plan costs a full cluster of separate hosts, prepared as one of its nodes would.
//
//   prepare_busy_cluster_perf NETWORK.npz NODES MEMORY THREADS LINK_RATE [phases]
//
// Bytes are of one run in whole doubles, and are counted by the blocks' true owners. Node-seconds
// are the cost model's, for one run. With `phases` it also lists the large operations.
#include <fmt/format.h>

#include <cmath>
#include <random>

#include "base/version.h"
#include "network/network_file.h"
#include "plan/block_map.h"
#include "plan/check/check_plan.h"
#include "plan/cost/cost_model.h"
#include "plan/geometry.h"
#include "plan/layout/fit.h"
#include "plan/liveness.h"
#include "prepare/prepare_job.h"

namespace harrow {
namespace {

constexpr double kShare = 1.0 / 16;
constexpr int kSampledPieces = 2000;

double counted_share(const Modes& from, const Modes& to, Rank gang_size) {
  if (from.empty() || to.empty()) return share_sent(from, to, gang_size);
  const BlockMap block_map(gang_size);
  std::mt19937_64 random(1);
  int moved = 0;
  for (int sample = 0; sample < kSampledPieces; ++sample) {
    std::map<std::uint32_t, std::uint64_t> digits;
    const auto owner = [&](const Modes& modes) {
      std::uint64_t block = 0;
      for (const Mode mode : modes)
        block = block * mode.size + digits.try_emplace(mode.id, random() % mode.size).first->second;
      return block_map.owner(block, volume(modes));
    };
    moved += owner(from) != owner(to);
  }
  return 1.0 * moved / kSampledPieces;
}

double bytes_of_operation(const Plan& plan, std::size_t number, const CostModel& model,
                          const GangRates& rates) {
  const Program& program = plan.program;
  const auto* phase = std::get_if<Phase>(&program.operations[number].action);
  if (!phase || program.sectors_of(phase->result)) return model.operation(number, rates).bytes_sent;
  const Value& result = program.values[phase->result];
  if (phase->block_modes == result.block_modes) return 0;
  return counted_share(phase->block_modes, result.block_modes, rates.gang_size()) *
         whole_elements(result) * size_of(program.element);
}

void list_operations(const Plan& plan, const CostModel& model, const GangRates& rates) {
  const Program& program = plan.program;
  for (std::size_t number = 0; number < program.operations.size(); ++number) {
    const Operation& operation = program.operations[number];
    const Modes& blocks = worked_blocks(program, operation);
    if (blocks.empty()) continue;
    fmt::print("{:5} {:3} steps {:7.3f} s {:7.2f} GB {:6} blocks", number, operation.steps,
               model.operation(number, rates).time.count(),
               bytes_of_operation(plan, number, model, rates) / 1e9, volume(blocks));
    if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      const Value& result = program.values[phase->result];
      fmt::print(", 2^{:.1f} to 2^{:.1f}, pieces {}, by",
                 std::log2(whole_elements(program.values[phase->input])),
                 std::log2(whole_elements(result)),
                 count_pieces(blocks, result.block_modes) / volume(blocks));
      for (const Mode mode : blocks) fmt::print(" {}", mode.id);
    }
    fmt::print("{}\n", operation.checkpoint_after ? " *" : "");
  }
}

void report(std::span<char*> arguments) {
  raise_active_format(own_version().format);
  ClusterProfile profile{.nodes = static_cast<Rank>(std::stoul(arguments[2])),
                         .memory = parse_bytes(arguments[3]),
                         .threads = static_cast<unsigned>(std::stoul(arguments[4]))};
  profile.rates.network_bytes_per_node = std::stod(arguments[5]);
  profile.rates.network_bytes_per_link = profile.rates.network_bytes_per_node;
  profile.rates.network_messages_per_node = 8192;

  const TemporaryFolder folder;
  const LeafFile leaves = LeafFile::fresh(folder.path() / "leaves");
  const Network network = unpack_network(arguments[1], leaves);
  const Planning planning{.search =
                              [&](const Network& form, const PlanRequest& request) {
                                PlanOptions options = plan_options(request, form);
                                options.share = kShare;
                                options.search_memory = *profile.memory / 2;
                                return make_plan(form, profile, options);
                              },
                          .profile_for = [&](Rank) { return profile; },
                          .rates_measured = true,
                          .memory = *profile.memory / 2,
                          .room_for_leaves = [](Rank) { return GiB; },
                          .share = kShare,
                          .spans_hosts = true,
                          .proof_threads = 1};
  const auto began = Clock::now();
  const Plan plan = prepare_job(network, leaves, {}, planning).plan;
  const Seconds planning_time = Clock::now() - began;
  check_plan(plan);

  const CostModel model(plan.program, profile);
  const Rank fewest = layout::fewest_nodes(plan.program, profile, profile.nodes).value();
  if (arguments.size() > 6)
    list_operations(plan, model, GangRates(profile, model.element(), fewest));
  fmt::print("| {} | {} | {:.1f} | {} | {:.1f} | {} | {}{}{}{} | {:.1f} | {} | {} ",
             Path(arguments[1]).stem().string(), size_of(model.element()), plan.prediction.width,
             plan.slices, plan.prediction.flops / 1e12, plan.prediction.exchanges,
             plan.checks.first_runs, plan.norm_proof ? " proved" : "",
             plan.certificate ? " certified" : "", plan.checks.narrow ? " narrow" : "",
             planning_time.count(), plan.min_nodes, fewest);
  for (const Rank size : {fewest, fewest + (fewest + 2) / 3, 2 * fewest}) {
    const GangRates rates(profile, model.element(), size);
    double bytes = 0;
    for (std::size_t number = 0; number < plan.program.operations.size(); ++number)
      bytes += bytes_of_operation(plan, number, model, rates);
    const ProgramCost cost = model.program(rates);
    fmt::print("| {:.1f} | {:.0f} ", plan.slices * bytes / 1e9,
               size * (cost.invariant.time + plan.slices * cost.slice.time).count());
  }
  fmt::print("|\n");
}

}  // namespace
}  // namespace harrow

int main(int count, char** arguments) {
  if (count != 6 && count != 7) {
    fmt::print(stderr,
               "usage: prepare_busy_cluster_perf NETWORK.npz NODES MEMORY THREADS LINK_RATE "
               "[phases]\n");
    return 2;
  }
  harrow::report({arguments, static_cast<std::size_t>(count)});
}
