#include "wire/gang/lobby.h"

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

Lobby::Member host_of(const Visitor& visitor) {
  return {visitor.hello.gang, visitor.hello.listener};
}

// A dialler says nothing until it is answered, so anything to read means that it has gone.
bool has_left(const Visitor& visitor) {
  return visitor.socket.wait(Direction::kIn, Seconds(0));
}

}  // namespace

void Lobby::admit(Socket socket) {
  // A Hello is one write, far smaller than any packet. Not waiting for the rest of one leaves a
  // stranger nothing to hold on to.
  Hello hello;
  if (socket.read(std::as_writable_bytes(std::span(&hello, 1))) != sizeof hello) return;
  if (!signer_.genuine(hello)) return;

  const std::lock_guard lock(mutex_);
  // Copies of one overheard Hello must not crowd out the others.
  const auto repeats = [&](const Visitor& other) { return other.hello.nonce == hello.nonce; };
  if (std::ranges::any_of(visitors_, repeats)) return;
  while (!visitors_.empty() && (visitors_.size() >= kLobbySize || has_left(visitors_.front()))) {
    visitors_.pop_front();
  }
  visitors_.push_back({hello, std::move(socket)});
  const auto listener = listeners_.find(host_of(visitors_.back()));
  if (listener != listeners_.end()) listener->second();
}

void Lobby::expect(const Member& member, std::function<void()> notify) {
  const std::lock_guard lock(mutex_);
  visitors_.remove_if(has_left);
  if (!listeners_.emplace(member, std::move(notify)).second) {
    throw GangBroken("rank {} of this gang is being formed twice", member.second);
  }
}

void Lobby::stop_expecting(const Member& member) {
  const std::lock_guard lock(mutex_);
  listeners_.erase(member);
}

std::list<Visitor> Lobby::take(const Member& member) {
  const std::lock_guard lock(mutex_);
  std::list<Visitor> taken;
  for (auto next = visitors_.begin(); next != visitors_.end();) {
    const auto visitor = next++;
    if (host_of(*visitor) == member) taken.splice(taken.end(), visitors_, visitor);
  }
  return taken;
}

}  // namespace harrow::wire
