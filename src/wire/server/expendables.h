// The connections that serve nobody whose token is known: those that are idle, that have sent only
// part of a head, or that hold a stranger's reply. Any of them may be closed to make room, so a
// stranger can keep nothing. This chooses which, such that a flood from one address displaces
// itself. For one thread.
#pragma once

#include <list>
#include <map>
#include <string>

#include "base/units.h"

namespace harrow::wire {

class Connection;

class Expendables {
  struct Tally {
    std::size_t connections = 0;
    Bytes bytes = 0;
  };
  struct Entry {
    Connection* connection;
    std::map<std::string, Tally>::iterator origin;
    Bytes bytes = 0;
  };

 public:
  using Place = std::list<Entry>::iterator;

  Place add(Connection* connection, const std::string& ip);
  void remove(Place place);
  // Records the memory that the connection now holds.
  void set_bytes(Place place, Bytes bytes);

  bool empty() const { return entries_.empty(); }
  Bytes bytes() const { return bytes_; }

  // The oldest of an address that has more than its part of them, or else the oldest of all.
  Connection* first_to_give_up_its_place() const;
  // The oldest that holds memory, of the address that holds most. There must be one.
  Connection* first_to_give_up_memory() const;

 private:
  std::list<Entry> entries_;  // The oldest first.
  std::map<std::string, Tally> by_address_;
  Bytes bytes_ = 0;
};

}  // namespace harrow::wire
