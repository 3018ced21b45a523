// Decides who may hold a TLS session before having shown a token. Such a session costs fifty times
// a bare connection, so only a few are inside at once, and the rest wait their turn without one.
//
// A crowd of honest clients is only delayed. One who stalls inside is put out when another waits,
// and no one address gets more than a part of the places. No I/O: the caller gives the time.
#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"

namespace harrow::wire {

class HandshakeLimiter {
 public:
  class Client {
   public:
    // Either may call leave().
    virtual void on_admitted() = 0;
    virtual void on_evicted() = 0;

   protected:
    ~Client() = default;
  };

  void arrive(Client& client, const std::string& ip);
  // Whether it is inside, waiting or neither.
  void leave(Client& client, const std::string& ip);

  bool has_queue() const { return !queues_.empty(); }
  // Lets in the next, if there is or can be made a place for it.
  bool admit_one(Clock::time_point now);

 private:
  struct Place {
    Client* client;
    std::string ip;
    Clock::time_point since;
  };

  std::size_t places_of(const std::string& ip) const;
  bool make_room_for(const std::string& ip, Clock::time_point now);

  std::vector<Place> places_;                         // The oldest first.
  std::map<std::string, std::list<Client*>> queues_;  // By address. None is empty.
  std::string last_served_;                           // Addresses take turns.
};

}  // namespace harrow::wire
