#include "worker/gang_work.h"

#include <malloc.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/confinement.h"
#include "base/cores.h"
#include "base/hang_detection/watched_thread.h"
#include "base/machine/machine.h"
#include "base/priority.h"
#include "base/seats/seat.h"
#include "base/timesheet.h"
#include "execute/accuracy/auditing.h"
#include "execute/capture.h"
#include "execute/dealing/pace_dealer.h"
#include "execute/samples/sample_runner.h"
#include "execute/sum_file.h"
#include "migration/older_plans.h"
#include "migration/older_sums.h"
#include "plan/layout/placement.h"
#include "plan/memory_bound.h"
#include "plan/samples/schedule.h"
#include "schedule/tunables.h"
#include "wire/distance.h"
#include "worker/assembly.h"
#include "worker/gang_link.h"
#include "worker/member_supervisor.h"

namespace harrow::schedule {
namespace {

class GangWork {
 public:
  GangWork(const NodeParts& parts, const JoinRequest& join_request, const GangSetup& setup,
           Mailbox& mailbox, std::stop_token stop)
      : parts_(parts),
        join_request_(join_request),
        setup_(setup),
        mailbox_(mailbox),
        stop_(stop),
        files_(parts, join_request.job, setup.members, stop, setup.key_offset) {}

  // Ends only by throwing.
  void run() {
    try {
      form_and_work();
    } catch (const CheckpointDamaged&) {
      throw;
    } catch (const Corrupt& error) {
      // This is of the node's own disk. A damaged copy is fetched anew by the next gang.
      if (!files_.verify_copies()) throw GangBroken("{}", error.what());
      throw;
    }
  }

  void abort() {
    if (link_) link_->abort();
  }

 private:
  void form_and_work() {
    step_back_to(Priority::kTransport);
    timesheet().set_members(setup_.members.size());
    timesheet().turn_to(Activity::kLinking);
    // Forming comes before fetching, whose time differs from member to member.
    if (setup_.members.size() > 1) {
      link_.emplace(form(), mailbox_);
      // Rank 0 must not start, and report progress, while two others are still unlinked.
      link_->gather({});
      // Between hosts, the thread that serves the links must not wait so long for a core.
      const auto is_near = [](const Borrowed& one) {
        return wire::is_near(Address::parse(one.address));
      };
      if (threads() == 1 && std::ranges::all_of(setup_.members, is_near)) take_long_turns();
    }
    // Further threads would not be counted, and this one could move in beside them.
    const seats::Seat seat(threads() == 1 ? seats::Table::of_host() : nullptr);
    while (true) {
      const Assignment assignment = next_assignment();
      Finished finished = assignment.kind == Assignment::Kind::kAssembly ? run_assembly(assignment)
                                                                         : run_task(assignment);
      if (join_request_.rank != 0) continue;
      mailbox_.update(Mailbox::Urgency::kUrgent,
                      [&](Report& report) { report.finished = std::move(finished); });
    }
  }

  std::unique_ptr<Transport> form() {
    GangSpec spec{join_request_.job, join_request_.gang, join_request_.rank};
    for (const Borrowed& one : setup_.members) spec.members.push_back(Address::parse(one.address));
    if (const auto self = parts_.self()) spec.memory_cap = self->profile.memory_cap;
    spec.threads = threads();
    return parts_.gang_port.form(
        spec, kTimeoutScaling.stretch(kFormingTimeout, parts_.cluster_size()), stop_);
  }

  unsigned threads() const {
    const auto self = parts_.self();
    return self ? self->profile.threads : 1;
  }

  BlockShare block_share() const {
    return BlockMap(setup_.weights).block_share(join_request_.rank);
  }

  Assignment next_assignment() {
    timesheet().turn_to(Activity::kStanding);
    if (join_request_.rank != 0) return link_->listen();
    const seats::Away idle;
    const Assignment assignment = mailbox_.next_assignment(stop_);
    if (link_) link_->announce(assignment);
    return assignment;
  }

  void take_memory(Bytes bytes) {
    if (!parts_.gang_memory.take_more(bytes, stop_)) throw GangBroken("the gang was dismissed");
  }

  Finished run_assembly(const Assignment& assignment) {
    timesheet().turn_to(Activity::kSumming);
    take_memory(parts_.gang_memory.size());
    const Plan plan = files_.fetch_plan(setup_.plan);
    require_runnable(plan, [&] { return files_.fetch_inputs(setup_.plan).leaf_file; });
    step_back_to(Priority::kComputing);
    return assemble(parts_, files_, join_request_.job, setup_.plan, plan, assignment);
  }

