// The model members' work together: forming, computing, checkpointing and breaking.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "schedule/rooms.h"
#include "schedule/simulation/members.h"
#include "schedule/tunables.h"

namespace harrow::simulation {

using namespace schedule;

namespace {

constexpr Seconds kStride{0.25};

std::uint64_t last_step_of(const JobShape& shape, std::uint64_t task) {
  const std::uint64_t first = task % shape.ranges() * shape.slices_per_range;
  const std::uint64_t slices = std::min(shape.slices_per_range, shape.slices - first);
  return shape.invariant_steps + slices * shape.slice_steps;
}

// The model has one step to an operation.
Position position_at(const JobShape& shape, std::uint64_t task, std::uint64_t step) {
  if (step < shape.invariant_steps) return {.operation = static_cast<std::uint32_t>(step)};
  const std::uint64_t own = step - shape.invariant_steps;
  return {task % shape.ranges() * shape.slices_per_range + own / shape.slice_steps,
          static_cast<std::uint32_t>(shape.invariant_steps + own % shape.slice_steps)};
}

}  // namespace

void Members::come_to_form(MachineNumber machine, const GangSetup& setup) {
  const Report& report = enlistments_.at(machine).report;
  const GangName name{report.job, report.gang};
  const auto [found, is_first] = gangs_.try_emplace(name);
  Gang& gang = found->second;
  if (is_first) {
    for (const Borrowed& one : setup.members) gang.members.push_back(world_.number_of(one.address));
    const JobShape& shape = checker_.jobs().at(report.job).shape;
    const std::span all_but_one = std::span(setup.members).first(gang.members.size() - 1);
    require(gang.members.size() <= shape.gang_size || !GangCapacity(shape, all_but_one).holds_job(),
            "a gang is too large");
    gang.weights = setup.weights;
    gang.nonces.resize(gang.members.size());
    gang.began_at = world_.now();
    world_.after(Seconds{0.02}, [=, this] { advance(name); });
  }
  gang.nonces[report.rank] = report.nonce;
}

void Members::advance(const GangName& name) {
  Gang& gang = gangs_.at(name);
  if (hold_together(gang)) {
    Enlistment& leader = *member(gang, 0);
    if (leader.assignment && leader.assignment->serial > gang.serial) begin(gang, leader);
    if (gang.working) compute(gang, leader);
  }
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    const Enlistment* one = member(gang, rank);
    if (one && !one->report.failure) return world_.after(kStride, [=, this] { advance(name); });
  }
  gangs_.erase(name);
}

// Returns whether the gang can compute now. Otherwise its members wait, or fail.
bool Members::hold_together(Gang& gang) {
  const auto hangs = [&](Rank rank) {
    const Machine& machine = world_.machines[gang.members[rank]];
    return std::max(machine.work_hung_until, machine.spins_until) > world_.now();
  };
  bool whole = true, broken = false;
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    const Enlistment* one = member(gang, rank);
    broken |= gang.nonces[rank] != 0 && (!one || one->report.failure);
    whole &=
        one && world_.awake(gang.members[rank]) && !hangs(rank) && unlinked(gang, rank).empty();
  }
  if (whole && !broken) {
    const bool was_formed = std::exchange(gang.formed, true);
    whole = worst_link(gang) != Link::kDropsLarge;
    if (whole || !was_formed) gang.moved_at = world_.now();
  }
  const bool trickles = worst_link(gang) == Link::kTrickles ||
                        (gang.members.size() > 1 && world_.network_slowness > 1);
  const bool timed_out = !gang.formed && world_.now() - gang.began_at >= kFormingTimeout;
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    Enlistment* one = member(gang, rank);
    if (!one || one->report.failure || !world_.awake(gang.members[rank]) || hangs(rank)) continue;
    one->report.waiting = gang.formed ? world_.now() - gang.moved_at : Seconds{};
    if (trickles) one->report.waiting += Seconds{0.3};
    if (gang.formed) one->report.costs.computing += kStride;
    if (!broken && !timed_out) continue;
    one->report.failure =
        Failure{.unlinked = timed_out ? unlinked(gang, rank) : std::vector<Rank>{}};
    report_after(gang.members[rank], {});
  }
  return whole && !broken;
}

