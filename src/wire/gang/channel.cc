#include "wire/gang/channel.h"

#include <boost/container/static_vector.hpp>
#include <climits>

#include "base/hang_detection/tick.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

// What one system call can take of a record, after the bytes that have moved already.
class Remainder {
 public:
  Remainder(std::uint64_t& head, Bytes moved) : to_skip_(moved) {
    add(std::as_writable_bytes(std::span(&head, 1)));
  }

  void add(Stretches content, Tag& tag) {
    for (const std::span<std::byte> stretch : content) add(stretch);
    add(std::as_writable_bytes(std::span(tag)));
  }

  bool would_skip(Bytes size) const { return size <= to_skip_; }
  std::span<const iovec> parts() const { return {parts_.data(), parts_.size()}; }
  Bytes size() const { return size_; }

  void add(std::span<std::byte> stretch) {
    const Bytes skipped = std::min<Bytes>(to_skip_, stretch.size());
    to_skip_ -= skipped;
    stretch = stretch.subspan(skipped);
    if (stretch.empty() || parts_.size() == parts_.capacity()) return;
    parts_.push_back({stretch.data(), stretch.size()});
    size_ += stretch.size();
  }

 private:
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
    if (moved_ == record_size()) end_record(completed);
    if (!may_go_on) return;
  }
}

void Channel::begin_record() {
  const Stripe& stripe = queue_.front();
  if (!cursor_) cursor_.emplace(stripe.message->buffers, stripe.begin);
  content_size_ = divide_up(stripe.size, std::max<Bytes>(1, divide_up(stripe.size, kLinkRecord)));
  head_ = stripe.message->size;
  seal_.begin_record(head_);
  segments_.resize(std::max<Bytes>(1, divide_up(content_size_, seal_.segment_size())));
  for (Bytes left = content_size_; Segment & segment : segments_) {
    left -= segment.size = std::min(left, seal_.segment_size());
    segment.content = cursor_->take(segment.size);
  }
  if (direction_ == Direction::kOut && !seal_.encrypts()) {
    segments_[0].tag = seal_.close(0, segments_[0].content, {});
  }
  moved_ = 0;
  begun_ = true;
}

// A segment that the socket takes only in part is encrypted again later. Keeping it would cost a
// buffer for every link.
bool Channel::send_some(Socket& socket) {
  alignas(64) std::array<std::byte, kLinkRecord> buffer;
  const Bytes room = segments_.size() > 1 ? socket.send_room() : record_size();
  if (room == 0) return false;
  Remainder rest(head_, moved_);
  for (std::size_t i = 0; i < segments_.size() && rest.size() < room; ++i) {
    Segment& segment = segments_[i];
    if (seal_.encrypts()) {
      const auto encrypted = std::span(buffer).subspan(i * kEncryptedSegment, segment.size);
      if (!rest.would_skip(segment.size + sizeof(Tag))) {
        segment.tag = seal_.close(i, segment.content, encrypted);
      }
      rest.add({&encrypted, 1}, segment.tag);
    } else {
      rest.add(segment.content, segment.tag);
    }
  }
  const Bytes count = socket.write(rest.parts());
  moved_ += count;
  return count == rest.size();
}

bool Channel::receive_some(Socket& socket) {
  Remainder rest(head_, moved_);
  for (Segment& segment : segments_) rest.add(segment.content, segment.tag);
  const Bytes count = socket.read(rest.parts());
  moved_ += count;
  const Bytes expected = queue_.front().message->size;
  if (moved_ >= sizeof head_ && head_ != expected) {
    throw Corrupt("a message has {} bytes where {} were expected", head_, expected);
  }
  for (std::size_t i = 0; moved_ == record_size() && i < segments_.size(); ++i) {
    if (seal_.open(i, segments_[i].content, segments_[i].tag)) continue;
    throw Corrupt("a message of {} bytes arrived damaged", expected);
  }
  return count == rest.size();
}

void Channel::end_record(std::vector<Transport::Ticket>& completed) {
  begun_ = false;
  segments_ = std::vector<Segment>();
  Stripe& stripe = queue_.front();
  stripe.size -= content_size_;
  if (stripe.size > 0) return;
  if (--stripe.message->stripes_left == 0) completed.push_back(stripe.message->ticket);
  cursor_.reset();
  queue_.pop_front();
}

}  // namespace harrow::wire
