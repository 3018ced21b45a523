// Gives the backward sweep the values of the forward one, which it needs in reverse order. They
// seldom all fit, so some are kept as *snapshots* and the others are computed again from those.
//
// Snapshots are spaced as in Griewank's binomial checkpointing: with room for s of them, and each
// step made at most r times, a chain of C(s + r, r) steps can be reversed. For example, 10
// snapshots reverse 286 rows of a lattice in three forward sweeps. Our steps differ in size, so a
// chain's length is counted in the memory of its values, and each snapshot moves to the narrowest
// place nearby.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "plan/program.h"

namespace harrow::backward {

struct SnapshotRoom {
  Rank gang_size = 1;
  double elements = 0;  // On each member.
  // A guess at a snapshot's size, over that of the chain's typical tensor.
  double narrowness = 1;
};

class Replay {
 public:
  // Appends copies of the operations of `forward` to `target`.
  Replay(const Program& forward, Program& target, const SnapshotRoom& room);

  // Makes these values of the forward program, unless they are held. They then are.
  void obtain(const std::vector<ValueId>& values);

  // The copy in the target of a value that is held.
  ValueId copy_of(ValueId value) const { return held_[value].value(); }

  // Their room is free again.
  void let_go(const std::vector<ValueId>& values);

  // The elements that it has made so far, on each member: a measure of its work.
  double work() const { return work_; }

 private:
  using Chain = std::vector<std::uint32_t>;  // Operations of the forward program, ascending.

  double size_of(ValueId value) const;
  Chain chain_to(const std::vector<ValueId>& values) const;
  std::vector<std::size_t> choose_cuts(const Chain& chain) const;
  void append_copy(const Operation& operation);

  const Program& forward_;
  Program& target_;
  Rank gang_size_;
  double narrowness_;
  double work_ = 0;
  double room_;                       // That is free.
  std::vector<std::uint32_t> maker_;  // By value: the operation that makes it,
  std::vector<std::uint32_t> user_;   // and the one that uses it.
  std::vector<std::optional<ValueId>> held_;
};

}  // namespace harrow::backward
