// Decides how the backward sweep gets the values of the forward one, which it needs in reverse
// order. They seldom all fit, so some are kept as *snapshots* and the others are computed again
// from those.
//
// Snapshots in memory are spaced as in Griewank's binomial checkpointing: with room for s of them,
// and each step made at most r times, a chain of C(s + r, r) steps can be reversed. For example, 10
// snapshots reverse 286 rows of a lattice in three forward sweeps. Our steps differ in size, so a
// chain's length is counted in the memory of its values, and each snapshot moves to the narrowest
// place nearby.
//
// Snapshots on disk come first. They cut a chain into even stretches, at best so short that each
// fits in memory. No checkpoint holds them, so they are taken only of chains that a new gang could
// soon compute again (remaking.h). Checkpoints then leave out such a chain's other values too.
#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "plan/geometry.h"
#include "plan/program.h"

namespace harrow::backward {

// The forward program, by value. It is a tree: each value has one maker and at most one user.
struct ForwardValue {
  std::uint32_t maker = 0, user = 0;  // Operations.
  ValueIds inputs;                    // Of its maker.
  double seconds = 0;                 // Likewise.
  double elements = 0;                // On each member.
  double disk_elements = 0;           // The same in its file, with the records' heads.
  bool blocked = false;
  bool needed = false;  // To reverse its user. A mere exchange is reversed without its input.
};

std::vector<ForwardValue> forward_values(const Program& forward, Rank gang_size);

// Elements are those of each member.
struct SnapshotRoom {
  double memory = 0;
  double disk = 0;
  double disk_seconds = 0;    // To write or read one element.
  double remake_seconds = 0;  // The most that a new gang may have to compute again.
  // A guess at a snapshot's size, over that of the chain's typical tensor.
  double narrowness = 1;
  // Of the free disk, what one chain may take. The rest is for its stretches, when their turn
  // comes.
  double disk_share = 0;
};

struct ReplayStep {
  enum class Kind { kMake, kWrite, kRead };  // By its maker, to the disk, or from there.

  Kind kind = Kind::kMake;
  ValueId value = 0;
  bool saved = true;  // By checkpoints.
};

class Replay {
 public:
  Replay(std::span<const ForwardValue> values, const SnapshotRoom& room);

  // The steps that bring these values into memory, unless they are there.
  std::vector<ReplayStep> obtain(const ValueIds& values);

  // They are never needed again, and their room is free.
  void let_go(const ValueIds& values);

  std::uint32_t maker(ValueId value) const { return values_[value].maker; }

  // Of all the steps so far.
  double seconds() const { return seconds_; }

 private:
  struct State {
    bool in_memory = false, on_disk = false;
    double debt = 0;  // The time to make it again from the snapshots before it, if it is not saved.
  };
  struct Link;
  using Chain = std::vector<Link>;  // In the order of the forward program.
  using Cuts = std::vector<std::size_t>;

  bool is_worth_writing(ValueId value) const;
  Chain chain_to(const ValueIds& values) const;
  static bool may_cut(const Chain& chain, std::size_t place);
  Cuts cut_for_disk(const Chain& chain) const;
  Cuts cut_evenly(const Chain& chain, double stride) const;
  Cuts cut_for_memory(const Chain& chain, std::size_t first) const;

  std::span<const ForwardValue> values_;
  SnapshotRoom room_;  // What is free.
  std::vector<State> states_;
  double seconds_ = 0;
};

}  // namespace harrow::backward
