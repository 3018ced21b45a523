#include "wire/gang/channel.h"

#include <boost/container/static_vector.hpp>
#include <climits>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

constexpr Bytes kFieldSize = sizeof(std::uint64_t);

std::span<std::byte> bytes_of_field(std::uint64_t& field) {
  return std::as_writable_bytes(std::span(&field, 1));
}

}  // namespace

template <typename Visit>
void Channel::Cursor::walk(const Transport::Buffers& frame, Bytes end, Visit visit) {
  while (offset < end) {
    const std::span<std::byte> rest = frame[stretch].subspan(within);
    const std::size_t count = std::min<Bytes>(rest.size(), end - offset);
    if (count > 0) visit(rest.first(count));
    offset += count;
    within += count;
    if (count == rest.size()) {
      ++stretch;
      within = 0;
    }
  }
}

void Channel::post(Transport::Buffers buffers, Transport::Ticket ticket) {
  Bytes size = 0;
  for (const auto& stretch : buffers) size += stretch.size();
  buffers.insert(buffers.begin(), bytes_of_field(length_field_));
  buffers.push_back(bytes_of_field(seal_field_));
  queue_.push_back({std::move(buffers), size, ticket});
}

void Channel::advance(Socket& socket, std::vector<Transport::Ticket>& completed) {
  for (Bytes turn = 0; !queue_.empty() && turn < kLinkTurn;) {
    if (!begun_) begin_message();
    const Bytes count = move_some(socket);
    if (count == 0) return;
    if (turn == 0) moved_at_.store(Clock::now(), std::memory_order_relaxed);
    turn += count;
    if (moved_.offset == queue_.front().content_size + 2 * kFieldSize) {
      completed.push_back(queue_.front().ticket);
      queue_.pop_front();
      begun_ = false;
    }
  }
}

void Channel::begin_message() {
  begun_ = true;
  seal_.begin_message();
  moved_ = sealed_ = {};
  length_field_ = queue_.front().content_size;
}

Bytes Channel::move_some(Socket& socket) {
  const Message& message = queue_.front();
  // The seal goes with the content's last bytes, rather than in a packet of its own.
  const Bytes left = message.content_size + 2 * kFieldSize - moved_.offset;
  const Bytes end = moved_.offset + (left <= kLinkTurn + 2 * kFieldSize ? left : kLinkTurn);
  boost::container::static_vector<iovec, IOV_MAX> parts;
  Cursor(moved_).walk(message.frame, end, [&](std::span<std::byte> piece) {
    if (parts.size() < parts.capacity()) parts.push_back({piece.data(), piece.size()});
  });

  const std::span<const iovec> offered(parts.data(), parts.size());
  if (direction_ == Direction::kOut) seal_up_to(end);
  const Bytes count = direction_ == Direction::kOut ? socket.write(offered) : socket.read(offered);
  moved_.walk(message.frame, moved_.offset + count, [](std::span<std::byte>) {});
  if (direction_ == Direction::kIn) {
    seal_up_to(moved_.offset);
    check_received();
  }
  return count;
}

void Channel::seal_up_to(Bytes offset) {
  const Message& message = queue_.front();
  const Bytes covered = kFieldSize + message.content_size;
  if (sealed_.offset == covered) return;
  sealed_.walk(message.frame, std::min(offset, covered),
               [this](std::span<std::byte> piece) { seal_.add(piece); });
  if (sealed_.offset < covered) return;
  (direction_ == Direction::kOut ? seal_field_ : expected_seal_) = seal_.finish();
}

void Channel::check_received() const {
  const Bytes expected = queue_.front().content_size;
  if (moved_.offset >= kFieldSize && length_field_ != expected) {
    throw Corrupt("a message has {} bytes where {} were expected", length_field_, expected);
  }
  if (moved_.offset == expected + 2 * kFieldSize && seal_field_ != expected_seal_) {
    throw Corrupt("a message of {} bytes arrived damaged", expected);
  }
}

}  // namespace harrow::wire
