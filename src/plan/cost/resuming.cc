#include "plan/cost/resuming.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/backward/remaking.h"
#include "plan/geometry.h"
#include "plan/liveness.h"
#include "plan/multiply_geometry.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

Seconds time_to_restore(double elements, const GangRates& rates) {
  return Seconds(rates.forming() + rates.checkpoint_transfer(elements / rates.gang_size()));
}

}  // namespace

ResumeModel::ResumeModel(const Program& program, const CostModel& model,
                         const ClusterProfile& profile)
    : program_(program), model_(model), profile_(profile), live_(saved_elements(program)) {}

Bytes ResumeModel::largest_checkpoint() const {
  double elements = 0;
  for (std::size_t i = 0; i < live_.size(); ++i) {
    if (program_.operations[i].checkpoint_after) elements = std::max(elements, live_[i]);
  }
  return static_cast<Bytes>(elements) * size_of(program_.element);
}

Seconds ResumeModel::restore_time(Rank gang_size) const {
  return time_to_restore(largest_checkpoint() / size_of(program_.element),
                         GangRates(profile_, program_.element, gang_size));
}

std::vector<double> ResumeModel::remaking_seconds(const GangRates& rates) const {
  std::vector<double> seconds(live_.size());
  if (program_.environments.empty()) return seconds;
  for (std::size_t i = 0; i < seconds.size(); ++i) {
    seconds[i] = model_.operation(i, rates).time.count();
  }
  return backward::remaking_seconds(program_, seconds);
}

Seconds ResumeModel::remake_time(Rank gang_size) const {
  const GangRates rates(profile_, program_.element, gang_size);
  return Seconds(std::ranges::max(remaking_seconds(rates)));
}

// A phase makes its operands first, whose steps say nothing of the checkpoint. So the step that
// counts is in the first operation that is shared out, if there is one before the next mark.
Seconds ResumeModel::resume_time(Rank gang_size) const {
  const GangRates rates(profile_, program_.element, gang_size);
  const std::vector<double> remaking = remaking_seconds(rates);
  Seconds worst{}, elapsed = time_to_restore(0, rates);
  bool resumed = false;
  for (std::size_t i = 0; i < live_.size(); ++i) {
    const Operation& operation = program_.operations[i];
    if (!resumed) {
      const Seconds time = model_.operation(i, rates).time;
      const Seconds shown_after = time_to_first_progress(program_, operation, time, gang_size);
      resumed = shown_after < time || (operation.steps > 0 && makes_blocks(program_, operation));
      elapsed += shown_after;
      worst = std::max(worst, elapsed);
    }
    if (operation.checkpoint_after) {
      elapsed = time_to_restore(live_[i], rates) + Seconds(remaking[i]);
      resumed = false;
    }
  }
  return kFailureNoticeTime + worst;
}

std::optional<Rank> ResumeModel::fewest_nodes(Rank least, Rank most) const {
  const auto in_time = [&](Rank size) { return resume_time(size) <= kPromisedResumeTime; };
  if (in_time(least)) return least;
  if (most <= least || !in_time(most)) return std::nullopt;
  while (least + 1 < most) {
    const Rank middle = least + (most - least) / 2;
    (in_time(middle) ? most : least) = middle;
  }
  return most;
}

// Twice the time of one part, since the first has to wait for its operands.
Seconds time_to_first_progress(const Program& program, const Operation& operation, Seconds whole,
                               Rank gang_size) {
  if (whole <= kLongStep || operation.steps == 0) return whole;
  double parts = 1;
  if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
    parts = static_cast<double>(MultiplyGeometry(program, *multiply).block_products());
  } else if (const auto* phase = std::get_if<Phase>(&operation.action)) {
    parts = static_cast<double>(volume(phase->block_modes));
  }
  return std::clamp(whole * (2 * gang_size / parts), kLongStep, whole);
}

std::optional<std::string> resume_warning(Seconds resume_time, Rank gang_size) {
  if (resume_time <= kPromisedResumeTime) return std::nullopt;
  return fmt::format(
      "after a failure, a gang of {} is predicted to take {:.0f} s to read its checkpoint and "
      "complete a step, not the promised {:.0f} s; that takes more nodes, or faster disks and "
      "links",
      gang_size, resume_time.count(), kPromisedResumeTime.count());
}

}  // namespace harrow
