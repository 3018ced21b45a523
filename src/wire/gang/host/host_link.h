// A link between two members on one host, which copies each byte once.
//
// The sender *offers* a message, by a note that says where it lies. Once a receive is posted for
// it, the receiver *pulls* it out of the sender's memory, and says so in a note, which completes
// the send. A message of a few bytes travels in its offer.
//
// The link keeps its TCP connection, whose end tells that the peer has gone. It also works only
// while that does: now and then a sender writes a byte on it, a *beat*, and no later offer is taken
// before that has arrived. So a firewall that parts two nodes cuts this link too.
#pragma once

#include <sys/uio.h>

#include <deque>

#include "wire/gang/host/neighbour.h"
#include "wire/socket.h"

namespace harrow::wire {

// It is written as it lies in memory.
struct Note {
  static constexpr Bytes kNoOffer = ~Bytes{0};

  Rank from = 0;
  std::uint32_t beats = 0;  // That its writer has sent so far,
  std::uint64_t taken = 0;  // and the messages that it has received.
  Bytes size = kNoOffer;
  iovec list{};                         // Where the writer lists the message's stretches,
  std::array<std::byte, 24> content{};  // unless it fits here.

  bool has_content() const { return size <= content.size(); }
};

// One read of a neighbour's memory.
struct Pull {
  Rank peer = 0;
  Transport::Buffers from;
  Transport::Buffers into;
};

// For one thread at a time. Its methods throw Unavailable or Corrupt.
class HostLink {
 public:
  // At most `window` offers are out at once, which bounds the peer's memory for them.
  HostLink(Rank own, Rank peer, Socket socket, Neighbour neighbour, std::size_t window);

  void post(Direction direction, Transport::Buffers buffers, Transport::Ticket ticket);
  void hear(const Note& note);
  // Only after the last of its notes has been heard.
  void mark_peer_gone() { peer_is_gone_ = true; }

  // Pairs offers with receives. Those count as taken, so the pulls must be made before `report`.
  void match(std::vector<Pull>& pulls);
  // Writes the notes that are due, and adds the tickets that are complete.
  void report(std::vector<Transport::Ticket>& completed);

  bool awaits_beat() const { return !offers_.empty() && !receives_.empty(); }
  bool awaits_room() const { return awaits_room_; }  // In the peer's pipe.
  bool peer_is_gone() const { return peer_is_gone_; }

  const Socket& socket() const { return socket_; }
  const Neighbour& neighbour() const { return neighbour_; }

 private:
  struct Send {
    std::vector<iovec> list;
    Transport::Ticket ticket = 0;
    Note note;
  };

  struct Receive {
    Transport::Buffers buffers;
    Transport::Ticket ticket = 0;
  };

  bool has_beats_for(const Note& offer);
  void add_pulls(const Note& offer, const Transport::Buffers& into, std::vector<Pull>& pulls) const;
  void beat_if_due();
  bool write_notes(std::vector<Transport::Ticket>& completed);

  const Rank own_;
  const Rank peer_;
  const std::size_t window_;
  Socket socket_;
  Neighbour neighbour_;
  bool peer_is_gone_ = false;
  bool awaits_room_ = false;

  std::deque<Send> sends_;
  std::uint64_t sends_ended_ = 0;  // They came before those.
  std::size_t offered_ = 0;        // Of those.
  std::uint64_t taken_by_peer_ = 0;
  std::uint32_t beats_sent_ = 0;
  Clock::time_point beat_at_ = Clock::now();  // The handshake has just passed.

  std::deque<Note> offers_;
  std::deque<Receive> receives_;
  std::uint32_t beats_heard_ = 0;
  std::uint64_t taken_ = 0;
  std::uint64_t reported_ = 0;  // Of those, to the peer.
  bool owes_report_ = false;
  // Kept back until the peer has been told, since with these the caller may never come back.
  std::vector<Transport::Ticket> received_;
};

}  // namespace harrow::wire
