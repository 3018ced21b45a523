// Checks that steps which run in parts compute what they would have computed whole.
//
// Each value is a part of one *tensor* of the tree, with some modes fixed at some digits. Each
// tensor goes into exactly one other, by the same steps in every part. Whatever meets in a phase
// agrees on the digits, and a Join has each choice of them once.
#pragma once

#include <optional>
#include <vector>

#include "plan/program.h"

namespace harrow::plan_check {

class PartsCheck {
 public:
  explicit PartsCheck(const Program& program);

  struct Effect {
    bool repeats = false;  // Whether another part has made the same tensor before.
    Modes met;             // If not, each fixed mode once for every further input that has it.
  };

  // For each operation in turn. The caller checks its shapes, and that its inputs exist by then.
  Effect follow(const Operation& operation);
  void finish() const;

 private:
  struct Digit {
    Mode mode;
    std::uint32_t value = 0;

    auto operator<=>(const Digit&) const = default;
  };
  using Digits = std::vector<Digit>;  // Ascending.

  // A tensor is named by the first value that held a part of it.
  struct Record {
    ValueId tensor = 0;
    Digits fixed;
    std::optional<ValueId> parent;  // These two are of the tensor that has this value's name.
    const Operation* maker = nullptr;
  };

  Record& record(ValueId id);
  Digits with_digits(Digits digits, const Modes& modes, std::uint64_t part) const;
  void follow(const Take& take);
  void follow(const Join& join);
  Effect follow_steps(const Operation& operation);
  bool is_repetition(const Operation& operation, const Operation& first);

  const Program& program_;
  std::vector<Record> records_;  // By value.
};

}  // namespace harrow::plan_check
