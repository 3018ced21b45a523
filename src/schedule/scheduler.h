// All that a node does to schedule jobs: it stands for allocator while it is a voter, and
// coordinates the jobs that are placed on it. See docs/scheduling.md.
//
// It learns of new and cancelled jobs from the ledger, so nobody needs to tell it.
#pragma once

#include <memory>

#include "schedule/node_parts.h"

namespace harrow {

class Scheduler {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  explicit Scheduler(NodeParts parts);
  ~Scheduler();

 private:
  struct Roles;
  std::unique_ptr<Roles> roles_;
};

// Whether a checkpoint is in the ledger, may yet get there, or may still be being read. If not, its
// shards may go for good. Coordinators remove most of them; this is for those that they miss.
bool checkpoint_is_needed(Ledger& ledger, const CheckpointId& checkpoint);

// Whether it is still being saved, or its coordinator has yet to commit it or give it up. If not,
// the ledger has its manifest already, or never will: a coordinator that has been relieved, but
// has no successor, is fenced off here.
bool checkpoint_is_on_its_way(Ledger& ledger, const CheckpointId& checkpoint);

}  // namespace harrow
