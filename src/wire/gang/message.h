// A message that has been posted, and the parts in which it moves.
#pragma once

#include <atomic>
#include <memory>

#include "wire/transport.h"

namespace harrow::wire {

inline Bytes size_of(const Transport::Buffers& buffers) {
  Bytes size = 0;
  for (const std::span<std::byte> buffer : buffers) size += buffer.size();
  return size;
}

inline Corrupt wrong_length(Bytes size, Bytes expected) {
  return Corrupt("a message has {} bytes where {} were expected", size, expected);
}

struct Message {
  Transport::Buffers buffers;
  Transport::Ticket ticket = 0;
  Bytes size = 0;
  std::atomic<std::size_t> stripes_left = 0;
};

// A message, or one of the consecutive parts into which a large one is cut to travel on several
// streams at once.
struct Stripe {
  std::shared_ptr<Message> message;
  Bytes begin = 0;  // Within the message.
  Bytes size = 0;
};

// Goes once through a message's buffers, which must outlive it.
class BufferCursor {
 public:
  BufferCursor(const Transport::Buffers& buffers, Bytes begin) : next_(buffers.data()) {
    walk(begin, [](std::span<std::byte>) {});
  }

  // Calls `visit` with each stretch of the next `size` bytes.
  template <typename Visit>
  void walk(Bytes size, Visit visit) {
    while (size > 0) {
      if (rest_.empty()) rest_ = *next_++;
      const Bytes count = std::min<Bytes>(size, rest_.size());
      visit(rest_.first(count));
      rest_ = rest_.subspan(count);
      size -= count;
    }
  }

  // How many of the next `size` bytes lie in so many stretches.
  Bytes size_within(Bytes size, std::size_t stretches) const {
    Bytes found = rest_.size();
    for (std::size_t i = 0; i + 1 < stretches && found < size; ++i) found += next_[i].size();
    return std::min(found, size);
  }

  Transport::Buffers take(Bytes size) {
    std::size_t count = 0;
    BufferCursor(*this).walk(size, [&](std::span<std::byte>) { ++count; });
    Transport::Buffers taken;
    taken.reserve(count);
    walk(size, [&](std::span<std::byte> stretch) { taken.push_back(stretch); });
    return taken;
  }

 private:
  const std::span<std::byte>* next_;
  std::span<std::byte> rest_;
};

}  // namespace harrow::wire
