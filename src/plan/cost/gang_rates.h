// What the elementary kinds of work cost a gang of one size, in seconds. Both the layout search and
// the prediction for a finished program are sums of these.
#pragma once

#include <span>

#include "plan/plan.h"
#include "tensor/run.h"

namespace harrow {

// The share of a tensor that changes owner when its block modes change. An estimate, for
// ownership by consecutive ranges. Empty `to` is a gather, whose share is above 1.
double share_sent(std::span<const Mode> from, std::span<const Mode> to, Rank gang_size);

// How many of a member's `blocks` share one message to each peer, if a block has `block` bytes
// and at most `part` of them for any one peer. A message is never larger than a block.
std::uint64_t blocks_per_message(double block, double part, double blocks);

// How many of the profile's nodes can compute at the same time.
double concurrent_nodes(const ClusterProfile& profile);

class GangRates {
 public:
  // `gangs` of this size run side by side, and share the profile's cores.
  GangRates(const ClusterProfile& profile, ElementType element, Rank gang_size, double gangs = 1);

  Rank gang_size() const { return gang_size_; }

  // The gang's time for work on `blocks`, over the time of one member for one of them, if it
  // works on so many at once.
  double turns(double blocks, double at_once = 1) const;
  // The same for work that every member does.
  double replicated_turns() const { return crowding_; }

  // The time of one run, and of one product of blocks, that so many of a member's threads share.
  double run(const RunCost& cost, double steps, unsigned threads) const;
  double product(double multiply_adds, unsigned threads) const;

  // One member's time for these, with all its threads busy. Multiply-adds are weighted, as in
  // RunCost.
  double arithmetic(double multiply_adds) const;  // In a fused run.
  double memory(double elements_moved) const;
  double disk(double elements) const;
  double network(double elements, double messages, double busy_links) const;
  static double run_overhead(double steps);

  // What the gang loses each time that its members depend on each other's data, however little it
  // is. Whatever delays one member then delays all, so this grows with their number.
  double meeting() const;

  // The gang's time to move a tensor of `elements` between two sets of block modes.
  double exchange(std::span<const Mode> from, std::span<const Mode> to, double elements) const;

  // The gang's time for both at once, if it computes in `turns` pieces. Traffic needs the first
  // piece, and slows the others.
  double overlapped(double computing, double traffic, double turns) const;

  double forming() const;

  // For one member to send so many elements of a checkpoint to other disks, or to read them back.
  double checkpoint_transfer(double elements) const;

  // Between places for a checkpoint, if the gang holds so many elements: about what one takes.
  double mark_interval(double elements) const;

 private:
  ClusterProfile profile_;
  Bytes element_size_;
  Rank gang_size_ = 1;
  double crowding_ = 1;  // Members for each one that can compute at a time; at least 1.
};

// Into how many pieces an exchange cuts the tensor.
double count_pieces(std::span<const Mode> from, std::span<const Mode> to);

}  // namespace harrow
