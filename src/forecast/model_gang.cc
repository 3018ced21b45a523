#include "forecast/model_gang.h"

#include <algorithm>

#include "plan/cost/resuming.h"
#include "plan/geometry.h"
#include "schedule/tunables.h"

namespace harrow::forecast {

using namespace schedule;

ModelGang::ModelGang(const Plan& plan, const Timetable& times, std::vector<NodeRef> members,
                     Account& account)
    : plan_(plan),
      times_(times),
      members_(std::move(members)),
      account_(account),
      work_(plan),
      starting_(times.forming()) {
  ++account_.gangs;
}

double ModelGang::demand() const {
  return working_ && !halted_ ? members_.size() * times_.busy_share() : 0;
}

double ModelGang::sending() const {
  const bool exchanges = working_ && !halted_ && starting_ <= Seconds{};
  return exchanges ? times_.sending_from(position_.operation) : 0;
}

bool ModelGang::advance(Seconds stride, double crowding) {
  crowding /= pace_;
  age_ += stride;
  if (halted_ || !working_) return false;
  credit_ += stride / crowding;
  if (capture_ && protecting_ > Seconds{}) {
    protecting_ -= stride / crowding;
    capture_->cost = age_ - captured_at_;
  }
  const auto spend = [&](Seconds& left, Seconds& total) {
    const Seconds spent = std::min(left, credit_);
    left -= spent;
    credit_ -= spent;
    total += spent * crowding * members_.size();
    return left == Seconds{};
  };
  bool stepped = false;
  while (working_ && spend(starting_, account_.starting) &&
         spend(checkpointing_, account_.checkpointing)) {
    Seconds worked{};
    const bool done = spend(operation_, worked);
    account_.working += worked;
    unsaved_ += worked;
    worked_ += worked / members_.size();
    stepped |= !done && operation_ <= left_at_first_progress_;
    if (!done) break;
    stepped |= complete_operation();
  }
  return stepped;
}

Report ModelGang::report(const JobId& job, Epoch epoch, Rank rank) const {
  Report report{.job = job,
                .gang = epoch,
                .rank = rank,
                .nonce = 1,
                .has_setup = true,
                .serial = assignment_.serial,
                .step = step(),
                .costs = {.computing = worked_, .work = work_run_ / members_.size()}};
  if (working_ && starting_ <= Seconds{})
    report.headway = Headway{assignment_.task, static_cast<double>(step()), work()};
  if (capture_ && protecting_ <= Seconds{} && !halted_) {
    report.capture = capture_;
    report.capture->sections = {{1, {members_[rank].id}}};
  }
  if (finished_ && rank == 0) report.finished = {.serial = report.serial, .result = JobResult{}};
  return report;
}

void ModelGang::obey(const Order& order) {
  if (capture_ && protecting_ <= Seconds{} && !halted_) {
    capture_.reset();
    unsaved_ -= in_capture_;
    ++account_.checkpoints;
  }
  if (order.dismissed) return;
  finished_ = false;
  checkpoint_interval_ = order.checkpoint_interval;
  if (order.assignment) begin(*order.assignment);
}

void ModelGang::disband() {
  (halted_ ? account_.lost_to_failures : account_.lost_to_regrouping) += unsaved_;
}

void ModelGang::begin(const Assignment& assignment) {
  if (assignment.task / plan_.ranges() != assignment_.task / plan_.ranges())
    holds_invariants_ = false;
  assignment_ = assignment;
  if (assignment.kind == Assignment::Kind::kAssembly) {
    finished_ = true;
    return;
  }
  const std::uint32_t first_varying = plan_.program.invariant_operations;
  position_ = {.operation = holds_invariants_ ? first_varying : 0};
  if (assignment.resume_from) {
    position_ = assignment.resume_from->position;
    starting_ += times_.checkpoint(position_.operation).restore;
  }
  enter_operation();
  working_ = true;
  captured_at_ = age_;
}

// From the end of the invariant part, or of a slice, it goes on to the next slice.
void ModelGang::enter_operation() {
  const Program& program = plan_.program;
  if (position_.invariant() && position_.operation == program.invariant_operations) {
    position_.slice = slices().begin;
    holds_invariants_ = true;
  } else if (position_.operation == program.operations.size()) {
    position_ = {*position_.slice + 1, program.invariant_operations};
  }
  operation_ = times_.operation(position_.operation);
  const Operation& next = program.operations[position_.operation];
  left_at_first_progress_ =
      operation_ - time_to_first_progress(program, next, operation_, members_.size());
}

bool ModelGang::complete_operation() {
  const Program& program = plan_.program;
  work_run_ += work_.of(position_.operation, position_.operation + 1);
  const Operation& done = program.operations[position_.operation++];
  if (position_.operation == program.operations.size() && *position_.slice + 1 == slices().end) {
    working_ = false;
    finished_ = holds_invariants_ = true;
    unsaved_ = in_capture_ = {};
    return true;
  }
  if (done.checkpoint_after) offer_checkpoint();
  enter_operation();
  return done.checkpoint_after || (done.steps > 0 && makes_blocks(program, done));
}

void ModelGang::offer_checkpoint() {
  const bool hurry = checkpoint_interval_ == Seconds{};
  const bool ours_to_save = hurry || !position_.invariant() || assignment_.saves_invariants;
  if (capture_ || !ours_to_save || age_ - captured_at_ < checkpoint_interval_) return;
  const CheckpointTimes times = times_.checkpoint(position_.operation);
  capture_ = {
      .number = ++captures_, .task = assignment_.task, .position = position_, .step = step()};
  captured_at_ = age_;
  checkpointing_ = times.capture + times.traffic;
  protecting_ = times.capture + times.protect;
  if (hurry)
    checkpointing_ = std::max(checkpointing_, std::min(protecting_, kLongestStandForASave));
  in_capture_ = unsaved_;
}

double ModelGang::work() const {
  const double own = work_.of(0, position_.operation);
  return position_.invariant() ? own : own + (*position_.slice - slices().begin) * work_.slice();
}

std::uint64_t ModelGang::step() const {
  const std::uint64_t own = times_.steps_before(position_.operation);
  if (position_.invariant()) return own;
  const Program& program = plan_.program;
  const std::uint64_t slice_steps = times_.steps_before(program.operations.size()) -
                                    times_.steps_before(program.invariant_operations);
  return own + (*position_.slice - slices().begin) * slice_steps;
}

}  // namespace harrow::forecast
