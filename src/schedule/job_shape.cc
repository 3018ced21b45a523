#include "schedule/job_shape.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "execute/dealing/pace_dealer.h"
#include "execute/samples/records.h"
#include "plan/cost/gang_rates.h"
#include "plan/geometry.h"
#include "plan/layout/placement.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"
#include "plan/samples/schedule.h"
#include "plan/tunables.h"
#include "plan/weights.h"
#include "plan/work_scale.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow {
namespace {

double elements_exchanged(const Program& program, Rank gang_size) {
  double elements = 0;
  for (const Operation& operation : program.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase) continue;
    const Value& result = program.values[phase->result];
    elements +=
        share_sent(phase->block_modes, result.block_modes, gang_size) * whole_elements(result);
  }
  return elements;
}

// An exchange that changes only the last block modes moves each block among its neighbours. With
// 256 blocks on 32 members, the eight that differ in the last three modes have one owner, and
// nothing is sent. On 31 or 33, nearly every such group is split between two.
std::vector<Rank> aligned_sizes(const Program& program, const JobShape& shape) {
  std::vector<Rank> sizes;
  for (Rank size = shape.min_nodes; size <= shape.gang_size; ++size) {
    if (shape.rooms.blocks % size != 0) continue;
    const double with_one_more = elements_exchanged(program, size + 1);
    if (elements_exchanged(program, size) < schedule::kAlignedTraffic * with_one_more) {
      sizes.push_back(size);
    }
  }
  return sizes;
}

// A larger part takes longer to restore, in proportion at worst.
std::uint64_t most_room(const Plan& plan, std::uint64_t whole) {
  const double slack = std::max(1.0, kPromisedResumeTime / plan.prediction.resume_time);
  return std::min<double>(whole, slack * (whole / plan.min_nodes));
}

// A member of an even gang of `fewest` needs `member_bytes`. `caps` ascend. Those that differ
// little from a smaller one count as that one.
Rooms rooms_of(const Plan& plan, Rank fewest, Bytes member_bytes, const std::vector<Bytes>& caps) {
  Rooms rooms{.blocks = usual_blocks(plan.program)};
  const std::uint64_t exact = std::lcm<std::uint64_t>(rooms.blocks, fewest);
  rooms.whole = round_up(rooms.whole, exact);
  const std::uint64_t even = rooms.whole / fewest;
  rooms.by_allowance = {{member_bytes, even}};
  Bytes last = 0;
  for (const Bytes cap : caps) {
    const Bytes allowance = gang_allowance(cap);
    const bool enough = allowance >= member_bytes;
    if (allowance <= last * (1 + schedule::kRoomPrecision)) continue;
    last = allowance;
    const std::uint64_t room =
        largest_room(plan.program, allowance, rooms.whole, enough ? even : 0,
                     enough ? most_room(plan, rooms.whole) : even, schedule::kRoomPrecision);
    if (room > 0) rooms.by_allowance[allowance] = room;
  }
  return rooms;
}

// With the largest nodes first. The plan's own figure stands if not even all of them suffice.
Rank fewest_nodes(JobShape shape, const std::vector<Bytes>& caps) {
  const Rank planned = std::exchange(shape.min_nodes, 1);
  schedule::GangCapacity gang_capacity(shape);
  for (auto cap = caps.rbegin(); cap != caps.rend() && !gang_capacity.holds_job(); ++cap)
    gang_capacity.add(*cap);
  return gang_capacity.holds_job() ? gang_capacity.nodes() : planned;
}

// The smallest even gang of such nodes that holds the plan, up to the plan's own figure.
Rank fewest_by_memory(const Plan& plan, Bytes cap) {
  const auto sizes = std::views::iota(Rank{1}, plan.min_nodes);
  const auto is_too_small = [&](Rank size) {
    return member_bytes(plan, {1, size}) > gang_allowance(cap);
  };
  return 1 + (std::ranges::partition_point(sizes, is_too_small) - sizes.begin());
}

// With so many, a run takes at most kNoticeable times as long as its invariant steps alone.
std::uint64_t gangs_worth_forming(const JobShape& shape) {
  const double unnoticed = (schedule::kNoticeable - 1) * shape.invariant_work;
  const double in_slices = 1 - shape.invariant_work;
  if (in_slices >= unnoticed * shape.ranges()) return 0;
  return std::max(1.0, std::ceil(in_slices / unnoticed));
}

