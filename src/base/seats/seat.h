// Keeps the computing threads of a crowded host spread over its cores.
//
// Linux evens out weights and not numbers of threads, and on a busy host it wakes a thread where it
// last ran. So some cores have long queues while others fall idle. A thread with a Seat says which
// core it wants, and between two pieces of work it moves itself to one with a shorter queue. It is
// never left bound, and never moves unless another thread with a Seat wants its core.
#pragma once

#include <optional>

#include "base/seats/table.h"

namespace harrow::seats {

// For the calling thread, which does all of its node's computing. Without a table it does nothing.
class Seat {
 public:
  explicit Seat(Table* table);
  Seat(const Seat&) = delete;
  ~Seat();

 private:
  friend class Away;
  friend void move_if_crowded();

  void sit(unsigned core);
  void rise();
  void move_to(unsigned core);

  Table* const table_;
  std::optional<Entry> entry_;
};

// The rest do nothing on a thread without a Seat.

// The thread sleeps, and wants no core.
class Away {
 public:
  Away();
  Away(const Away&) = delete;
  ~Away();
};

// For moments at which the thread has little in its core's cache.
void move_if_crowded();

}  // namespace harrow::seats
