// Limits how many TLS handshakes a server has under way. A client can show its token only after the
// handshake, and until then its session costs fifty times as much memory as a bare connection. So
// only kHandshakes clients are admitted at once, and the others wait in a queue with no session.
//
// A crowd of honest clients is only delayed. A client that stalls in its handshake is evicted once
// another waits. IP addresses take turns, and none gets more than kHandshakesPerAddress of the
// places. No I/O: the caller gives the time.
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
  // Forgets the client, whether it was admitted, is waiting, or is unknown.
  void leave(Client& client, const std::string& ip);

  bool has_queue() const { return !queues_.empty(); }
  // Admits the next client if a place is free, or can be freed. Returns whether it did.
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
