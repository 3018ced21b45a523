#include "schedule/job_shape.h"

#include "plan/memory_bound.h"

namespace harrow {

JobShape shape_of(const Plan& plan) {
  const Program& program = plan.program;
  const std::uint32_t passes = plan.checks.second_run ? 2 : 1;
  const Rank gang_size = std::max(plan.gang_size, plan.min_nodes);
  return {
      .slices = plan.slices,
      .slices_per_range = plan.slices_per_range,
      .invariant_steps = count_steps(program, 0, program.invariant_operations),
      .slice_steps = count_steps(program, program.invariant_operations, program.operations.size()),
      .passes = passes,
      .min_nodes = plan.min_nodes,
      .gang_size = gang_size,
      .member_bytes = bound_memory(program, plan.min_nodes).total(),
      .work = plan.prediction.slice_time * (static_cast<double>(plan.slices) * gang_size * passes),
      .checkpoint_bytes = plan.prediction.checkpoint_bytes,
      .peak_node_bytes = plan.prediction.peak_node_bytes,
      .resume_time = plan.prediction.resume_time,
  };
}

}  // namespace harrow
