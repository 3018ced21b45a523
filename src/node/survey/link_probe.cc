#include "node/survey/link_probe.h"

#include <algorithm>
#include <array>
#include <exception>

#include "node/survey/tunables.h"

namespace harrow::survey {
namespace {

Bytes least_in_gang(Transport& transport, Bytes own) {
  std::vector<Bytes> all(transport.size(), own);
  for (Rank peer = 0; peer < all.size(); ++peer) {
    if (peer == transport.rank()) continue;
    transport.receive(peer, {std::as_writable_bytes(std::span(&all[peer], 1))}, 0);
    transport.send(peer, {std::as_writable_bytes(std::span(&own, 1))}, 0);
  }
  for (std::size_t open = 2 * (all.size() - 1); open > 0;) open -= transport.wait().size();
  return std::ranges::min(all);
}

}  // namespace

LinkProbe::LinkProbe(Transport& transport, Bytes buffer_bytes, Bytes round_bytes)
    : transport_(transport),
      message_bytes_(least_in_gang(transport, buffer_bytes) / transport.size()),
      round_bytes_(round_bytes),
      messages_(kTurnsAtOnce * transport.size() * message_bytes_) {}

LinkProbe::~LinkProbe() {
  if (std::uncaught_exceptions() > 0) transport_.abort();  // Messages under way use our memory.
}

void LinkProbe::meet() {
  round(1, Clock::now(), [] {});
}

Seconds LinkProbe::time_turns(Seconds duration, const std::function<void()>& work) {
  const auto start = Clock::now();
  const auto deadline = start + std::chrono::duration_cast<Clock::duration>(duration);
  double turns = 0;
  for (Round done; !done.last; turns += done.turns) done = round(message_bytes_, deadline, work);
  return Seconds(Clock::now() - start) / turns;
}

Bytes LinkProbe::bytes_per_turn() const {
  return (transport_.size() - 1) * message_bytes_;
}

double LinkProbe::time_single_links() {
  const Rank self = transport_.rank(), size = transport_.size();
  const Rank peers = std::min<Rank>(size - 1, kSingleLinks);
  const auto distance = [&](Rank turn) { return 1 + turn * (size - 1) / peers; };
  const Bytes half = messages_.size() / kTurnsAtOnce / 2;
  constexpr Transport::Ticket kSent = 0, kReceived = 1;
  for (Rank turn = 0; turn < peers; ++turn) {
    transport_.send((self + distance(turn)) % size, {std::span(messages_).first(half)}, kSent);
  }
  std::array<Rank, 2> completed{};  // By ticket.
  const auto await = [&](Transport::Ticket ticket, Rank count) {
    while (completed[ticket] < count) {
      for (const Transport::Ticket one : transport_.wait()) ++completed[one];
    }
  };
  const auto start = Clock::now();
  for (Rank turn = 0; turn < peers; ++turn) {
    transport_.receive((self + size - distance(turn)) % size, {std::span(messages_).last(half)},
                       kReceived);
    await(kReceived, turn + 1);
  }
  const Seconds time = Clock::now() - start;
  await(kSent, peers);
  return peers * half / time.count();
}

// A turn is begun once the turn kTurnsAtOnce before it is over. So all have heard of the end from
// rank 0 before they would begin a turn too many.
LinkProbe::Round LinkProbe::round(Bytes message_bytes, Clock::time_point deadline,
                                  const std::function<void()>& work) {
  constexpr std::byte kEndsRound{1}, kEndsTiming{2};
  const Rank self = transport_.rank(), size = transport_.size();
  const auto message_of = [&](Rank sender, unsigned slot) {
    return std::span(messages_).subspan((slot * size + sender) * message_bytes_, message_bytes);
  };
  const auto for_each_peer = [&](auto visit) {
    for (Rank distance = 1; distance < size; ++distance) visit((self + distance) % size);
  };
  std::array<Rank, kTurnsAtOnce> open{};  // Transfers, by slot.
  const auto receive = [&](unsigned slot) {
    open[slot] = 2 * (size - 1);
    for_each_peer([&](Rank peer) { transport_.receive(peer, {message_of(peer, slot)}, slot); });
  };
  const auto send = [&](std::uint64_t turn) {
    work();
    const unsigned slot = turn % kTurnsAtOnce;
    const bool is_full = (turn + kTurnsAtOnce + 1) * bytes_per_turn() > round_bytes_;
    message_of(self, slot)[0] = Clock::now() >= deadline ? kEndsTiming
                                : is_full                ? kEndsRound
                                                         : std::byte{};
    for_each_peer([&](Rank peer) { transport_.send(peer, {message_of(self, slot)}, slot); });
  };

  for (unsigned slot = 0; slot < kTurnsAtOnce; ++slot) receive(slot);
  Round done;
  while (done.turns < kTurnsAtOnce) send(done.turns++);
  std::byte end{};
  for (std::uint64_t turn = 0; turn < done.turns; ++turn) {
    const unsigned slot = turn % kTurnsAtOnce;
    while (open[slot] > 0) {
      for (const Transport::Ticket ticket : transport_.wait()) --open[ticket];
    }
    end |= message_of(0, slot)[0];
    if (end != std::byte{}) continue;
    receive(slot);
    send(done.turns++);
  }
  done.last = (end & kEndsTiming) != std::byte{};
  return done;
}

}  // namespace harrow::survey
