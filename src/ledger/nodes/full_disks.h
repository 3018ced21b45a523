// Which nodes have full disks. Such a node holds a second key under its lease, so a cluster with
// room writes nothing. Like being live, it is a hint for placing work: safety never rests on it.
#pragma once

#include "ledger/nodes/membership.h"

namespace harrow {

inline const std::string kFullDiskPrefix = "nodes/full/";  // The Bytes that were then free.

std::set<NodeId> read_full_disks(Ledger& ledger);

// Keeps one node's mark true, and writes only when it changes. For one thread.
class FullDiskMark {
 public:
  explicit FullDiskMark(Ledger& ledger) : ledger_(ledger) {}

  // Both throw Unavailable.
  void set(const LiveNode& self, Bytes free);
  void clear();

  // Or may be, after a write of unknown outcome.
  bool is_set() const { return maybe_set_; }

 private:
  Ledger& ledger_;
  std::string key_;
  bool maybe_set_ = false;
  std::optional<Incarnation> surely_set_for_;
};

}  // namespace harrow
