// The messages that wait to be sent. With TLS each costs a handshake, so a large gang's take
// seconds, and its members are given up if those that summon them are held up by others.
//
// So a node has at most one message waiting for each job, the newest, and those that make a node
// join go first. No I/O.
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