std::vector<Rank> Members::unlinked(const Gang& gang, Rank rank) const {
  std::vector<Rank> ranks;
  for (Rank other = 0; other < gang.members.size(); ++other) {
    const MachineNumber here = gang.members[rank], there = gang.members[other];
    if (gang.nonces[other] == 0 || !world_.linked(here, there) || !world_.linked(there, here)) {
      ranks.push_back(other);
    }
  }
  return ranks;
}

Link Members::worst_link(const Gang& gang) const {
  Link worst = gang.connections;
  for (const MachineNumber one : gang.members) {
    for (const MachineNumber other : gang.members) {
      if (one < other) worst = std::max(worst, world_.link(one, other));
    }
  }
  return worst;
}

void Members::spoil_connections() {
  for (auto& [name, gang] : gangs_) gang.connections = Link::kTrickles;
}

// A file is safe once two other machines have it.
bool Members::can_spread(MachineNumber machine) const {
  std::size_t reached = 0;
  for (MachineNumber other = 0; other < world_.machines.size() && reached < 2; ++other) {
    reached += other != machine && world_.link(machine, other) == Link::kSound;
  }
  return reached == 2;
}

bool Members::disk_holds(const Gang& gang, Bytes size) const {
  return world_.machines[gang.members[0]].self.profile.disk_size >= size;
}

void Members::begin(Gang& gang, Enlistment& leader) {
  const Assignment& assignment = *leader.assignment;
  const Checker::Job& job = checker_.jobs().at(leader.report.job);
  const bool has_inputs = std::exchange(gang.serial, assignment.serial) > 0;
  if (!has_inputs && inputs_missing(leader.report.job)) return fail(gang, 0, Failure::Kind::kInput);
  // The model knows only the job's present plan.
  if (coordinator_epoch_of(leader.report.gang).value < job.planned_at)
    return fail(gang, 0, Failure::Kind::kOwn);
  if (assignment.kind == Assignment::Kind::kAssembly) {
    if (!disk_holds(gang, 3 * job.shape.result_bytes)) return fail(gang, 0, Failure::Kind::kOwn);
    // A late order may be for fewer runs than the job has by now. Only their sums are read.
    const std::uint32_t further = assignment.further_runs.size();
    const bool whole = job.committed_in(assignment.further_runs) ==
                       (job.first_runs + further) * job.shape.ranges();
    require(whole, "assembling with sums uncommitted");
    std::set<std::uint64_t> missing = job.lost;
    for (const auto& [task, until] : job.away_until) {
      if (until > world_.now()) missing.insert(task);
    }
    if (!missing.empty()) {
      fail(gang, 0, Failure::Kind::kSum);
      leader.report.failure->sums_out_of_reach = {missing.begin(), missing.end()};
      return;
    }
    // As in a real plan, the runs that are needed leave gaps and come in any order.
    leader.report.finished = Finished{.serial = gang.serial, .next_run = 9 - 2 * further};
    const Nature& nature = natures_.at(leader.report.job);
    if (further == nature.further_runs) {
      Accuracy& accuracy = leader.report.finished->result.emplace().accuracy;
      if (nature.in_doubt && job.plans == 1) accuracy.inexactness = Inexactness::kCancellation;
    }
    return report_after(gang.members[0], {});
  }
  require(gang.members.size() >= job.shape.min_nodes, "a gang is too small for its job");
  check_rooms(gang, job.shape);
  if (!disk_holds(gang, job.shape.sum_bytes)) return fail(gang, 0, Failure::Kind::kOwn);
  gang.step = gang.holds_invariants ? job.shape.invariant_steps : 0;
  if (const auto& manifest = assignment.resume_from) {
    if (holders_away(manifest->id)) return fail(gang, 0, Failure::Kind::kHoldersAway);
    const auto stored = stored_.find(manifest->id);
    if (stored == stored_.end()) return fail(gang, 0, Failure::Kind::kCheckpoint);
    if (const auto reader = damaging_member(gang)) {
      return fail(gang, *reader, Failure::Kind::kRestore);
    }
    require(manifest->position.invariant() || stored->second.task == assignment.task,
            "task {} resumes from a checkpoint of task {}", assignment.task, stored->second.task);
    require(manifest->weights == stored->second.weights,
            "a checkpoint is read with another block map");
    gang.step = manifest->step;
  }
  gang.working = true;
  gang.assigned_at = gang.saved_at = world_.now();
}

