// The worn captures that the repairer has handed to their holders to rebuild (store/rebuilder.h).
// A holder keeps one while it answers and finishes some capture in good time.
#pragma once

#include "store/rebuilder.h"

namespace harrow {

class Rebuilds {
 public:
  struct Outcome {
    store::WornCapture worn;
    std::optional<CapturePlacement> mended;  // None if its rebuilder failed, or was given up.
  };

  // In every round, for as long as the capture needs it. It goes to the one of `rebuilders` that
  // has the fewest, under a ticket that is drawn here.
  void want(const store::WornCapture& worn, std::size_t missing,
            const std::vector<Peer>& rebuilders);

  // Wants it again if it has a rebuilder, who may have read all that it needs. False if not.
  bool keep(const store::WornCapture& worn);

  // Ends a round, and drops what was not wanted in it. An outcome comes again until it is settled.
  std::vector<Outcome> ask(HttpClient& client, const std::vector<Peer>& live, std::stop_token stop);
  void settle(const store::WornCapture& worn) { rebuilds_.erase({worn.checkpoint, worn.rank}); }

 private:
  struct Rebuild {
    store::WornCapture worn;
    NodeId rebuilder;
    std::size_t missing = 0;
    bool wanted = false;  // In this round.
  };

  std::map<NodeId, store::RebuildCaptures> requests();

  std::map<std::pair<CheckpointId, Rank>, Rebuild> rebuilds_;
  std::map<NodeId, std::size_t> loads_;
  std::map<NodeId, Clock::time_point> advanced_at_;  // Or was first asked.
};

}  // namespace harrow
