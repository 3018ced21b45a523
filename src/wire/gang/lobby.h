// Holds the gang connections that arrive too early. Members start forming their gang at different
// moments, so one may dial this node before this node has heard of the gang. The connection then
// waits here, as a *visitor*, until the local member asks for it.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "wire/gang/handshake.h"

namespace harrow::wire {

struct Visitor {
  Hello hello;  // Correctly signed, but an attacker may be replaying it.
  Socket socket;
};

// For any number of threads.
class Lobby {
 public:
  explicit Lobby(Signer signer) : signer_(std::move(signer)) {}

  const Signer& signer() const { return signer_; }

  // Closes the socket unless a genuine Hello has arrived on it, whole. Never blocks.
  void admit(Socket socket);

  // `notify` is called, under the lobby's lock, whenever a visitor comes for this member.
  using Member = std::pair<Digest, Rank>;
  void expect(const Member& member, std::function<void()> notify);
  void stop_expecting(const Member& member);

  std::list<Visitor> take(const Member& member);

 private:
  const Signer signer_;
  std::mutex mutex_;
  std::list<Visitor> visitors_;  // Oldest first.
  std::map<Member, std::function<void()>> listeners_;
};

}  // namespace harrow::wire