void Members::check_rooms(const Gang& gang, const JobShape& shape) const {
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    const BlockShare block_share = BlockMap(gang.weights).block_share(rank);
    const Bytes cap = world_.machines[gang.members[rank]].self.profile.memory_cap;
    require(block_share.weight * shape.rooms.whole <= room_of(shape, cap) * block_share.total,
            "a node of {} was given {} parts in {}", format_bytes(cap), block_share.weight,
            block_share.total);
  }
}

// For one stride, at the pace of the member that takes longest. Returns that pace, in sound nodes.
double Members::work_on_blocks(const Gang& gang) {
  std::vector<double> times;
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    times.push_back(gang.weights[rank] * world_.machines[gang.members[rank]].slowness);
  }
  const double longest = std::ranges::max(times);
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    BlockWork& work = member(gang, rank)->report.block_work;
    work.flops += gang.weights[rank] / longest;
    work.time += kStride * (times[rank] / longest);
  }
  return std::reduce(gang.weights.begin(), gang.weights.end()) / longest;
}

// For one stride. Returns whether there was anything left to restore.
bool Members::restore(const Gang& gang, const Nature& nature, std::uint64_t task) {
  const auto time_of = [&](MachineNumber one) {
    return nature.restore_time * world_.machines[one].slowness;
  };
  const Seconds longest = time_of(std::ranges::max(gang.members, {}, time_of));
  const Seconds spent = world_.now() - gang.assigned_at;
  if (spent >= longest) return false;
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    const Seconds own = time_of(gang.members[rank]);
    Report& report = member(gang, rank)->report;
    report.headway = Headway{task, std::floor(gang.step)};
    const bool waits = nature.restores_in_step ? !world_.chance(own / longest) : spent >= own;
    if (waits) report.waiting += kStride;
    const Bytes sum = rank == 0 ? checker_.jobs().at(report.job).shape.sum_bytes : 0;
    report.bytes_restored = (nature.capture_bytes + sum) * (spent / own);
    if (nature.restores_in_step || waits) report.bytes_restored.reset();
  }
  return true;
}

void Members::compute(Gang& gang, Enlistment& leader) {
  const JobId& job = leader.report.job;
  const JobShape& shape = checker_.jobs().at(job).shape;
  const Nature& nature = natures_.at(job);
  const std::uint64_t task = leader.assignment->task;
  if (const auto damaging = damaging_member(gang); damaging && gang.members.size() > 1) {
    const Rank receiver = (*damaging + 1) % gang.members.size();
    fail(gang, receiver, Failure::Kind::kGangBroken);
    member(gang, receiver)->report.failure->unlinked = {*damaging};
    return;
  }
  if (leader.assignment->resume_from && restore(gang, nature, task)) return;
  const bool crawls =
      std::ranges::any_of(gang.members, [&](MachineNumber one) { return world_.disk_crawls(one); });
  const double slowness = (crawls ? 100 : 1) * (worst_link(gang) == Link::kTrickles ? 500 : 1) *
                          (gang.members.size() > 1 ? world_.network_slowness : 1) * world_.overload;
  const double steps =
      nature.steps_per_node_second * work_on_blocks(gang) * kStride.count() / slowness;
  const double invariants_left = std::fdim(shape.invariant_steps, gang.step);
  const double saving = 1 - 1 / nature.invariant_speed;  // Of the time of an invariant step.
  gang.step += steps + saving * std::min(steps * nature.invariant_speed, invariants_left);
  leader.report.costs.work +=
      steps * shape.runs / (shape.steps() - saving * shape.invariant_steps * shape.runs);
  leader.report.step = std::min<double>(gang.step, last_step_of(shape, task) - 1);
  const auto done = static_cast<double>(leader.report.step);
  const double in_slices = std::fdim(done, shape.invariant_steps);
  const double work =
      shape.invariant_work * (done - in_slices) / std::max<double>(shape.invariant_steps, 1) +
      (1 - shape.invariant_work) * in_slices /
          std::max<double>(shape.slice_steps * shape.slices, 1);
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    member(gang, rank)->report.headway = Headway{task, done, work};
    member(gang, rank)->report.bytes_restored.reset();
  }
  if (gang.step < last_step_of(shape, task)) {
    const Seconds interval = leader.order.checkpoint_interval;
    const bool ours_to_save = gang.step >= shape.invariant_steps ||
                              leader.assignment->saves_invariants || interval == Seconds{};
    const bool at_a_place =
        nature.block_time == Seconds{} || std::fmod((world_.now() - gang.assigned_at).count(),
                                                    nature.block_time.count()) < kStride.count();
    if (nature.saves && at_a_place && ours_to_save && world_.now() - gang.saved_at >= interval)
      take_checkpoint(gang, leader);
    return;
  }
  gang.working = false;
  gang.holds_invariants = true;
  if (nature.poisoned && task == checker_.jobs().at(job).first_runs * shape.ranges() - 1) {
    const auto kind = nature.spins ? Failure::Kind::kSpinning : Failure::Kind::kDeterministic;
    return fail(gang, world_.below(gang.members.size()), kind);
  }
  if (world_.machines[gang.members[0]].disk_full_until > world_.now() ||
      (shape.sum_bytes > kInlineBytes && !can_spread(gang.members[0]))) {
    return fail(gang, 0, Failure::Kind::kOwn);
  }
  leader.report.finished = Finished{gang.serial, {encode(SimulatedSum{job, task})}};
  report_after(gang.members[0], {});
}

