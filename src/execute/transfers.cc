#include "execute/transfers.h"

#include <algorithm>
#include <bit>

#include "base/hang_detection/tick.h"

namespace harrow {

Transfers::~Transfers() {
  if (!pending_.empty()) context_.transport->abort();
}

void Transfers::send(Rank to, Transport::Buffers buffers, Done done) {
  for (std::span<std::byte> buffer : buffers) context_.stats.bytes_sent += buffer.size();
  context_.transport->send(to, std::move(buffers), enrol(std::move(done)));
}

void Transfers::receive(Rank from, Transport::Buffers buffers, Done done) {
  context_.transport->receive(from, std::move(buffers), enrol(std::move(done)));
}

void Transfers::poll() {
  if (!pending_.empty()) complete(context_.transport->poll());
}

void Transfers::wait() {
  HARROW_CHECK(!pending_.empty());
  const Clock::time_point start = Clock::now();
  const std::vector<Transport::Ticket> tickets = context_.transport->wait();
  context_.stats.waiting += Clock::now() - start;
  complete(tickets);
}

void Transfers::finish() {
  while (!pending_.empty()) wait();
}

Transport::Ticket Transfers::enrol(Done done) {
  hang_detection::tick();
  pending_.emplace(next_ticket_, std::move(done));
  return next_ticket_++;
}

void Transfers::complete(const std::vector<Transport::Ticket>& tickets) {
  for (Transport::Ticket ticket : tickets) {
    hang_detection::tick();
    auto entry = pending_.extract(ticket);
    HARROW_CHECK(!entry.empty());
    if (entry.mapped()) entry.mapped()();
  }
}

void append_piece(Transport::Buffers& buffers, const Piece& piece) {
  buffers.push_back(only_to_read(std::as_bytes(std::span(&piece.magnitude, 1))));
  for (const auto stretch : piece.elements.stretches()) buffers.push_back(only_to_read(stretch));
}

void append_room(Transport::Buffers& buffers, Piece& piece) {
  buffers.push_back(bytes_at(piece.magnitude));
  for (std::span<std::byte> stretch : piece.elements.writable()) buffers.push_back(stretch);
}

void append_part(Transport::Buffers& buffers, Part& part, Bytes size) {
  buffers.push_back(bytes_at(part.magnitude));
  buffers.push_back({part.data, size});
}

void broadcast(Context& context, const Transport::Buffers& buffers) {
  Transfers transfers(context);
  const Rank rank = context.rank, from_above = std::bit_floor(rank);
  if (rank > 0) transfers.receive(rank - from_above, buffers);
  transfers.finish();
  for (Rank distance = std::max<Rank>(2 * from_above, 1); rank + distance < context.gang_size;
       distance *= 2) {
    transfers.send(rank + distance, buffers);
  }
  transfers.finish();
}

std::uint8_t or_across_gang(Context& context, std::uint8_t flags) {
  or_across_gang(context, std::span(&flags, 1));
  return flags;
}

void or_across_gang(Context& context, std::span<std::uint8_t> flags) {
  const Rank size = context.gang_size;
  for (Rank distance = 1; distance < size; distance *= 2) {
    std::vector<std::uint8_t> heard(flags.size());
    Transfers transfers(context);
    transfers.receive((context.rank + size - distance) % size,
                      {std::as_writable_bytes(std::span(heard))});
    transfers.send((context.rank + distance) % size, {std::as_writable_bytes(flags)});
    transfers.finish();
    std::ranges::transform(flags, heard, flags.begin(), std::bit_or());
  }
}

void gather_across_gang(Context& context, std::span<std::byte> records) {
  const Rank size = context.gang_size;
  const Bytes each = records.size() / size;
  for (Rank distance = 1; distance < size; distance *= 2) {
    const Bytes bytes = std::min(distance, size - distance) * each;
    Transfers transfers(context);
    transfers.receive((context.rank + distance) % size, {records.subspan(distance * each, bytes)});
    transfers.send((context.rank + size - distance) % size, {records.first(bytes)});
    transfers.finish();
  }
}

bool is_on_one_host(Context& context) {
  if (context.gang_size == 1) return true;
  if (!context.on_one_host) {
    or_across_gang(context, 0);  // It makes each member's link to the next.
    const Rank next = (context.rank + 1) % context.gang_size;
    context.on_one_host = !or_across_gang(context, !context.transport->is_within_host(next));
  }
  return *context.on_one_host;
}

}  // namespace harrow