  Finished run_task(const Assignment& assignment) {
    if (!supervisor_) start_executor();
    const Plan& plan = inputs_->plan;
    timesheet().turn_to(assignment.resume_from ? Activity::kRestoring : Activity::kRunning,
                        plan.run_of(assignment.task));
    const SliceRange slices = plan.units_of(assignment.task);
    // A want of room shows now, and not after the work. Only rank 0 writes the sum.
    const ScratchFile sum(parts_.disk,
                          join_request_.rank == 0 ? task_sum_size(plan, assignment.task) : 0);
    const bool skipped = is_needless(assignment.task);
    const Checksum fingerprint =
        skipped ? skip(assignment, sum.path()) : execute(assignment, slices, sum.path());
    supervisor_->end();
    const JobCosts costs =
        supervisor_->count_costs(samples_ ? samples_->stats() : executor_->stats());
    timesheet().turn_to(Activity::kSumming);
    Finished finished{.serial = assignment.serial,
                      .costs = link_ ? link_->gather(costs) : std::vector{costs}};
    const auto check = [&](const File& file) {
      if (samples_) return RecordFile(plan, slices, File::open(file.path())).check(fingerprint);
      if (!skipped) check_sum_file(plan, slices, {file.path(), fingerprint});
    };
    if (join_request_.rank == 0) finished.sum = files_.keep(sum, check);
    finished.sum.fingerprint = fingerprint;
    finished.sum.vouched_for = is_unsafe_on_older_nodes(plan);
    return finished;
  }

  // A further run is made only of the samples that are in doubt.
  bool is_needless(std::uint64_t task) {
    const Plan& plan = inputs_->plan;
    if (!plan.sampling || plan.run_of(task) < plan.checks.first_runs) return false;
    const bool own =
        join_request_.rank == 0 && is_settled(parts_, files_, join_request_.job, plan, task);
    return link_ ? link_->as_on_rank_0(own) : own;
  }

  Checksum skip(const Assignment& assignment, const Path& sum_file) {
    supervisor_->begin(assignment);
    File::create(sum_file);
    return 0;
  }

  void start_executor() {
    timesheet().turn_to(Activity::kFetching);
    const auto self = parts_.self();
    if (!self) throw Unavailable("it has lost its place in the cluster");
    const Plan& plan = inputs_.emplace(files_.fetch_inputs(setup_.plan, setup_.relay)).plan;
    // The executor's threads inherit this. Fetching, the transport and saving do not.
    step_back_to(Priority::kComputing);
    const Bytes needed = member_bytes(plan, block_share());
    const Bytes allowed = gang_allowance(self->profile.memory_cap);
    if (needed > allowed) {
      throw Unavailable("its share in a gang of {} needs {}, but it can spare only {}",
                        setup_.members.size(), format_bytes(needed), format_bytes(allowed));
    }
    spdlog::debug("job {}: its bound in a gang of {} is {} bytes", join_request_.job,
                  setup_.members.size(), needed + library_memory());
    take_memory(std::max(needed, make_dealer(plan, allowed)));
    require_runnable(plan, [&] { return inputs_->leaf_file; });
    supervisor_.emplace(parts_, join_request_, setup_, plan, mailbox_, service_, stop_);
    ExecutorSetup setup{plan,         inputs_->leaf_file,    link_ ? &*link_ : nullptr,
                        *supervisor_, self->profile.threads, setup_.weights};
    setup.looks_early = setup_.looks_early;
    if (dealer_) {
      setup.dealer = &*dealer_;
      supervisor_->dealt(setup_.weights);
    }
    if (plan.has_whole_samples()) {
      samples_.emplace(setup, parts_.disk.scratch_path().parent_path());
    } else {
      executor_.emplace(setup);
    }
  }

  // Returns the memory that the member needs for its largest share. 0 if the shares stay.
  Bytes make_dealer(const Plan& plan, Bytes allowed) {
    const Bytes most = std::min(setup_.memory_for_dealing, allowed);
    if (most == 0 || plan.has_whole_samples() || !can_be_dealt_again(plan.program)) return 0;
    const auto on_deal = [this](const Weights& weights) {
      if (join_request_.rank == 0 && !std::exchange(has_dealt_, true)) {
        spdlog::info("job {}: gang {} has dealt its blocks again, by its members' speeds",
                     join_request_.job, join_request_.gang);
      }
      supervisor_->dealt(weights);
    };
    const auto on_review = [this](const std::vector<double>& costs) {
      mailbox_.update(Mailbox::Urgency::kRoutine, [&](Report& report) {
        ++report.reviews;
        report.reviewed_costs = costs;
      });
    };
    dealer_.emplace(plan.program, block_share(), most, PaceDealer::News{on_deal, on_review});
    return member_bytes(plan, dealer_->room());
  }

