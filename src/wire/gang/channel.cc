#include "wire/gang/channel.h"

#include <boost/container/static_vector.hpp>
#include <climits>

#include "base/hang_detection/tick.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

constexpr Bytes kFieldSize = sizeof(std::uint64_t);

std::span<std::byte> bytes_of_field(std::uint64_t& field) {
  return std::as_writable_bytes(std::span(&field, 1));
}

}  // namespace

template <typename Visit>
void Channel::walk(Cursor& cursor, Bytes end, Visit visit) {
  const Stripe& stripe = queue_.front();
  const Bytes content_end = kFieldSize + stripe.size;
  const auto take = [&](std::span<std::byte> rest, Bytes limit) {
    const std::size_t count = std::min<Bytes>(rest.size(), std::min(limit, end) - cursor.offset);
    if (count > 0) visit(rest.first(count));
    cursor.offset += count;
    return count;
  };
  if (cursor.offset < kFieldSize) take(bytes_of_field(length_field_).subspan(cursor.offset), end);
  while (cursor.offset < std::min(content_end, end)) {
    const std::span<std::byte> buffer = stripe.message->buffers[cursor.buffer];
    cursor.within += take(buffer.subspan(cursor.within), content_end);
    if (cursor.within == buffer.size()) cursor = {cursor.offset, cursor.buffer + 1, 0};
  }
  if (cursor.offset < end)
    take(bytes_of_field(mac_field_).subspan(cursor.offset - content_end), end);
}

void Channel::advance(Socket& socket, Bytes most, std::vector<Transport::Ticket>& completed) {
  for (Bytes moved = 0; !queue_.empty() && moved < most;) {
    hang_detection::tick();
    if (!begun_) begin_stripe();
    const Bytes count = move_some(socket);
    if (count == 0) return;
    if (moved == 0) moved_at_.store(Clock::now(), std::memory_order_relaxed);
    moved += count;
    if (moved_.offset == queue_.front().size + 2 * kFieldSize) {
      Message& message = *queue_.front().message;
      if (--message.stripes_left == 0) completed.push_back(message.ticket);
      queue_.pop_front();
      begun_ = false;
    }
  }
}

void Channel::begin_stripe() {
  const Stripe& stripe = queue_.front();
  const Transport::Buffers& buffers = stripe.message->buffers;
  moved_ = {.within = stripe.begin};
  while (moved_.within > 0 && moved_.within >= buffers[moved_.buffer].size()) {
    moved_.within -= buffers[moved_.buffer++].size();
  }
  authenticated_ = moved_;
  length_field_ = stripe.message->size;
  mac_.begin_message();
  begun_ = true;
}

Bytes Channel::move_some(Socket& socket) {
  // The MAC goes with the content's last bytes, rather than in a packet of its own.
  const Bytes left = queue_.front().size + 2 * kFieldSize - moved_.offset;
  const Bytes end = moved_.offset + (left <= kLinkTurn + 2 * kFieldSize ? left : kLinkTurn);
  boost::container::static_vector<iovec, IOV_MAX> parts;
  Cursor ahead = moved_;
  walk(ahead, end, [&](std::span<std::byte> stretch) {
    if (parts.size() < parts.capacity()) parts.push_back({stretch.data(), stretch.size()});
  });

  const std::span<const iovec> offered(parts.data(), parts.size());
  if (direction_ == Direction::kOut) authenticate_up_to(end);
  const Bytes count = direction_ == Direction::kOut ? socket.write(offered) : socket.read(offered);
  walk(moved_, moved_.offset + count, [](std::span<std::byte>) {});
  if (direction_ == Direction::kIn) {
    authenticate_up_to(moved_.offset);
    check_received();
  }
  return count;
}

void Channel::authenticate_up_to(Bytes offset) {
  const Bytes covered = kFieldSize + queue_.front().size;
  if (authenticated_.offset >= std::min(offset, covered)) return;
  walk(authenticated_, std::min(offset, covered), [this](auto stretch) { mac_.add(stretch); });
  if (authenticated_.offset < covered) return;
  (direction_ == Direction::kOut ? mac_field_ : expected_mac_) = mac_.finish();
}

void Channel::check_received() const {
  const Stripe& stripe = queue_.front();
  const Bytes expected = stripe.message->size;
  if (moved_.offset >= kFieldSize && length_field_ != expected) {
    throw Corrupt("a message has {} bytes where {} were expected", length_field_, expected);
  }
  if (moved_.offset == stripe.size + 2 * kFieldSize && mac_field_ != expected_mac_) {
    throw Corrupt("a message of {} bytes arrived damaged", expected);
  }
}

}  // namespace harrow::wire
