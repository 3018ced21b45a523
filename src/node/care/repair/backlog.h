// The files that need a move, and the moves that are under way. It has no clock and does no I/O, so
// the simulator drives it just as the mover does.
//
// It holds only the most endangered files. The others come again with the next inventory, and so
// does anything that it has got wrong. A file has one move at a time, and a node one batch.
#pragma once

#include "node/care/repair/moves.h"
#include "node/care/repair/tunables.h"

namespace harrow::repair {

// All the ledger's files in a range of keys.
struct Listing {
  std::string after;
  bool is_last = false;  // Otherwise the range ends with the last file.
  std::vector<FileState> files;
};

class Backlog {
 public:
  explicit Backlog(std::size_t capacity = kBacklogFiles) : capacity_(capacity) {}

  const Planner& planner() const { return planner_; }
  void set_health(Health health);

  // The listing must have been read after the last call. Returns whether there was room for all.
  bool take(Listing listing);

  std::vector<Batch> start_moves(Clock::time_point now, std::uint64_t seed);

  // Each move that was started ends in one of these four, and then its batch does.
  void recorded(const Move& move, Revision revision);
  unsigned failed(const Move& move, Clock::time_point now);  // Returns the failures in a row.
  void not_begun(const Move& move) { end_move(move); }
  void dropped(const Move& move);  // The file is forgotten until it is listed again.
  void end_batch(const NodeId& target) { busy_.erase(target); }

 private:
  struct Item {
    FileState file;
    Need need = Need::kNothing;
    bool moving = false;
    Clock::time_point not_before;
  };

  Item& end_move(const Move& move);
  void reassess(Item& item) const;
  bool trim();

  const std::size_t capacity_;
  Planner planner_;
  // By key. One that needs nothing stays until the next listing, which may be older than its move.
  std::map<std::string, Item> items_;
  std::set<NodeId> busy_;
};

}  // namespace harrow::repair
