#include "wire/gloo_transport.h"

#include <gloo/transport/context.h>
#include <gloo/transport/tcp/device.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <deque>
#include <thread>
#include <utility>

#include "base/checksum.h"

namespace harrow::wire {
namespace {

// Gloo cannot poll, waits on one buffer at a time, and remembers only the last peer that completed
// on it. So each peer and direction has a buffer that spans the address space, and a thread that
// waits on it. Gloo has no scatter/gather, so a message of several stretches goes through a copy.
// Its checksum follows as a message of its own.
class GlooTransport : public Transport {
 public:
  GlooTransport(Rank rank, Rank size, const std::string& own_ip, std::uint64_t key,
                const Rendezvous& rendezvous)
      : key_(key) {
    gloo::transport::tcp::attr where;
    where.hostname = own_ip;
    device_ = gloo::transport::tcp::CreateDevice(where);
    context_ = device_->createContext(rank, size);
    context_->setTimeout(std::chrono::seconds(20));
    GlooAddresses addresses(size);
    for (Rank peer = 0; peer < size; ++peer) {
      if (peer != rank) addresses[peer] = context_->createPair(peer)->address().bytes();
    }
    addresses = rendezvous(std::move(addresses));
    for (Rank peer = 0; peer < size; ++peer) {
      if (peer != rank) context_->getPair(peer)->connect(addresses[peer]);
    }
    for (Rank index = 0; index < 2 * size; ++index) {
      Side& side = sides_.emplace_back(index % 2 == 0);
      side.buffer = context_->createUnboundBuffer(nullptr, std::size_t{1} << 62);
      if (index / 2 != rank) side.thread = std::jthread([this, &side] { collect(side); });
    }
  }

  ~GlooTransport() override {
    abort();
    for (Side& side : sides_) side.thread = {};
  }

  Rank rank() const override { return context_->rank; }
  Rank size() const override { return context_->size; }

  void send(Rank to, Buffers buffers, Ticket ticket) override {
    Side& side = sides_[2 * to + 1];
    Message& message = enqueue(side, std::move(buffers), ticket);
    std::byte* staged = message.copy.get();
    for (const auto& stretch : message.buffers) {
      if (staged) staged = std::ranges::copy(stretch, staged).out;
    }
    message.sum = checksum(message.content, key_);
    side.buffer->send(to, 0, offset_of(message.content.data()), message.content.size());
    side.buffer->send(to, 0, offset_of(&message.sum), sizeof message.sum);
  }

  void receive(Rank from, Buffers buffers, Ticket ticket) override {
    Side& side = sides_[2 * from];
    Message& message = enqueue(side, std::move(buffers), ticket);
    side.buffer->recv(from, 0, offset_of(message.content.data()), message.content.size());
    side.buffer->recv(from, 0, offset_of(&message.sum), sizeof message.sum);
  }

  std::vector<Ticket> poll() override {
    const std::lock_guard lock(mutex_);
    if (broken_) throw *broken_;
    return std::exchange(completed_, {});
  }

  std::vector<Ticket> wait() override {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return broken_ || !completed_.empty(); });
    lock.unlock();
    return poll();
  }

  void abort() override {
    fail("the gang was aborted");
    for (Side& side : sides_) {
      side.buffer->abortWaitSend();
      side.buffer->abortWaitRecv();
    }
    for (Rank peer = 0; peer < size(); ++peer) {
      if (peer != rank()) context_->getPair(peer)->close();
    }
  }

 private:
  struct Message {
    Buffers buffers;
    Ticket ticket;
    std::unique_ptr<std::byte[]> copy;
    std::span<std::byte> content;
    Checksum sum = 0;
    int parts_left = 2;
  };

  struct Side {
    bool incoming;
    std::unique_ptr<gloo::transport::UnboundBuffer> buffer;
    std::deque<Message> queue;
    std::jthread thread;
  };

  static std::size_t offset_of(const void* place) { return reinterpret_cast<std::size_t>(place); }

  Message& enqueue(Side& side, Buffers buffers, Ticket ticket) {
    Message message{std::move(buffers), ticket};
    message.content = message.buffers.front();
    if (message.buffers.size() > 1) {
      std::size_t size = 0;
      for (const auto& stretch : message.buffers) size += stretch.size();
      message.copy = std::make_unique_for_overwrite<std::byte[]>(size);
      message.content = {message.copy.get(), size};
    }
    const std::lock_guard lock(mutex_);
    return side.queue.emplace_back(std::move(message));
  }

  void collect(Side& side) {
    constexpr std::chrono::hours kForever(24);
    try {
      while (side.incoming ? side.buffer->waitRecv(kForever) : side.buffer->waitSend(kForever)) {
        std::unique_lock lock(mutex_);
        HARROW_CHECK(!side.queue.empty());
        if (--side.queue.front().parts_left > 0) continue;
        const Message message = std::move(side.queue.front());
        side.queue.pop_front();
        lock.unlock();
        if (side.incoming) deliver(message);
        lock.lock();
        completed_.push_back(message.ticket);
        changed_.notify_all();
      }
    } catch (const std::exception& error) {
      fail(error.what());
    }
  }

  void deliver(const Message& message) const {
    if (checksum(message.content, key_) != message.sum) throw Corrupt("a message arrived damaged");
    const std::byte* staged = message.copy.get();
    for (const auto& stretch : message.buffers) {
      if (!staged) return;
      std::memcpy(stretch.data(), staged, stretch.size());
      staged += stretch.size();
    }
  }

  void fail(std::string_view reason) {
    const std::lock_guard lock(mutex_);
    if (!broken_) broken_ = GangBroken("{}", reason);
    changed_.notify_all();
  }

  const std::uint64_t key_;
  std::shared_ptr<gloo::transport::Device> device_;
  std::shared_ptr<gloo::transport::Context> context_;
  std::deque<Side> sides_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Ticket> completed_;
  std::optional<GangBroken> broken_;
};

}  // namespace

std::unique_ptr<Transport> make_gloo_transport(Rank rank, Rank size, const std::string& own_ip,
                                               std::uint64_t key, const Rendezvous& rendezvous) {
  return std::make_unique<GlooTransport>(rank, size, own_ip, key, rendezvous);
}

}  // namespace harrow::wire
