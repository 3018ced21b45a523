// Carries out the backlog's moves. Each node is sent its batch, and fetches those files straight
// from their holders, so all nodes work at once and no byte passes through this one. The copies
// that are finished by any moment are recorded in one transaction, while the next are made.
//
// Two movers at once would only waste work, since holders change by compare-and-swap.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "node/care/repair/backlog.h"
#include "schedule/node_parts.h"
#include "store/roll_call.h"

namespace harrow::repair {

class Mover {
 public:
  // Nothing is recorded unless `in_office` holds: copies that were made before a long pause may
  // have been collected.
  Mover(const NodeParts& parts, Condition in_office);

  struct Intake {
    std::vector<Need> needs;  // Of the listing's files.
    bool had_room = true;
  };

  // Does not wait for any move.
  Intake take(Listing listing, Health health);

  // Whether a move has been recorded since the last call.
  bool take_progress() { return progress_.exchange(false); }

 private:
  void keep_copying(const std::stop_token& stop);
  void keep_recording(const std::stop_token& stop);
  void start_moves();
  void send(Batch batch);
  void collect_copies();
  void settle(HttpBatch::Tag tag, const HttpResult& result);
  void commit(std::vector<Move>& copied);
  void drop(std::vector<Move>& moves, const std::function<bool(const Move&)>& is_dropped);

  const NodeParts& parts_;
  const Condition in_office_;
  std::atomic<bool> progress_ = false;

  std::mutex mutex_;  // Guards these three.
  Backlog backlog_;
  std::vector<Batch> unsent_;
  std::vector<Move> unrecorded_;
  std::condition_variable_any copied_;

  // The copying thread's own, but for waking it.
  HttpBatch calls_;
  Absences absences_;
  std::map<HttpBatch::Tag, Batch> sent_;
  HttpBatch::Tag next_tag_ = 0;

  std::jthread copying_, recording_;
};

}  // namespace harrow::repair
