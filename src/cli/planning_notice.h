// Tells a user who is waiting for a long search that it is one.
#pragma once

#include <thread>

namespace harrow {

// Prints one line to standard error if it still exists after kPlanningNoticeTime.
class PlanningNotice {
 public:
  PlanningNotice();

 private:
  std::jthread timer_;
};

}  // namespace harrow