  Checksum execute(const Assignment& assignment, SliceRange slices, const Path& sum_file) {
    const Plan& plan = inputs_->plan;
    const auto tell = [this](std::optional<Bytes> bytes) {
      mailbox_.update(Mailbox::Urgency::kRoutine, [&](Report& it) { it.bytes_restored = bytes; });
    };
    const auto checkpoint =
        assignment.resume_from ? files_.open(*assignment.resume_from, tell) : nullptr;
    if (samples_) {
      supervisor_->begin(assignment);
      RecordFile records(plan, slices, File::create(sum_file));
      return samples_->run(slices, records, assignment.strict_audits, checkpoint.get());
    }
    // It holds its room from the start, lest checkpoints or other jobs take it.
    const Bytes size = layout::place_on_disk(plan.program, block_share()).size;
    const Path snapshot_file =
        size == 0 ? Path() : parts_.disk.create_scratch(size, Disk::Need::kRecomputable).path();
    const store::Discarder discarder(snapshot_file);
    supervisor_->begin(assignment);
    return executor_->run({
        .slices = slices,
        .sum_file = sum_file,
        .resume_from = checkpoint.get(),
        .run = plan.run_of(assignment.task),
        .snapshot_file = snapshot_file,
        .strict_audits = assignment.strict_audits,
        .sample = plan.sample_of(assignment.task),
    });
  }

  const NodeParts& parts_;
  const JoinRequest& join_request_;
  const GangSetup& setup_;
  Mailbox& mailbox_;
  const std::stop_token stop_;
  JobFiles files_;
  std::optional<GangLink> link_;
  std::optional<JobFiles::Inputs> inputs_;
  PriorityKeeper service_;
  std::optional<MemberSupervisor> supervisor_;
  std::optional<PaceDealer> dealer_;
  bool has_dealt_ = false;
  std::optional<Executor> executor_;
  std::optional<SampleRunner> samples_;  // In its place.
};

// Of the exception being handled.
Failure current_failure() {
  using Kind = Failure::Kind;
  try {
    throw;
  } catch (const GangNotFormed& error) {
    return {Kind::kGangBroken, error.what(), error.missing};
  } catch (const GangBroken& error) {
    if (error.damaged) return {Kind::kGangBroken, error.what(), {error.peer.value()}};
    return {Kind::kGangBroken, error.what()};
  } catch (const CheckpointDamaged& error) {
    return {.kind = Kind::kCheckpoint, .message = error.what(), .unreadable = true};
  } catch (const CheckpointLost& error) {
    return {Kind::kCheckpoint, error.what()};
  } catch (const HoldersAway& error) {
    return {Kind::kHoldersAway, error.what()};
  } catch (const CheckpointOutOfReach& error) {
    return {Kind::kRestore, error.what()};
  } catch (const InputMissing& error) {
    return {.kind = Kind::kInput, .message = error.what(), .missing_input = error.key};
  } catch (const SumsOutOfReach& error) {
    return {.kind = Kind::kSum, .message = error.what(), .sums_out_of_reach = error.tasks};
  } catch (const Miscalculated& error) {
    return {.kind = Kind::kOwn, .message = error.what(), .miscalculated = true};
  } catch (const OutdatedPlan& error) {
    return {.kind = Kind::kOwn, .message = error.what(), .outdated_plan = true};
  } catch (const Unavailable& error) {
    return {Kind::kOwn, error.what()};
  } catch (const Corrupt& error) {
    return {Kind::kOwn, error.what()};
  } catch (const std::system_error& error) {
    return {Kind::kOwn, error.what()};
  } catch (const Breach&) {
    return {Kind::kGangBroken, "the gang was dismissed"};
  } catch (const std::bad_alloc&) {
    return {Kind::kOwn, "the system has no memory left"};
  } catch (const std::exception& error) {
    return {Kind::kDeterministic, error.what()};
  }
}

}  // namespace

void work_in_gang(const NodeParts& parts, const JoinRequest& join_request, const GangSetup& setup,
                  Mailbox& mailbox, std::stop_token stop) {
  pthread_setname_np(pthread_self(), "compute");
  bind_thread(parts.bound_cores);
  const Clock::time_point asked_at = Clock::now();
  const GangMemory::Hold memory = parts.gang_memory.take(setup.usual_memory, stop);
  // Its peers can only tell that it does not join them.
  if (const Seconds waited = Clock::now() - asked_at; waited > kMemberReportInterval) {
    spdlog::info("job {}: waited {:.1f} s for memory that was lent to planning or a survey",
                 join_request.job, waited.count());
  }
  if (!memory) return;
  // The failure is reported before the work is taken down, which may wait for a capture.
  std::optional<GangWork> work(std::in_place, parts, join_request, setup, mailbox, stop);
  try {
    const hang_detection::WatchedThread watched;
    const hang_detection::Allowance allowance(kMostCpuBesideSteps);
    // Adding up, checking or storing a large sum takes minutes, all of them spent on files.
    const FilesStoppedBy dismissal(stop);
    work->run();
  } catch (...) {
    const Failure failure = current_failure();
    mailbox.update(Mailbox::Urgency::kUrgent, [&](Report& report) { report.failure = failure; });
    work->abort();
  }
  work.reset();
  ::malloc_trim(0);
}

}  // namespace harrow::schedule
