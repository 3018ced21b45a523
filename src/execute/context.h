// What every operation of one member works with.
#pragma once

#include "base/pages.h"
#include "execute/accuracy/auditing.h"
#include "execute/accuracy/exact_values.h"
#include "execute/array_map.h"
#include "execute/executor.h"
#include "execute/values.h"
#include "plan/memory_bound.h"
#include "tensor/workers.h"

namespace harrow {

struct Context {
  explicit Context(const ExecutorSetup& setup)
      : plan(setup.plan),
        program(setup.plan.program),
        transport(setup.transport),
        rank(transport ? transport->rank() : 0),
        gang_size(transport ? transport->size() : 1),
        block_map(setup.weights.empty() ? BlockMap(gang_size) : BlockMap(setup.weights)),
        supervisor(setup.supervisor),
        dealer(setup.dealer),
        workers(std::min(setup.threads, program.threads)),
        values(program, rank, block_map,
               setup.dealer ? std::optional(setup.dealer->room()) : std::nullopt),
        modes_by_index(program) {
    HARROW_CHECK(block_map.size() == gang_size);
    if (plan.certificate) exact_values.emplace(plan, setup.leaf_file);
    // Any thread may take any block or slice, so no page has a core that it should be near.
    if (setup.threads > 1) interleave_among_own_numa_nodes(values.pool().reserved());
  }

  const Plan& plan;
  const Program& program;
  Transport* const transport;
  const Rank rank;
  const Rank gang_size;
  BlockMap block_map;  // Only move_blocks() changes it.
  Supervisor& supervisor;
  Dealer* const dealer;
  Workers workers;
  // Of its first share.
  const MemoryBound bound{bound_memory(program, block_map.block_share(rank))};
  Values values;
  const ModesByIndex modes_by_index;
  std::optional<ExactValues> exact_values;
  ExecutionStats stats;
  // Both are for the dealer: all that its blocks have taken, and the part of it that
  // dealing/link_ends.h lays to others.
  Seconds time_on_blocks{};
  Seconds waited_for_late_peers{};
  Auditing auditing = Auditing::kNone;  // Of the run in hand.
  std::optional<bool> on_one_host;      // See is_on_one_host().
  std::uint32_t run = 0;
  std::uint64_t slice = 0;
  // An operation calls this with each further share of itself that is done. They add up to 1.
  std::function<void(double share)> count_done = [](double) {};
  // The share of the operation that those are shares of.
  double counted_share = 1;
};

}  // namespace harrow
