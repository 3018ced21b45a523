#include "wire/gang/host/host_links.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>

#include "base/hang_detection/tick.h"
#include "wire/gang/sizing.h"
#include "wire/tunables.h"

namespace harrow::wire {

HostLinks::HostLinks(const GangSpec& spec, std::unique_ptr<HostPresence> presence)
    : spec_(spec), presence_(std::move(presence)), entries_(spec.members.size()) {
  if (link_threads(spec) > 1) {
    helpers_ = std::make_unique<boost::asio::thread_pool>(link_threads(spec) - 1);
  }
}

HostLinks::~HostLinks() {
  close();
}

void HostLinks::add(Rank peer, ProvenStream stream) {
  const std::size_t window =
      std::clamp(kOffersToAMember / entries_.size(), kLeastOffers, kMostOffers);
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[peer];
  entry.link = std::make_unique<HostLink>(spec_.rank, peer, std::move(stream.socket),
                                          std::move(stream.neighbour.value()), window);
  for (const Note& note : std::exchange(entry.early, {})) entry.link->hear(note);
  watch(peer);
}

HostLinks::Tickets HostLinks::post(Direction direction, Rank peer, Transport::Buffers buffers,
                                   Transport::Ticket ticket) {
  const std::lock_guard lock(mutex_);
  if (closed_) return {};
  entries_[peer].link->post(direction, std::move(buffers), ticket);
  mark_due(peer);
  // With helpers, receives are gathered until there is work for all of them.
  return helpers_ && direction == Direction::kIn ? Tickets() : serve_due();
}

HostLinks::Tickets HostLinks::advance(News news) {
  const std::lock_guard lock(mutex_);
  if (closed_) return {};
  const std::vector<Rank> gone = news.alerts ? take_alerts() : std::vector<Rank>();
  if (news.notes || !gone.empty()) read_notes();
  for (const Rank peer : gone) entries_[peer].link->mark_peer_gone();
  return serve_due();
}

void HostLinks::close() {
  closed_ = true;
  presence_->withdraw();
  const std::lock_guard lock(mutex_);
  for (Entry& entry : entries_) entry.link.reset();
}

template <typename Action>
void HostLinks::on_link(Rank peer, Action action) {
  try {
    action(*entries_[peer].link);
  } catch (const std::exception& error) {
    throw lost_link(peer, spec_.members[peer], error);
  }
}

void HostLinks::mark_due(Rank peer) {
  if (!std::exchange(entries_[peer].is_due, true)) due_.push_back(peer);
}

// Returns the peers that have closed their connections.
std::vector<Rank> HostLinks::take_alerts() {
  std::vector<Rank> gone;
  const auto alerts = alerts_.sleep(Epoll::kMostAlerts, Seconds(0));
  for (const Epoll::Alert& alert : alerts.value()) {
    const Rank peer = alert.stream / 2;
    Entry& entry = entries_[peer];
    (alert.stream % 2 == 0 ? entry.socket_watched : entry.pipe_watched) = {};
    if (entry.link->socket().peer_has_closed()) gone.push_back(peer);
    mark_due(peer);
  }
  return gone;
}

void HostLinks::read_notes() {
  const Clock::time_point now = Clock::now();
  std::array<Note, 64> notes;
  for (std::size_t count = notes.size(); count == notes.size();) {
    count = presence_->read_notes(std::as_writable_bytes(std::span(notes))) / sizeof(Note);
    for (const Note& note : std::span(notes).first(count)) {
      if (note.from >= entries_.size()) throw GangBroken("a note has come from no member");
      Entry& entry = entries_[note.from];
      entry.heard_at.store(now, std::memory_order_relaxed);
      if (!entry.link) {
        entry.early.push_back(note);
        continue;
      }
      entry.link->hear(note);
      mark_due(note.from);
    }
  }
}

// Each peer is told as soon as its own messages are pulled, since it may be waiting for their room.
HostLinks::Tickets HostLinks::serve_due() {
  Tickets completed;
  std::vector<Pull> pulls;
  const std::size_t at_once = helpers_ ? due_.size() : 1;
  for (std::span<const Rank> rest = due_; !rest.empty(); rest = rest.subspan(at_once)) {
    pulls.clear();
    for (const Rank peer : rest.first(at_once)) {
      on_link(peer, [&](HostLink& link) { link.match(pulls); });
    }
    make_pulls(pulls);
    for (const Rank peer : rest.first(at_once)) {
      entries_[peer].is_due = false;
      on_link(peer, [&](HostLink& link) {
        link.report(completed);
        watch(peer);
      });
    }
  }
  due_.clear();
  return completed;
}

void HostLinks::make_pulls(const std::vector<Pull>& pulls) {
  std::atomic<std::size_t> next = 0;
  const auto pull_some = [&] {
    for (std::size_t i = next++; i < pulls.size(); i = next++) {
      if (closed_) throw GangBroken("the gang was aborted");
      hang_detection::tick();
      const Pull& pull = pulls[i];
      on_link(pull.peer, [&](HostLink& link) { link.neighbour().read(pull.from, pull.into); });
    }
  };
  if (!helpers_ || pulls.size() <= 1) return pull_some();

  std::vector<std::future<void>> shares;
  for (std::size_t left = std::min<std::size_t>(link_threads(spec_), pulls.size()); left-- > 0;) {
    const auto share = std::make_shared<std::packaged_task<void()>>(pull_some);
    shares.push_back(share->get_future());
    left > 0 ? boost::asio::post(*helpers_, [share] { (*share)(); }) : (*share)();
  }
  for (const auto& share : shares) share.wait();
  for (auto& share : shares) share.get();
}

void HostLinks::watch(Rank peer) {
  Entry& entry = entries_[peer];
  const HostLink& link = *entry.link;
  if (link.peer_is_gone()) return;
  const Directions of_socket{.in = link.awaits_beat(), .end = true};
  if (std::exchange(entry.socket_watched, of_socket) != of_socket) {
    alerts_.watch(2 * peer, link.socket().descriptor(), of_socket);
  }
  const Directions of_pipe{.out = link.awaits_room()};
  if (std::exchange(entry.pipe_watched, of_pipe) != of_pipe) {
    alerts_.watch(2 * peer + 1, link.neighbour().inbox(), of_pipe);
  }
}

}  // namespace harrow::wire
