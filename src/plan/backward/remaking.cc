#include "plan/backward/remaking.h"

#include "plan/geometry.h"
#include "plan/liveness.h"

namespace harrow::backward {
namespace {

bool is_saved(const Program& program, ValueId value) {
  return program.values[value].keeping == Keeping::kSaved;
}

// Keeps the time of the repeated operations up to date while values are made and end, by counting
// references. Asking repeated_operations() at each place would take quadratic time.
class Tally {
 public:
  Tally(const Program& program, const std::vector<double>& seconds)
      : program_(program),
        seconds_(seconds),
        values_(program.values.size()),
        missing_results_(program.operations.size()) {}

  double total() const { return total_; }

  void begin(ValueId value, std::uint32_t maker) {
    values_[value].maker = maker;
    change(value, true, 0);
    settle();
  }

  void end(ValueId value) {
    change(value, false, 0);
    settle();
  }

 private:
  struct State {
    std::uint32_t maker = 0;
    int readers = 0;  // Among the repeated operations.
    bool live = false;
  };

  bool is_missing(ValueId value) const {
    return values_[value].live ? !is_saved(program_, value) : values_[value].readers > 0;
  }

  void change(ValueId value, bool live, int more_readers) {
    const bool before = is_missing(value);
    values_[value].live = live;
    values_[value].readers += more_readers;
    if (is_missing(value) != before) changes_.emplace_back(values_[value].maker, before ? -1 : 1);
  }

  void settle() {
    while (!changes_.empty()) {
      const auto [operation, more] = changes_.back();
      changes_.pop_back();
      const bool before = missing_results_[operation] > 0;
      if (((missing_results_[operation] += more) > 0) == before) continue;
      total_ += more * seconds_[operation];
      for (ValueId input : inputs_of(program_.operations[operation])) {
        change(input, values_[input].live, more);
      }
    }
  }

  const Program& program_;
  const std::vector<double>& seconds_;
  std::vector<State> values_;
  std::vector<int> missing_results_;                    // By operation.
  std::vector<std::pair<std::uint32_t, int>> changes_;  // To those, still to be made.
  double total_ = 0;
};

}  // namespace

std::vector<bool> repeated_operations(const Program& program, std::size_t position) {
  std::vector<bool> repeated(position), live(program.values.size()), missing(live.size());
  for (std::size_t number = position; number < program.operations.size(); ++number) {
    for (ValueId input : inputs_of(program.operations[number])) live[input] = true;
  }
  live[program.result] = true;
  for (std::size_t number = position; number-- > 0;) {
    const Operation& operation = program.operations[number];
    for (ValueId result : results_of(operation)) {
      if (live[result] ? !is_saved(program, result) : missing[result]) repeated[number] = true;
    }
    if (!repeated[number]) continue;
    for (ValueId input : inputs_of(operation)) missing[input] = true;
  }
  return repeated;
}

std::vector<double> remaking_seconds(const Program& program, const std::vector<double>& seconds) {
  const Lifetimes lifetimes(program);
  Tally tally(program, seconds);
  std::vector<double> after;
  after.reserve(seconds.size());
  for (std::uint32_t number = 0; number < program.operations.size(); ++number) {
    const Operation& operation = program.operations[number];
    for (ValueId result : results_of(operation)) tally.begin(result, number);
    for (ValueId input : inputs_of(operation)) {
      if (!lifetimes.outlives(input, number)) tally.end(input);
    }
    after.push_back(std::max(tally.total(), 0.0));
  }
  return after;
}

}  // namespace harrow::backward
