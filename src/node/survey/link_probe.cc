#include "node/survey/link_probe.h"

#include <array>
#include <exception>

#include "node/survey/tunables.h"

namespace harrow::survey {

LinkProbe::LinkProbe(Transport& transport, Bytes buffer_bytes)
    : transport_(transport),
      message_bytes_(buffer_bytes / transport.size()),
      messages_(kTurnsPerRound * buffer_bytes) {}

LinkProbe::~LinkProbe() {
  if (std::uncaught_exceptions() > 0) transport_.abort();  // Messages under way use our memory.
}

void LinkProbe::meet() {
  round(1, false, [] {});
}

Seconds LinkProbe::time_rounds(Seconds duration, const std::function<void()>& work) {
  const auto start = Clock::now();
  double rounds = 1;
  while (!round(message_bytes_, Clock::now() - start >= duration, work)) ++rounds;
  return Seconds(Clock::now() - start) / rounds;
}

Bytes LinkProbe::bytes_per_round() const {
  return kTurnsPerRound * (transport_.size() - 1) * message_bytes_;
}

double LinkProbe::time_single_links() {
  const Rank self = transport_.rank(), size = transport_.size();
  const Rank peers = std::min<Rank>(size - 1, kSingleLinks);
  const auto distance = [&](Rank turn) { return 1 + turn * (size - 1) / peers; };
  const Bytes half = messages_.size() / kTurnsPerRound / 2;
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

bool LinkProbe::round(Bytes message_bytes, bool last, const std::function<void()>& work) {
  const Rank self = transport_.rank(), size = transport_.size();
  const auto message_of = [&](Rank sender, unsigned turn) -> Transport::Buffers {
    return {std::span(messages_).subspan((turn * size + sender) * message_bytes_, message_bytes)};
  };
  const auto for_each_peer = [&](auto visit) {
    for (Rank distance = 1; distance < size; ++distance) visit((self + distance) % size);
  };
  messages_[self * message_bytes_] = std::byte{last};
  for (unsigned turn = 0; turn < kTurnsPerRound; ++turn) {
    for_each_peer([&](Rank peer) { transport_.receive(peer, message_of(peer, turn), 0); });
  }
  for (unsigned turn = 0; turn < kTurnsPerRound; ++turn) {
    work();
    for_each_peer([&](Rank peer) { transport_.send(peer, message_of(self, 0), 0); });
  }
  for (std::size_t open = 2 * kTurnsPerRound * (size - 1); open > 0;) {
    open -= transport_.wait().size();
  }
  return messages_[0] != std::byte{0};
}

}  // namespace harrow::survey
