// All that a node does to run jobs: it stands for allocator while it is a voter, coordinates the
// jobs that are placed on it, and is a member of at most one gang. See docs/scheduling.md.
//
// It learns of new and cancelled jobs from the ledger, so nobody needs to tell it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "ledger/ledger.h"
#include "ledger/membership.h"
#include "store/blob_store.h"
#include "store/capture_store.h"
#include "wire/gang.h"

namespace harrow {

// The parts of the node that it uses. All outlive it.
struct NodeParts {
  Ledger& ledger;
  HttpServer& server;
  HttpClient& client;
  GangPort& gang_port;
  Disk& disk;
  BlobStore& blobs;
  CaptureStore& captures;
  std::function<std::optional<LiveNode>()> self;  // LedgerService::self
  std::function<bool()> may_allocate;             // LedgerService::is_voter
  // The cluster's `checkpoint_seconds`. Without it the interval follows from cost and failures.
  std::optional<Seconds> checkpoint_interval;
};

class Scheduler {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  explicit Scheduler(NodeParts parts);
  ~Scheduler();

 private:
  struct Roles;
  std::unique_ptr<Roles> roles_;
};

// Whether a checkpoint is in the ledger, or may yet get there. Once false it stays so, and the
// shards may go. Coordinators remove most of them; this is for those that they miss.
bool checkpoint_is_needed(Ledger& ledger, const CheckpointId& checkpoint);

}  // namespace harrow
