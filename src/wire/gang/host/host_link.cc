#include "wire/gang/host/host_link.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <climits>

#include "wire/gang/message.h"
#include "wire/tunables.h"

namespace harrow::wire {

static_assert(PIPE_BUF % sizeof(Note) == 0 && std::has_unique_object_representations_v<Note>);

HostLink::HostLink(Rank own, Rank peer, Socket socket, Neighbour neighbour, std::size_t window)
    : own_(own),
      peer_(peer),
      window_(window),
      socket_(std::move(socket)),
      neighbour_(std::move(neighbour)) {}

void HostLink::post(Direction direction, Transport::Buffers buffers, Transport::Ticket ticket) {
  if (direction == Direction::kIn) return receives_.push_back({std::move(buffers), ticket});
  Send send{.ticket = ticket, .note = {.size = size_of(buffers)}};
  if (send.note.has_content()) {
    std::byte* next = send.note.content.data();
    for (const auto stretch : buffers) next = std::ranges::copy(stretch, next).out;
  } else {
    send.list.reserve(buffers.size());
    for (const auto stretch : buffers) send.list.push_back({stretch.data(), stretch.size()});
    send.note.list = {send.list.data(), send.list.size() * sizeof(iovec)};
  }
  sends_.push_back(std::move(send));
}

void HostLink::hear(const Note& note) {
  taken_by_peer_ = note.taken;
  if (note.size != Note::kNoOffer) offers_.push_back(note);
}

void HostLink::match(std::vector<Pull>& pulls) {
  while (!offers_.empty() && !receives_.empty() && has_beats_for(offers_.front())) {
    const Note& offer = offers_.front();
    const Receive& receive = receives_.front();
    if (const Bytes expected = size_of(receive.buffers); offer.size != expected) {
      throw wrong_length(offer.size, expected);
    }
    if (offer.has_content()) {
      const std::byte* next = offer.content.data();
      for (const auto stretch : receive.buffers) {
        next = std::ranges::copy_n(next, stretch.size(), stretch.data()).in;
      }
    } else {
      add_pulls(offer, receive.buffers, pulls);
    }
    ++taken_;
    owes_report_ |= !offer.has_content() || taken_ - reported_ >= window_ / 2;
    received_.push_back(receive.ticket);
    offers_.pop_front();
    receives_.pop_front();
  }
}

bool HostLink::has_beats_for(const Note& offer) {
  std::array<std::byte, kMostOffers> beats;
  if (beats_heard_ < offer.beats) beats_heard_ += socket_.read(beats);
  return beats_heard_ >= offer.beats;
}

void HostLink::add_pulls(const Note& offer, const Transport::Buffers& into,
                         std::vector<Pull>& pulls) const {
  const auto span_of = [](const iovec& part) {
    return std::span(static_cast<std::byte*>(part.iov_base), part.iov_len);
  };
  std::vector<iovec> list(offer.list.iov_len / sizeof(iovec));
  neighbour_.read({span_of(offer.list)}, {std::as_writable_bytes(std::span(list))});
  Transport::Buffers from(list.size());
  std::ranges::transform(list, from.begin(), span_of);
  if (size_of(from) != offer.size) throw wrong_length(size_of(from), offer.size);

  BufferCursor theirs(from, 0), ours(into, 0);
  for (Bytes left = offer.size; left > 0;) {
    Bytes size = std::min(left, kLargestPull);
    size = theirs.size_within(size, Neighbour::kMostStretches);
    size = ours.size_within(size, Neighbour::kMostStretches);
    pulls.push_back({peer_, theirs.take(size), ours.take(size)});
    left -= size;
  }
}

void HostLink::report(std::vector<Transport::Ticket>& completed) {
  HARROW_CHECK(taken_by_peer_ - sends_ended_ <= offered_);
  for (; sends_ended_ < taken_by_peer_; ++sends_ended_, --offered_, sends_.pop_front()) {
    if (!sends_.front().note.has_content()) completed.push_back(sends_.front().ticket);
  }
  if (peer_is_gone_) {
    const auto is_pulled = [](const Send& send) { return !send.note.has_content(); };
    if (!receives_.empty() || offered_ < sends_.size() || std::ranges::any_of(sends_, is_pulled)) {
      throw Unavailable("the other end closed the connection");
    }
    owes_report_ = false;
  }
  awaits_room_ = false;
  while (!awaits_room_ && (owes_report_ || offered_ < std::min(sends_.size(), window_))) {
    awaits_room_ = !write_notes(completed);
  }
  if (owes_report_) return;
  completed.insert(completed.end(), received_.begin(), received_.end());
  received_.clear();
}

void HostLink::beat_if_due() {
  const Clock::time_point now = Clock::now();
  if (now - beat_at_ < kBeatInterval) return;
  beats_sent_ += socket_.write(std::array{std::byte{}});
  beat_at_ = now;
}

bool HostLink::write_notes(std::vector<Transport::Ticket>& completed) {
  boost::container::static_vector<Note, PIPE_BUF / sizeof(Note)> notes;
  const std::size_t end = std::min({sends_.size(), window_, offered_ + notes.capacity()});
  for (std::size_t i = offered_; i < end; ++i) notes.push_back(sends_[i].note);
  notes.empty() ? notes.push_back({}) : beat_if_due();
  for (Note& note : notes) {
    note.from = own_;
    note.beats = beats_sent_;
    note.taken = taken_;
  }
  if (!neighbour_.write_notes(std::as_bytes(std::span(notes.data(), notes.size())))) return false;
  for (; offered_ < end; ++offered_) {
    if (sends_[offered_].note.has_content()) completed.push_back(sends_[offered_].ticket);
  }
  reported_ = taken_;
  owes_report_ = false;
  return true;
}

}  // namespace harrow::wire
