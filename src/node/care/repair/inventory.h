// Goes through the ledger's files, asks their holders which copies they have, and hands what it
// finds to the mover. Nothing is trusted from one inventory to the next, so a wiped, old or rotten
// disk is found whenever it struck, and whoever was the repairer then.
#pragma once

#include "ledger/nodes/live_nodes.h"
#include "node/care/repair/mover.h"

namespace harrow::repair {

// Whether the file with this key is to be read through between two times of the wall clock. Each
// has a moment of its own in the interval, so the scrub is even, and needs no record of its place.
bool scrub_is_due(const std::string& key, Seconds interval, Seconds after, Seconds until);

// For one thread.
class Inventory {
 public:
  Inventory(const NodeParts& parts, const LiveNodes& live, const Condition& in_office);

  // Within its share of the time; or at once if the nodes have changed, or the mover wants more.
  bool is_due();

  // Throws Unavailable.
  void take(const std::stop_token& stop);

 private:
  struct Silence {
    Incarnation of;
    Clock::time_point since;
    bool is_dead = false;  // Its port refuses connections.
  };

  std::vector<FileState> ask_holders(std::vector<BlobEntry> page, const LiveNodes::Snapshot& live,
                                     const std::stop_token& stop);
  void note_silences(const std::vector<Peer>& asked, const std::set<NodeId>& silent,
                     const LiveNodes::Snapshot& live, const std::stop_token& stop);
  Health health_of(const LiveNodes::Snapshot& live) const;

  const NodeParts& parts_;
  const LiveNodes& live_;
  const Condition in_office_;
  Mover mover_;
  std::map<NodeId, Silence> silences_;

  // Of the inventory that is under way, or else of the last.
  std::shared_ptr<const LiveNodes::Snapshot> live_at_start_;
  std::set<NodeId> voters_;
  std::set<NodeId> not_to_ask_;  // Each has been waited for once.
  Seconds scrub_until_{};

  // Of the last that came to its end.
  Seconds recorded_scrub_;  // As the ledger has it, for a successor.
  Seconds scrubbed_until_;
  Bytes weight_ = 0;
  bool left_files_out_ = false;
  std::optional<FileCounts> published_;
  Clock::time_point next_;
};

}  // namespace harrow::repair
