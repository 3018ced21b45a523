#include "node/care/hang_watch.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/hang_detection/diagnosis.h"
#include "base/hang_detection/tunables.h"
#include "base/priority.h"
#include "base/rest.h"

namespace harrow {

HangWatch::HangWatch() : thread_([this](std::stop_token stop) { watch(stop); }) {}

std::string HangWatch::ailment() const {
  const std::lock_guard lock(mutex_);
  // This object's thread may be the one that hangs.
  const bool overdue = Clock::now() - looked_at_ > hang_detection::kHungAfter;
  if (found_.empty() && !overdue) return "";
  return fmt::format("this node has withdrawn, since {}; try another",
                     found_.empty() ? "its watch for hangs stood still" : found_);
}

hang_detection::Symptoms HangWatch::symptoms() const {
  const std::lock_guard lock(mutex_);
  return symptoms_;
}

void HangWatch::watch(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "hang-watch");
  step_back_to(Priority::kLiveness);
  hang_detection::Diagnosis diagnosis;
  std::vector<hang_detection::ThreadSample> threads;
  while (rest(hang_detection::kLookInterval, stop)) {
    threads = hang_detection::sample_threads(threads);
    diagnosis.look(threads, Clock::now().time_since_epoch());
    std::unique_lock lock(mutex_);
    looked_at_ = Clock::now();
    symptoms_ = diagnosis.symptoms();
    if (found_ == diagnosis.ailment()) continue;
    found_ = diagnosis.ailment();
    lock.unlock();
    if (!diagnosis.ailment().empty()) spdlog::error("this node hangs: {}", diagnosis.ailment());
  }
}

}  // namespace harrow
