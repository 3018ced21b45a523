// The messages of one operation. An operation finishes all of its own before the next begins, so
// both ends of a link always agree on which message is next.
#pragma once

#include <functional>
#include <unordered_map>

#include "execute/context.h"

namespace harrow {

// Declare it after the memory that its messages use: if it ends with any under way, it aborts the
// transport, which must happen before that memory is freed.
class Transfers {
 public:
  using Done = std::function<void()>;

  explicit Transfers(Context& context) : context_(context) {}
  Transfers(const Transfers&) = delete;
  Transfers& operator=(const Transfers&) = delete;
  ~Transfers();

  // `done` is called from poll() or wait().
  void send(Rank to, Transport::Buffers buffers, Done done = {});
  void receive(Rank from, Transport::Buffers buffers, Done done = {});

  void poll();
  void wait();  // Until at least one completes.
  void finish();

 private:
  Transport::Ticket enrol(Done done);
  void complete(const std::vector<Transport::Ticket>& tickets);

  Context& context_;
  std::unordered_map<Transport::Ticket, Done> pending_;
  Transport::Ticket next_ticket_ = 0;
};

template <typename T>
std::span<std::byte> bytes_at(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

// A piece travels, and is stored, as its magnitude and then its elements.
void append_piece(Transport::Buffers& buffers, const Piece& piece);  // Only to be read.
void append_room(Transport::Buffers& buffers, Piece& piece);
void append_part(Transport::Buffers& buffers, Part& part, Bytes size);

// Fills every member's buffers from rank 0's, along a binomial tree.
void broadcast(Context& context, const Transport::Buffers& buffers);

// The bitwise or of every member's flags. Each member sends about log2(gang size) messages.
std::uint8_t or_across_gang(Context& context, std::uint8_t flags);
void or_across_gang(Context& context, std::span<std::uint8_t> flags);

// `records` has one of equal size for each member, and this member's comes first. Fills the others,
// in the order of the ranks that follow, with as many messages as a vote.
void gather_across_gang(Context& context, std::span<std::byte> records);

// Whether the members copy from each other's memory. All give the same answer, and all must ask
// for the first time at the same place.
bool is_on_one_host(Context& context);

}  // namespace harrow
