#include "node/survey/link_probe.h"

#include <algorithm>
#include <array>
#include <exception>

#include "node/survey/tunables.h"

namespace harrow::survey {
namespace {

std::uint64_t least_in_gang(Transport& transport, std::uint64_t own) {
  std::vector<std::uint64_t> all(transport.size(), own);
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
  least_in_gang(transport_, 0);
}

Seconds LinkProbe::time_meetings(Seconds duration) {
  meet();
  const auto start = Clock::now();
  std::uint64_t meetings = 1;
  while (least_in_gang(transport_, Clock::now() - start < duration)) ++meetings;
  return Seconds(Clock::now() - start) / meetings;
}

Seconds LinkProbe::time_turns(Seconds duration, const std::function<void()>& work) {
  busy_bytes_ = 0;
  busy_time_ = {};
  const auto start = Clock::now();
  for (std::uint64_t done = 0;;) {
    const Seconds spent = Clock::now() - start;
    const double most = round_bytes_ / bytes_per_turn();
    const double fitting = std::min((duration - spent) / turn_time_, most);
    const bool enough = done > 0 && spent >= duration - kTurnsAtOnce * turn_time_;
    const std::uint64_t turns =
        least_in_gang(transport_, enough ? 0 : std::max<double>(fitting, kTurnsAtOnce));
    if (turns == 0) return turn_time_ = Seconds(Clock::now() - start) / done;
    round(turns, work);
    done += turns;
    turn_time_ = Seconds(Clock::now() - start) / done;
  }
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

// Each link goes at its own pace until the round's end. In lockstep, every packet that had to be
// sent again would stop them all, which it does not in an exchange.
void LinkProbe::round(std::uint64_t turns, const std::function<void()>& work) {
  const Rank self = transport_.rank(), size = transport_.size();
  // A ticket is the number of its buffer. All sends share one.
  const auto buffer = [&](Transport::Ticket number) -> Transport::Buffers {
    return {std::span(messages_).subspan(number * message_bytes_, message_bytes_)};
  };
  const auto for_each_peer = [&](auto visit) {
    for (Rank distance = 1; distance < size; ++distance) visit((self + distance) % size);
  };
  std::vector<std::uint64_t> posted(size);
  const auto receive_into = [&](Transport::Ticket number) {
    const Rank peer = number % size;
    if (peer != self && posted[peer]++ < turns) transport_.receive(peer, buffer(number), number);
  };
  std::uint64_t open = 2 * turns * (size - 1);
  const std::uint64_t all = open;
  const auto start = Clock::now();
  bool is_busy = true;
  const auto take = [&](const std::vector<Transport::Ticket>& completed) {
    open -= completed.size();
    if (is_busy && all - open >= kBusyShareOfRound * all) {
      is_busy = false;
      busy_bytes_ += (all - open) * message_bytes_ / 2;
      busy_time_ += Clock::now() - start;
    }
    std::ranges::for_each(completed, receive_into);
  };

  for (unsigned turn = 0; turn < kTurnsAtOnce; ++turn) {
    for_each_peer([&](Rank peer) { receive_into(turn * size + peer); });
  }
  for (std::uint64_t turn = 0; turn < turns; ++turn) {
    work();
    for_each_peer([&](Rank peer) { transport_.send(peer, buffer(self), self); });
    take(transport_.poll());
  }
  while (open > 0) take(transport_.wait());
}

}  // namespace harrow::survey
