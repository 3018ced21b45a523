#include "worker/member_supervisor.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/counters.h"
#include "base/hang_detection/watched_thread.h"
#include "base/rest.h"
#include "base/seats/seat.h"
#include "base/timesheet.h"
#include "base/version.h"
#include "plan/geometry.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"
#include "schedule/tunables.h"
#include "store/shards/shard_code.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"
#include "tensor/workers.h"
#include "worker/saving_pace.h"
#include "worker/shard_holders.h"

namespace harrow::schedule {
namespace {

void count_work(const JobCosts& before, const JobCosts& now) {
  counters.flops += now.flops - before.flops;
  counters.bytes_sent += now.bytes_sent - before.bytes_sent;
  counters.checkpoint_bytes += now.checkpoint_bytes - before.checkpoint_bytes;
  // It is a remainder, so it can fall by a rounding error, which Prometheus would take for a
  // restart.
  counters.computing_seconds += std::max(0.0, (now.computing - before.computing).count());
  counters.waiting_seconds += (now.waiting - before.waiting).count();
  counters.checkpointing_seconds += (now.checkpointing - before.checkpointing).count();
  timesheet().worked(now.flops - before.flops, now.bytes_sent - before.bytes_sent,
                     now.checkpointing - before.checkpointing);
}

}  // namespace

bool older_members_could_damage(const Plan& plan, const Position& position, std::uint32_t format) {
  constexpr std::uint32_t kFormatOfCheckedCaptures = 10;
  return format < kFormatOfCheckedCaptures && plan.checks.narrow && position.within.begun() &&
         std::holds_alternative<Phase>(plan.program.operations[position.operation].action);
}

MemberSupervisor::MemberSupervisor(const NodeParts& parts, const JoinRequest& join_request,
                                   const GangSetup& setup, const Plan& plan, Mailbox& mailbox,
                                   PriorityKeeper& service, std::stop_token stop)
    : parts_(parts),
      join_request_(join_request),
      setup_(setup),
      plan_(plan),
      mailbox_(mailbox),
      stop_(std::move(stop)),
      work_(plan),
      service_(service) {}

void MemberSupervisor::begin(const Assignment& assignment) {
  task_ = assignment.task;
  saves_invariants_ = assignment.saves_invariants;
  awaited_step_ = assignment.resumed_at;
  began_at_ = saved_at_ = narrow_saved_at_ = Clock::now();
  stopped_when_begun_ = stopped_;
  has_captured_ = false;
  is_restoring_ = assignment.resume_from.has_value();
  if (assignment.resume_from) {
    Bytes shards = 0;
    for (const CapturePlacement& one : assignment.resume_from->captures) {
      shards += shard_bytes(one.size);
    }
    kept_ = {assignment.resume_from->id, shards / setup_.members.size()};
  }

  const Position start = assignment.resume_from ? assignment.resume_from->position : Position{};
  headway_ = {task_, static_cast<double>(step_at(start)), work_at(start)};
  if (start.within.begun()) {
    headway_.work += start.within.share() * work_.of(start.operation, start.operation + 1);
  }
  if (assignment.holds_invariants) headway_.work = std::max(headway_.work, work_.invariant());
  work_at_start_ = headway_.work;
  mailbox_.update(Mailbox::Urgency::kRoutine, [&](Report& report) { report.headway = headway_; });
}

void MemberSupervisor::end() {
  abandon_.request_stop();
  move_to(end_of_task(), 0);
}

JobCosts MemberSupervisor::count_costs(const ExecutionStats& so_far) {
  const JobCosts costs{so_far.flops,
                       so_far.bytes_sent,
                       so_far.checkpoint_bytes,
                       private_memory(),
                       so_far.computing,
                       so_far.waiting,
                       so_far.checkpointing,
                       work_run_ / setup_.members.size()};
  count_work(std::exchange(counted_, costs), costs);
  return costs;
}

void MemberSupervisor::reached(const Position& position, const ExecutionStats& so_far) {
  speed_limit_.keep(so_far.flops, stop_);
  hang_detection::beat();
  stopped_ = so_far.checkpointing;
  const Clock::time_point now = Clock::now();
  if (std::exchange(is_restoring_, false)) {
    began_at_ = saved_at_ = now;  // That added no work.
    timesheet().turn_to(Activity::kRunning);
  }
  if (!awaited_step_ && now - sampled_at_ < kStepSampleInterval) return;
  sampled_at_ = now;
  const std::uint64_t step = step_at(position);
  const bool resumed = awaited_step_ && step > *awaited_step_;
  if (resumed) awaited_step_.reset();
  move_to(position, 0);
  report_headway(so_far);
  BlockWork block_work = so_far.block_work;
  block_work.without_core = core_waits_.sample(so_far);
  const bool urgent = resumed && join_request_.rank == 0;
  mailbox_.update(urgent ? Mailbox::Urgency::kUrgent : Mailbox::Urgency::kRoutine,
                  [&](Report& report) {
                    report.step = step;
                    report.block_work = block_work;
                  });
}

void MemberSupervisor::part_way(const Position& position, double share,
                                const ExecutionStats& so_far) {
  speed_limit_.keep(so_far.flops, stop_);
  stopped_ = so_far.checkpointing;
  if (Clock::now() - std::max(sampled_at_, headway_sampled_at_) < kTickInterval) return;
  headway_sampled_at_ = Clock::now();
  move_to(position, share);
  report_headway(so_far);
}

// A phase takes each block through all of its steps, so none is complete until all are. They are
// counted in proportion to the blocks that are done.
void MemberSupervisor::move_to(const Position& position, double share_of_next) {
  Headway now{task_, static_cast<double>(step_at(position)), work_at(position)};
  if (share_of_next > 0) {
    now.steps += share_of_next * plan_.program.operations[position.operation].steps;
    now.work += share_of_next * work_.of(position.operation, position.operation + 1);
  }
  now.work = std::max(now.work, headway_.work);
  work_run_ += now.work - std::exchange(headway_, now).work;
}

void MemberSupervisor::report_headway(const ExecutionStats& so_far) {
  const JobCosts costs = count_costs(so_far);
  mailbox_.update(Mailbox::Urgency::kRoutine, [&](Report& report) {
    const Bytes peak = std::max(report.costs.peak_node_bytes, costs.peak_node_bytes);
    report.headway = headway_;
    report.costs = costs;
    report.costs.peak_node_bytes = peak;
  });
}

void MemberSupervisor::check_alive() {
  if (stop_.stop_requested()) throw GangBroken("the gang was dismissed");
  seats::move_if_crowded();
}

Supervisor::Wish MemberSupervisor::checkpoint_wish(const Position& position) {
  place_ = Place::kMarked;
  return wish_by_the_clock(position);
}

Supervisor::Wish MemberSupervisor::overdue_checkpoint_wish(const Position& position) {
  if (older_members_could_damage(plan_, position, active_format())) return Wish::kBusy;
  place_ = is_small_enough(position) ? Place::kUnmarked : Place::kOversized;
  const Wish wish = wish_by_the_clock(position);
  if (wish != Wish::kDue) return wish;
  const bool overdue =
      mailbox_.in_haste() || Clock::now() - saved_at_ >= mailbox_.checkpoint_interval() + patience_;
  return overdue && is_worth_saving(position) ? wish : Wish::kNone;
}

// As long as a checkpoint there would take. A stage's traffic is then small beside its work.
Seconds MemberSupervisor::least_stage_time(const Position& position) {
  return time_to_save(position, true);
}

Seconds MemberSupervisor::time_to_save(const Position& position, bool within) {
  return Seconds{bytes_to_save(position, within) /
                 (kAssumedCheckpointRate * setup_.members.size())};
}

// At most, before the operation at `position` or else within it.
double MemberSupervisor::bytes_to_save(const Position& position, bool within) {
  const Program& program = plan_.program;
  if (saved_elements_.empty()) saved_elements_ = saved_elements(program);
  double elements = position.operation > 0 ? saved_elements_[position.operation - 1] : 0;
  if (within) {
    for (const ValueId result : results_of(program.operations[position.operation])) {
      elements += whole_elements(program.values[result]);
    }
  }
  return elements * size_of(program.element);
}

// The time to resume is predicted only for marked places, so any other must not be much wider.
bool MemberSupervisor::is_small_enough(const Position& position) {
  return bytes_to_save(position, position.within.begun()) <=
         std::max(plan_.prediction.checkpoint_bytes, plan_.min_nodes * kQuickRestoreBytes);
}

// One operation may take hours. A larger checkpoint is taken once it would be read back sooner than
// the unsaved work would be done again. A gang that is waited for to stop tries every place in this
// way, which is what Saving::kReady promises.
bool MemberSupervisor::is_worth_saving(const Position& position) {
  const bool within = position.within.begun();
  const bool must_stop = mailbox_.in_haste() && mailbox_.checkpoint_interval() == Seconds{0};
  if (place_ == Place::kOversized)
    return (within || must_stop) && Clock::now() - saved_at_ >= time_to_save(position, within);
  return within || must_stop || unmarked_places_fit_ || !mailbox_.without_disk().empty();
}

// Rank 0 alone keeps the time, but any member can put a save off.
Supervisor::Wish MemberSupervisor::wish_by_the_clock(const Position& position) {
  const Seconds interval = mailbox_.checkpoint_interval();
  // An interval of 0 asks for a checkpoint so that the gang can stop. That leaves the patience
  // alone.
  if (interval > Seconds{0}) patience_ = std::max(interval, kLeastPatienceForAPlace);
  if (mailbox_.capturing()) return Wish::kBusy;
  const bool is_asked_for = interval == Seconds{0} || captures_ < mailbox_.checkpoints_wanted();
  if (!is_asked_for && owes_work()) return Wish::kBusy;
  if (join_request_.rank != 0) return Wish::kNone;
  if (is_due_while_narrow(position, interval)) return Wish::kDue;
  return is_due(position, interval) && !narrow_place_is_near(position) ? Wish::kDue : Wish::kNone;
}

// See schedule/narrow_checkpoint.h. A wide save does not put off the next narrow one, or a job
// whose rows outlast the interval might never save at the end of one.
bool MemberSupervisor::is_due_while_narrow(const Position& position, Seconds interval) {
  if (plan_.slices > 1 || !has_captured_ || skipped_ || place_ != Place::kMarked) return false;
  const Seconds rest = time_between_saves({}, last_cost_, earlier_cost_, saved_at_ - began_at_);
  if (Clock::now() - narrow_saved_at_ < interval || Clock::now() - saved_at_ < rest) return false;
  return is_narrow(position);
}

// Beside the place of the last checkpoint.
bool MemberSupervisor::is_narrow(const Position& position) {
  return !position.within.begun() && 2 * bytes_to_save(position, false) <= last_saved_bytes_;
}

bool MemberSupervisor::owes_work() const {
  if (!has_captured_ || skipped_) return false;
  const Seconds stopped = stopped_ - stopped_when_saved_;
  const Seconds worked = saved_at_ - began_at_ - (stopped_when_saved_ - stopped_when_begun_);
  return Clock::now() - saved_at_ - stopped < work_owed(stopped, worked);
}

// Of the assignment, at the pace that it has kept while no save stopped it.
Seconds MemberSupervisor::work_left() const {
  const double done = headway_.work - work_at_start_;
  if (done <= 0) return {};
  const Seconds worked = Clock::now() - began_at_ - (stopped_ - stopped_when_begun_);
  return worked * ((work_at(end_of_task()) - headway_.work) / done);
}

Position MemberSupervisor::end_of_task() const {
  const auto operations = static_cast<std::uint32_t>(plan_.program.operations.size());
  return {plan_.units_of(task_).end - 1, operations};
}

bool MemberSupervisor::is_due(const Position& position, Seconds interval) const {
  const Seconds since = Clock::now() - saved_at_;
  if (interval == Seconds{0}) {
    return !has_captured_ || since >= kCheckpointRetryInterval;
  }
  // After a place that was too wide for the disks, the next narrow one must not be missed.
  const Seconds wait =
      skipped_ ? std::min(interval, kCheckpointRetryInterval)
               : time_between_saves(interval, last_cost_, earlier_cost_, saved_at_ - began_at_);
  const bool ours_to_save = !position.invariant() || saves_invariants_;
  const bool due = since >= wait || captures_ < mailbox_.checkpoints_wanted();
  return ours_to_save && due;
}

// At the pace that the gang has really kept.
bool MemberSupervisor::narrow_place_is_near(const Position& position) {
  const double done = work_at(position) - work_at_start_;
  const auto widest = static_cast<double>(plan_.prediction.checkpoint_bytes);
  if (done <= 0 || !is_worth_waiting(kLeaderReportInterval, widest, 0)) return false;
  const Seconds for_a_run = (Clock::now() - began_at_) / done;
  const double here = bytes_to_save(position, position.within.begun());
  const std::vector<Operation>& operations = plan_.program.operations;
  for (std::uint32_t next = position.operation + 1; next < operations.size(); ++next) {
    if (!operations[next - 1].checkpoint_after) continue;
    const Seconds wait = for_a_run * work_.of(position.operation, next);
    if (wait > kLongestWaitForANarrowPlace) break;
    if (is_worth_waiting(wait, here, bytes_to_save({position.slice, next}, false))) return true;
  }
  return false;
}

std::size_t MemberSupervisor::count_sections(Bytes checkpoint_size) {
  const std::size_t members = setup_.members.size();
  const std::size_t most = std::min(kMostSectionsOfAMember, kMostSectionsOfAGang / members);
  return std::max<std::size_t>(std::min(checkpoint_size / members / kLeastSectionBytes, most), 1);
}

// Shards that a slow or lost holder did not take went to others, which so hold more than the mean.
Bytes MemberSupervisor::surplus_of_shards() const {
  if (!kept_) return 0;
  for (const LocalCheckpoint& local : parts_.captures.list()) {
    if (local.id == kept_->id) return local.bytes - std::min(local.bytes, kept_->mean_shard_bytes);
  }
  return 0;
}

// The disks were not planned for an oversized checkpoint, so it must leave room for its successor.
Bytes MemberSupervisor::room_wanted(Bytes shards) const {
  const Bytes freed = kept_ ? kept_->mean_shard_bytes : 0;
  if (place_ == Place::kOversized) shards += shards - std::min(shards, freed);
  return shards - std::min(shards, surplus_of_shards());
}

// A member is sent about as many bytes of shards as it sends, so it needs room for those too. Its
// surplus of the last checkpoint counts as room: others have that much more, and will take what it
// must refuse.
std::vector<File> MemberSupervisor::capture_files(std::span<const Bytes> section_sizes) {
  mailbox_.begin_capture();
  saved_at_ = Clock::now();
  stopped_when_saved_ = stopped_;
  has_captured_ = true;
  saving_ = std::make_shared<SavingTurn>(parts_.disk);
  try {
    std::vector<File> files;
    Bytes shards = 0;
    for (const Bytes size : section_sizes) {
      files.push_back(parts_.disk.create_scratch(size, Disk::Need::kRecomputable));
      unused_files_.emplace_back(files.back().path());
      shards += shard_bytes(size);
    }
    room_for_shards_ = parts_.disk.prove_room(room_wanted(shards), 2 * setup_.members.size());
    if (may_run_ahead_of_save(last_cost_, work_left())) saving_->cache_if_small(files);
    return files;
  } catch (const Unavailable& error) {
    lack_of_room_ = error.what();
  }
  unused_files_.clear();
  const bool may = std::ranges::count(mailbox_.without_disk(), join_request_.rank) > 0;
  return may ? files_without_room(section_sizes) : std::vector<File>{};
}

bool MemberSupervisor::lacks_planned_room() const try {
  parts_.disk.prove_room(shard_bytes(std::max<Bytes>(plan_.prediction.checkpoint_bytes, 1 * MiB)),
                         1);
  return false;
} catch (const Unavailable&) {
  return true;
}

// They have their sizes, but no name and no blocks.
std::vector<File> MemberSupervisor::files_without_room(std::span<const Bytes> section_sizes) try {
  std::vector<File> files;
  for (const Bytes size : section_sizes) {
    files.push_back(File::create(parts_.disk.scratch_path()));
    store::discard(files.back().path());
    files.back().resize(size);
  }
  return files;
} catch (const Unavailable&) {
  return {};
}

void MemberSupervisor::captured(const Position& position, std::unique_ptr<CaptureImage> image) {
  if (image) std::ranges::for_each(unused_files_, &store::Discarder::spare);
  unused_files_.clear();
  room_for_shards_.reset();
  skipped_ = !image;
  if (image && join_request_.rank == 0 && plan_.slices == 1) {
    if (is_narrow(position)) narrow_saved_at_ = saved_at_;
    last_saved_bytes_ = bytes_to_save(position, position.within.begun());
  }
  // The disks were only ever meant to hold those of the marked places. So whether this one is full
  // shows only beside the others, unless the gang has no others.
  const bool unplanned =
      !image && place_ != Place::kMarked && (setup_.members.size() > 1 || !lacks_planned_room());
  if (place_ == Place::kUnmarked && !position.within.begun()) unmarked_places_fit_ = !unplanned;
  Capture capture{.number = ++captures_,
                  .task = task_,
                  .position = position,
                  .step = step_at(position),
                  .unwritten = !unplanned && !lack_of_room_.empty(),
                  .trouble = std::exchange(lack_of_room_, {})};
  if (position.within.begun()) {
    capture.steps_within =
        position.within.share() * plan_.program.operations[position.operation].steps;
  }
  if (image) {
    capture.trouble.clear();
    Bytes shards = 0;
    for (std::size_t i = 0; i < image->sections(); ++i) shards += shard_bytes(image->size(i));
    const BlockShare block_share =
        BlockMap(dealt_.empty() ? setup_.weights : dealt_).block_share(join_request_.rank);
    kept_ = {{join_request_.job, join_request_.gang, capture.number},
             shards / block_share.weight * block_share.total / setup_.members.size()};
  }
  // The coordinator must never see a checkpoint ahead of the gang that took it.
  mailbox_.update(Mailbox::Urgency::kRoutine, [&](Report& report) {
    report.step = capture.step;
    HARROW_CHECK(!report.capture);  // The coordinator has heard of the one before.
    report.weights_of_capture = report.weights;
  });
  const std::stop_source abandon;
  abandon_ = position.invariant() ? std::stop_source(std::nostopstate) : abandon;
  if (image) image->pace_spills(saving_);
  service_.run([&] {
    protector_ = std::jthread(&MemberSupervisor::protect, this, capture, std::move(image),
                              std::move(saving_), saved_at_, abandon);
  });
  stand_still_for_last_save();
}

// The gang ends with this save. Further work would be thrown away, and its traffic and its spills
// slow the save. A gang whose save has failed may have to go on, so it stands still only once.
void MemberSupervisor::stand_still_for_last_save() {
  const auto is_to_stop = [&] { return mailbox_.checkpoint_interval() == Seconds{0}; };
  const bool is_first = !std::exchange(has_stood_still_, is_to_stop()) && has_stood_still_;
  const auto stands = [&] {
    return !mailbox_.leaving().empty() ||
           (is_first && is_to_stop() && Clock::now() - saved_at_ < kLongestStandForASave);
  };
  while (stands() && mailbox_.capturing() && rest(kStepSampleInterval, stop_)) {
    hang_detection::beat();
  }
}

void MemberSupervisor::dealt(const Weights& weights) {
  dealt_ = weights;
  if (join_request_.rank != 0) return;
  mailbox_.update(Mailbox::Urgency::kRoutine, [&](Report& report) { report.weights = weights; });
}

std::uint64_t MemberSupervisor::step_at(const Position& position) const {
  const std::uint64_t steps = work_.steps(0, position.operation);
  if (position.invariant()) return steps;
  const Program& program = plan_.program;
  const std::uint64_t slices = *position.slice - plan_.units_of(task_).begin;
  return steps + slices * work_.steps(program.invariant_operations, program.operations.size());
}

double MemberSupervisor::work_at(const Position& position) const {
  if (position.invariant()) return work_.of(0, position.operation);
  const std::uint64_t slices = *position.slice - plan_.units_of(task_).begin;
  return work_.invariant() + slices * work_.slice() +
         work_.of(plan_.program.invariant_operations, position.operation);
}

void MemberSupervisor::protect(Capture capture, std::unique_ptr<CaptureImage> image,
                               std::shared_ptr<SavingTurn> saving, Clock::time_point began,
                               std::stop_source abandon) {
  const hang_detection::WatchedThread watched;
  const std::stop_callback with_the_gang(stop_, [&] { abandon.request_stop(); });
  try {
    if (image) send_sections(capture, *image, *saving, abandon.get_token());
  } catch (const std::exception& error) {
    capture.trouble = image->write_failure();
    capture.unwritten |= !capture.trouble.empty();
    if (!abandon.stop_requested()) {
      if (capture.trouble.empty()) capture.trouble = error.what();
      spdlog::warn("job {}: going on without a checkpoint: {}", join_request_.job, capture.trouble);
    } else if (const Seconds spent = Clock::now() - began; spent >= kLoggedCheckpointTime) {
      spdlog::info("job {}: its task or gang ended {:.1f} s into saving a checkpoint at step {}",
                   join_request_.job, spent.count(), capture.step);
    }
  }
  image.reset();
  capture.held_up = std::exchange(saving, nullptr)->held_up();
  capture.cost = Clock::now() - began;
  if (join_request_.rank == 0 && capture.saved()) {
    spdlog::debug("job {}: rank 0 has saved {} sections of {} at step {} in {:.2f} s",
                  join_request_.job, capture.sections.size(),
                  format_bytes(capture.sections.front().size), capture.step, capture.cost.count());
  }
  earlier_cost_ = last_cost_.exchange(capture.saved() ? capture.cost : Seconds{});
  mailbox_.update(Mailbox::Urgency::kUrgent, [&](Report& report) { report.capture = capture; });
}

void MemberSupervisor::send_sections(Capture& capture, CaptureImage& image, SavingTurn& saving,
                                     std::stop_token stop) const {
  const std::size_t sections = image.sections();
  capture.sections.resize(sections);
  Bytes size = 0;
  for (std::size_t section = 0; section < sections; ++section) size += image.size(section);
  store::DiskQueue::Turn& disk_turn = saving.take(size, stop);
  JobFiles files(parts_, join_request_.job, setup_.members, stop);
  std::vector<Peer> members, sample;
  for (const Borrowed& member : setup_.members) members.push_back(peer_of(member));
  if (borrows_disks(members)) sample = store::in_random_order(files.sample_shard_holders());
  const BlockShare block_share = BlockMap(setup_.weights).block_share(join_request_.rank);
  const unsigned streams = bound_memory(plan_.program, block_share).large_streams;
  std::atomic<bool> failed = false;
  Workers(std::clamp<std::size_t>(streams, 1, sections))
      .for_each(sections, [&](std::uint64_t turn) {
        if (failed) return;
        const std::size_t section = sections - 1 - turn;
        const BodySource bytes{image.size(section), [&](Bytes offset, std::span<std::byte> into) {
                                 disk_turn.renew();
                                 image.read(section, offset, into);
                               }};
        try {
          CapturePlacement placement =
              files.protect({join_request_.job, join_request_.gang, capture.number},
                            join_request_.rank * sections + section, bytes,
                            with_room(shard_holders(members, join_request_.rank, section, sample)));
          image.finish(section);
          capture.sections[section] = std::move(placement);
        } catch (...) {
          failed = true;
          throw;
        }
      });
  disk_turn.finish();
}

std::vector<Peer> MemberSupervisor::with_room(std::vector<Peer> peers) const {
  for (const Rank full : mailbox_.without_disk()) {
    std::erase_if(peers,
                  [&](const Peer& peer) { return peer.id == setup_.members.at(full).node.id; });
  }
  // The store takes this node first, unless it is told that it is being drained.
  std::vector<Peer> staying = peers;
  bool is_leaving = false;
  for (const Rank rank : mailbox_.leaving()) {
    is_leaving |= rank == join_request_.rank;
    std::erase_if(staying,
                  [&](const Peer& peer) { return peer.id == setup_.members.at(rank).node.id; });
  }
  std::set<NodeId> distinct;
  for (const Peer& peer : staying) distinct.insert(peer.id);
  if (distinct.size() <= 2 * store::kParityShards) return peers;
  if (is_leaving) staying.emplace_back(peer_of(setup_.members[join_request_.rank])).draining = true;
  return staying;
}

}  // namespace harrow::schedule
