#include "schedule/coordinator/absent_holders.h"

#include <cmath>

#include "schedule/tunables.h"

namespace harrow::schedule {

void AbsentHolders::note_failed_read(Seconds formed_at) {
  if (!wait_until_) wait_until_ = formed_at + kWaitForHolders;
}

void AbsentHolders::note_work_saved() {
  if (away_.empty()) wait_until_.reset();
}

void AbsentHolders::add(const Work& work, Seconds now) {
  if (!contains(work)) away_[work] = now + kRestTime * (std::exp2(times_away_[work]++) - 1);
}

std::vector<AbsentHolders::Work> AbsentHolders::all() const {
  return due(Seconds::max());
}

std::vector<AbsentHolders::Work> AbsentHolders::due(Seconds now) const {
  std::vector<Work> due;
  for (const auto& [work, from] : away_) {
    if (from <= now) due.push_back(work);
  }
  return due;
}

}  // namespace harrow::schedule
