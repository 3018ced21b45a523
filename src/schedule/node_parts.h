// The parts of a node that its roles share: scheduling's, and those of src/node, which owns them.
#pragma once

#include <functional>
#include <optional>

#include "base/hang_detection/symptoms.h"
#include "ledger/ledger.h"
#include "ledger/nodes/membership.h"
#include "schedule/gang_memory.h"
#include "schedule/peers.h"
#include "store/blob_store.h"
#include "store/capture_store.h"
#include "wire/gang.h"

namespace harrow {

// All outlive whatever is given them.
struct NodeParts {
  Ledger& ledger;
  HttpServer& server;
  HttpClient& client;
  GangPort& gang_port;
  GangMemory& gang_memory;
  Disk& disk;
  BlobStore& blobs;
  CaptureStore& captures;
  std::function<std::optional<LiveNode>()> self;  // LedgerService::self
  std::function<bool()> may_allocate;             // LedgerService::is_voter
  // The cluster's `checkpoint_seconds`. Without it the interval follows from cost and failures.
  std::optional<Seconds> checkpoint_interval;
  std::function<hang_detection::Symptoms()> symptoms;  // HangWatch::symptoms
  std::vector<unsigned> bound_cores;                   // For its work in gangs. Empty for any.
  std::function<std::size_t()> cluster_size = [] { return 0; };  // LedgerService::cluster_size
  std::function<std::string()> ailment = [] { return ""; };      // HangWatch::ailment
};

}  // namespace harrow
