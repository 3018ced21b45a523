#include "base/timesheet.h"

#include <array>
#include <ctime>

namespace harrow {
namespace {

Seconds time_by(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

std::string_view name_of(Activity activity) {
  constexpr std::array kNames{"planning", "joining",   "linking", "standing",
                              "fetching", "restoring", "running", "summing"};
  return kNames.at(static_cast<std::size_t>(activity));
}

void Timesheet::join(const JobId& job) {
  const std::lock_guard lock(mutex_);
  if (in_hand_) keep(in_hand_so_far());
  in_hand_ = {.activity = Activity::kJoining, .job = job, .began = time_by(CLOCK_REALTIME).count()};
  began_at_ = Clock::now();
  processor_time_at_start_ = time_by(CLOCK_PROCESS_CPUTIME_ID);
}

void Timesheet::set_members(std::size_t members) {
  const std::lock_guard lock(mutex_);
  if (in_hand_) in_hand_->members = members;
}

void Timesheet::turn_to(Activity activity, std::optional<std::uint32_t> run) {
  const std::lock_guard lock(mutex_);
  if (!in_hand_) return;
  const Stint last = in_hand_so_far();
  keep(last);
  in_hand_ = {.activity = activity,
              .job = last.job,
              .members = last.members,
              .run = run.value_or(last.run),
              .began = last.began + last.seconds};
  began_at_ += std::chrono::duration_cast<Clock::duration>(Seconds(last.seconds));
  processor_time_at_start_ += Seconds(last.processor_seconds);
}

void Timesheet::leave() {
  const std::lock_guard lock(mutex_);
  if (in_hand_) keep(in_hand_so_far());
  in_hand_.reset();
}

void Timesheet::waited(Wait wait, Seconds time) {
  const std::lock_guard lock(mutex_);
  if (!in_hand_) return;
  const std::array parts{&Stint::sending, &Stint::awaiting_data, &Stint::voting};
  (*in_hand_).*parts.at(static_cast<std::size_t>(wait)) += time.count();
}

void Timesheet::worked(double flops, double bytes_sent, Seconds checkpointing) {
  const std::lock_guard lock(mutex_);
  if (!in_hand_) return;
  in_hand_->flops += flops;
  in_hand_->bytes_sent += bytes_sent;
  in_hand_->checkpointing += checkpointing.count();
}

void Timesheet::planned(const JobId& job, Seconds time) {
  const std::lock_guard lock(mutex_);
  keep({.activity = Activity::kPlanning,
        .job = job,
        .began = (time_by(CLOCK_REALTIME) - time).count(),
        .seconds = static_cast<float>(time.count())});
}

std::vector<Stint> Timesheet::stints() const {
  const std::lock_guard lock(mutex_);
  std::vector<Stint> all(ended_.begin(), ended_.end());
  if (in_hand_) all.push_back(in_hand_so_far());
  return all;
}

Stint Timesheet::in_hand_so_far() const {
  Stint stint = in_hand_.value();
  stint.seconds = Seconds(Clock::now() - began_at_).count();
  stint.processor_seconds = (time_by(CLOCK_PROCESS_CPUTIME_ID) - processor_time_at_start_).count();
  return stint;
}

void Timesheet::keep(Stint stint) {
  if (ended_.size() == kStintsKept) ended_.pop_front();
  ended_.push_back(std::move(stint));
}

Timesheet& timesheet() {
  static auto* const own = new Timesheet;  // Threads may still use it while the process exits.
  return *own;
}

}  // namespace harrow
