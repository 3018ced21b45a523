// A set of tasks, held as runs. Tasks finish nearly in order, so there are few runs.
#pragma once

#include <cstdint>
#include <map>

namespace harrow::schedule {

// An aggregate, so that it can be stored.
struct TaskSet {
  std::map<std::uint64_t, std::uint64_t> runs;  // Begin to end; no two touch.

  bool empty() const { return runs.empty(); }
  std::uint64_t size() const;
  bool contains(std::uint64_t task) const;
  TaskSet from(std::uint64_t first) const;        // Without those before it.
  TaskSet complement(std::uint64_t tasks) const;  // Among the first so many.

  // The task must not be in the set.
  void insert(std::uint64_t task);
  // It must be in the set.
  void erase(std::uint64_t task);
  std::uint64_t take_first();
};

}  // namespace harrow::schedule
