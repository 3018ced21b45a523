// Rebuilds worn captures at the repairer's request, one after another, so that a repair uses the
// links and disks of many nodes. It only adds shards: the repairer alone changes a manifest.
//
// Each request lists all that is still wanted of this node, and the reply says what has become of
// those that are finished. So a message may be lost, doubled or late.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "store/capture_store.h"

namespace harrow::store {

struct WornCapture {
  std::uint64_t ticket = 0;  // Drawn anew for each repair, so that an old outcome answers none.
  CheckpointId checkpoint;
  Rank rank = 0;
  CapturePlacement placement;
  bool misplaced = false;  // Its shards are to move even if all are there.
};

struct RebuildCaptures {
  static constexpr char kName[] = "rebuild-captures";
  // By ticket: where the shards now are, or nothing if the repair failed.
  using Reply = std::map<std::uint64_t, std::optional<CapturePlacement>>;

  NodeId node;
  std::vector<WornCapture> captures;  // The most urgent first.
  std::vector<Peer> live;
};

class Rebuilder {
 public:
  explicit Rebuilder(CaptureStore& store) : store_(store) {}

  // Does not wait for the work.
  RebuildCaptures::Reply answer(const RebuildCaptures& request);

 private:
  void work(std::stop_token stop);
  std::optional<WornCapture> next() const;
  std::optional<CapturePlacement> rebuild(const WornCapture& worn, const std::vector<Peer>& live,
                                          std::stop_token stop);

  CaptureStore& store_;
  std::mutex mutex_;
  RebuildCaptures request_;  // The last.
  Clock::time_point asked_at_;
  RebuildCaptures::Reply finished_;
  bool working_ = false;
  std::jthread thread_;  // It ends whenever there is no work.
};

}  // namespace harrow::store
