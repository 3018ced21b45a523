// The messages from coordinators to members that wait to be sent. With TLS each costs a handshake,
// so those for a large gang take seconds. If the requests to join waited behind other messages, the
// members would be given up as silent before they had even been asked.
//
// So at most one message waits for each node and job, the newest, and requests to join go first. No
// I/O.
#pragma once

#include <list>
#include <map>

#include "schedule/coordinator/coordinator.h"

namespace harrow::schedule {

class Outbox {
 public:
  void add(Message message);
  bool empty() const { return places_.empty(); }
  Message take();

 private:
  using Line = std::list<Message>;

  Line& line_of(const Message& message);

  Line joins_;
  Line others_;
  std::map<std::pair<JobId, NodeRef>, Line::iterator> places_;
};

}  // namespace harrow::schedule