void Members::take_checkpoint(Gang& gang, const Enlistment& leader) {
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    if (member(gang, rank)->report.capture) return;
  }
  const Report& report = leader.report;
  const std::uint64_t task = leader.assignment->task;
  const Position position = position_at(checker_.jobs().at(report.job).shape, task, report.step);
  const Seconds slow_save = natures_.at(report.job).slow_save;
  gang.saved_at = world_.now() + slow_save;
  const bool has_room = stored_.size() < room_for_checkpoints_;
  stored_[{report.job, report.gang, ++gang.checkpoints}] = {
      .task = task, .weights = gang.weights, .saving_until = gang.saved_at};
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    Capture capture{gang.checkpoints, task, position, report.step, {}, Seconds{0.2}};
    const Machine& machine = world_.machines[gang.members[rank]];
    capture.unwritten = !has_room || machine.disk_full_until > world_.now();
    const bool from_memory = std::ranges::count(member(gang, rank)->order.without_disk, rank) > 0;
    if (has_room && (!capture.unwritten || from_memory) && can_spread(gang.members[rank]))
      capture.sections = {{natures_.at(report.job).capture_bytes, {machine.self.profile.id}}};
    if (slow_save > Seconds{} && rank + 1 == gang.members.size()) {
      capture.cost += slow_save;
      member(gang, rank)->saving_until = gang.saved_at;
      world_.after(slow_save, [=, this, number = gang.members[rank], nonce = gang.nonces[rank]] {
        if (Enlistment* still = enlisted(number, nonce)) still->report.capture = capture;
      });
      continue;
    }
    member(gang, rank)->report.capture = capture;
    report_after(gang.members[rank], Seconds{world_.uniform(0, 0.2)});
  }
}

// The culprit reports after a moment, so that its peers' reports may come first.
void Members::fail(Gang& gang, Rank culprit, Failure::Kind kind) {
  member(gang, culprit)->report.failure = Failure{kind, "simulated"};
  report_after(gang.members[culprit], Seconds{world_.uniform(0, 2 * kStride.count())});
}

std::optional<Rank> Members::damaging_member(const Gang& gang) const {
  for (Rank rank = 0; rank < gang.members.size(); ++rank) {
    if (world_.machines[gang.members[rank]].damaging_until > world_.now()) return rank;
  }
  return std::nullopt;
}

Members::Enlistment* Members::member(const Gang& gang, Rank rank) {
  return enlisted(gang.members[rank], gang.nonces[rank]);
}

}  // namespace harrow::simulation
