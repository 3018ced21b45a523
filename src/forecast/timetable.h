// How long each part of a plan takes on a gang of one size that has its processors to itself.
// Operations are timed by the planner's cost model. Checkpoints are timed here, after what
// store/capture_store.cc does with their bytes.
#pragma once

#include <vector>

#include "forecast/scenario.h"

namespace harrow::forecast {

struct CheckpointTimes {
  Seconds capture{};  // The gang stands still.
  Seconds protect{};  // In the background, after that.
  Seconds traffic{};  // What protecting takes from the gang's own work.
  Seconds restore{};
};

class Timetable {
 public:
  Timetable(const Plan& plan, const Site& site, Rank gang_size);

  Seconds forming() const { return forming_; }
  Seconds operation(std::size_t number) const { return operations_[number]; }
  // Bytes a second of each member, over the next few seconds from that operation on.
  double sending_from(std::size_t operation) const;
  std::uint64_t steps_before(std::size_t operation) const { return steps_before_[operation]; }
  // Of a checkpoint taken before this operation.
  CheckpointTimes checkpoint(std::size_t operation) const;
  // The part of the time for which a member uses its cores. Others on its host can have the rest.
  double busy_share() const { return busy_share_; }

 private:
  unsigned threads_;
  const Rates rates_;
  Seconds forming_{};
  std::vector<Seconds> operations_;
  std::vector<double> sent_;  // Bytes in each of those, by one member.
  std::vector<std::uint64_t> steps_before_{0};
  std::vector<double> held_before_{0};               // Bytes, by one member.
  std::vector<Seconds> transfer_before_{Seconds{}};  // To send that, or to read it back.
  double busy_share_ = 1;
};

}  // namespace harrow::forecast
