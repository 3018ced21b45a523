#include "schedule/coordinator/task_set.h"

#include "base/error.h"

namespace harrow::schedule {

std::uint64_t TaskSet::size() const {
  std::uint64_t count = 0;
  for (const auto& [begin, end] : runs) count += end - begin;
  return count;
}

bool TaskSet::contains(std::uint64_t task) const {
  const auto after = runs.upper_bound(task);
  return after != runs.begin() && task < std::prev(after)->second;
}

TaskSet TaskSet::from(std::uint64_t first) const {
  TaskSet part;
  for (const auto& [begin, end] : runs) {
    if (end > first) part.runs[std::max(begin, first)] = end;
  }
  return part;
}

TaskSet TaskSet::complement(std::uint64_t tasks) const {
  TaskSet others;
  std::uint64_t next = 0;
  for (const auto& [begin, end] : runs) {
    if (begin >= tasks) break;
    if (next < begin) others.runs[next] = begin;
    next = end;
  }
  if (next < tasks) others.runs[next] = tasks;
  return others;
}

void TaskSet::insert(std::uint64_t task) {
  HARROW_CHECK(!contains(task));
  std::uint64_t end = task + 1;
  if (const auto following = runs.extract(end)) end = following.mapped();
  const auto after = runs.upper_bound(task);
  const bool extends = after != runs.begin() && std::prev(after)->second == task;
  runs[extends ? std::prev(after)->first : task] = end;
}

void TaskSet::erase(std::uint64_t task) {
  HARROW_CHECK(contains(task));
  const auto run = runs.extract(std::prev(runs.upper_bound(task)));
  if (run.key() < task) runs[run.key()] = task;
  if (task + 1 < run.mapped()) runs[task + 1] = run.mapped();
}

std::uint64_t TaskSet::take_first() {
  HARROW_CHECK(!empty());
  const std::uint64_t first = runs.begin()->first;
  erase(first);
  return first;
}

}  // namespace harrow::schedule
