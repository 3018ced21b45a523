#include "wire/gang/channel.h"

#include <boost/container/static_vector.hpp>
#include <climits>

#include "base/hang_detection/tick.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

constexpr Bytes kFraming = sizeof(std::uint64_t) + sizeof(Tag);

// What one system call can take of a record, after the bytes that have moved already.
class Remainder {
 public:
  Remainder(std::uint64_t& head, Stretches content, Tag& tag, Bytes moved) : to_skip_(moved) {
    add(std::as_writable_bytes(std::span(&head, 1)));
    for (const std::span<std::byte> stretch : content) add(stretch);
    add(std::as_writable_bytes(std::span(tag)));
  }

  std::span<const iovec> parts() const { return {parts_.data(), parts_.size()}; }
  Bytes size() const { return size_; }

 private:
  void add(std::span<std::byte> stretch) {
    const Bytes skipped = std::min<Bytes>(to_skip_, stretch.size());
    to_skip_ -= skipped;
    stretch = stretch.subspan(skipped);
    if (stretch.empty() || parts_.size() == parts_.capacity()) return;
    parts_.push_back({stretch.data(), stretch.size()});
    size_ += stretch.size();
  }

  Bytes to_skip_;
  Bytes size_ = 0;
  boost::container::static_vector<iovec, IOV_MAX> parts_;
};

}  // namespace

void Channel::advance(Socket& socket, Bytes most, std::vector<Transport::Ticket>& completed) {
  for (Bytes moved = 0; !queue_.empty() && moved < most;) {
    hang_detection::tick();
    if (!begun_) begin_record();
    const Bytes before = moved_;
    const bool may_go_on = direction_ == Direction::kOut ? send_some(socket) : receive_some(socket);
    if (moved == 0 && moved_ > before) moved_at_.store(Clock::now(), std::memory_order_relaxed);
    moved += moved_ - before;
    if (moved_ == content_size_ + kFraming) end_record(completed);
    if (!may_go_on) return;
  }
}

void Channel::begin_record() {
  const Stripe& stripe = queue_.front();
  if (!cursor_) cursor_.emplace(stripe.message->buffers, stripe.begin);
  content_size_ = divide_up(stripe.size, std::max<Bytes>(1, divide_up(stripe.size, kLinkRecord)));
  content_ = cursor_->take(content_size_);
  head_ = stripe.message->size;
  seal_.begin_record(head_);
  if (direction_ == Direction::kOut && !seal_.encrypts()) tag_ = seal_.close(content_, {});
  moved_ = 0;
  begun_ = true;
}

// What the socket does not take of an encrypted record is encrypted again later. Keeping it would
// cost a buffer for every link.
bool Channel::send_some(Socket& socket) {
  alignas(64) std::array<std::byte, kLinkRecord> buffer;
  const std::span<std::byte> encrypted = std::span(buffer).last(content_size_);
  if (seal_.encrypts()) tag_ = seal_.close(content_, encrypted);
  const Remainder rest(head_, seal_.encrypts() ? Stretches(&encrypted, 1) : content_, tag_, moved_);
  const Bytes count = socket.write(rest.parts());
  moved_ += count;
  return count == rest.size();
}

bool Channel::receive_some(Socket& socket) {
  const Remainder rest(head_, content_, tag_, moved_);
  const Bytes count = socket.read(rest.parts());
  moved_ += count;
  const Bytes expected = queue_.front().message->size;
  if (moved_ >= sizeof head_ && head_ != expected) {
    throw Corrupt("a message has {} bytes where {} were expected", head_, expected);
  }
  if (moved_ == content_size_ + kFraming && !seal_.open(content_, tag_)) {
    throw Corrupt("a message of {} bytes arrived damaged", expected);
  }
  return count == rest.size();
}

void Channel::end_record(std::vector<Transport::Ticket>& completed) {
  begun_ = false;
  content_ = Transport::Buffers();
  Stripe& stripe = queue_.front();
  stripe.size -= content_size_;
  if (stripe.size > 0) return;
  if (--stripe.message->stripes_left == 0) completed.push_back(stripe.message->ticket);
  cursor_.reset();
  queue_.pop_front();
}

}  // namespace harrow::wire