// Sets all that depends on the nodes' memory. `caps` ascend.
void fit_to_caps(JobShape& shape, const Plan& plan, Rank fewest, std::vector<Bytes> caps) {
  shape.min_nodes = fewest;
  shape.member_bytes = member_bytes(plan, {1, fewest});
  // Nodes of one size keep to that bound, whatever their caps would allow.
  if (plan.has_whole_samples() || (!caps.empty() && caps.front() == caps.back())) caps.clear();
  shape.rooms = rooms_of(plan, fewest, shape.member_bytes, caps);
  if (caps.empty()) return;
  shape.min_nodes = fewest_nodes(shape, caps);
  // Its fullest member may then hold as much as the largest node has room for.
  const BlockShare largest{schedule::room_of(shape, caps.back()), shape.rooms.whole};
  shape.member_bytes = std::max(shape.member_bytes, bound_memory(plan.program, largest).total());
}

// The plan may ask for more nodes than memory does, to resume in time. That becomes a wish. It
// stays a floor if it is for the disks, without which snapshots have no place.
void lower_floor(JobShape& shape, const Plan& plan, const std::vector<Bytes>& caps) {
  if (caps.empty() || plan.has_whole_samples()) return;
  const Rank fewest = fewest_by_memory(plan, caps.back());
  if (fewest >= shape.min_nodes || !resumes_late_on(shape, fewest) ||
      layout::place_on_disk(plan.program, {1, fewest}).size > 0) {
    return;
  }
  JobShape lowered = shape;
  fit_to_caps(lowered, plan, fewest, caps);
  if (!schedule::has_even_room(lowered, caps.back(), fewest)) return;
  lowered.nodes_to_resume = shape.min_nodes;
  if (lowered.min_nodes < shape.min_nodes) shape = std::move(lowered);
}

}  // namespace

bool resumes_late_on(const JobShape& shape, Rank gang_size) {
  const Seconds restoring = shape.resume_time - kFailureNoticeTime;
  return kFailureNoticeTime + restoring * shape.usual_nodes() / gang_size > kPromisedResumeTime;
}

JobShape shape_of(const Plan& plan, std::vector<Bytes> caps) {
  const Program& program = plan.program;
  const Rank gang_size = std::max(plan.gang_size, plan.min_nodes);
  JobShape shape{
      .slices = plan.units(),
      .slices_per_range = plan.units_per_task(),
      .invariant_steps = count_steps(program, 0, program.invariant_operations),
      .slice_steps = count_steps(program, program.invariant_operations, program.operations.size()),
      .runs = plan.has_whole_samples() ? 1 : plan.checks.first_runs,
      .gang_size = gang_size,
      .work = plan.prediction.work,
      .checkpoint_bytes = plan.prediction.checkpoint_bytes,
      .peak_node_bytes = plan.prediction.peak_node_bytes,
      .resume_time = plan.prediction.resume_time,
      .remake_time = plan.prediction.remake_time,
      .invariant_work = WorkScale(plan).invariant(),
      .sum_bytes = task_sum_size(plan, 0),
      .result_bytes = result_file_size(plan),
      .nodes_to_resume = 1,
  };
  std::ranges::sort(caps);
  if (!plan.sampling) shape.gangs_per_run = gangs_worth_forming(shape);
  fit_to_caps(shape, plan, plan.min_nodes, caps);
  if (caps.empty() || caps.front() == caps.back() || plan.has_whole_samples()) {
    shape.aligned_sizes = aligned_sizes(program, shape);
  } else {
    shape.gang_size =
        std::max<Rank>(shape.min_nodes, std::min<std::size_t>(gang_size, caps.size()));
    if (shape.gang_size != gang_size) shape.peak_node_bytes = shape.member_bytes;
  }
  lower_floor(shape, plan, caps);
  return shape;
}

void allow_for_dealing(JobShape& shape, const Plan& plan, Bytes cap) {
  if (plan.has_whole_samples() || !can_be_dealt_again(plan.program)) return;
  const Bytes wanted = memory_for_dealing(plan.program, {1, std::max<Rank>(shape.min_nodes, 2)});
  shape.member_bytes = std::max(shape.member_bytes, std::min(wanted, gang_allowance(cap)));
}

JobShape refitted(JobShape stored, const Plan& plan, std::vector<Bytes> caps) {
  // Equal nodes would be taken for those that the plan was made for.
  --*std::ranges::min_element(caps);
  const JobShape fitted = shape_of(plan, std::move(caps));
  // Snapshots need the disks of as many nodes as ever.
  const bool needs_disks = layout::place_on_disk(plan.program, {1, fitted.min_nodes}).size > 0;
  stored.min_nodes = std::max(fitted.min_nodes, needs_disks ? stored.min_nodes : 1);
  stored.gang_size = std::max(stored.gang_size, stored.min_nodes);
  stored.nodes_to_resume = fitted.nodes_to_resume;
  stored.member_bytes = fitted.member_bytes;
  stored.peak_node_bytes = std::min(stored.peak_node_bytes, fitted.peak_node_bytes);
  stored.rooms = fitted.rooms;
  return stored;
}

}  // namespace harrow
