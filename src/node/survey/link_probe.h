// Times a gang's links in rounds, each like an exchange: every member sends to every other, and
// goes on when it has heard from all. So the pace is that of the slowest member or link, as a
// job's is. Streams that ran freely read up to twice too high: see journal/rates.md.
#pragma once

#include <functional>

#include "base/units.h"
#include "wire/transport.h"

namespace harrow::survey {

// Every member makes the same calls in the same order. They throw GangBroken.
class LinkProbe {
 public:
  // Each turn of a round has a buffer of its own, since several may be received at once.
  LinkProbe(Transport& transport, Bytes buffer_bytes);
  ~LinkProbe();

  // Returns once all have called it.
  void meet();

  // The mean time of a round, over about `duration`. A round has several turns, and each turn
  // calls `work` before it sends.
  Seconds time_rounds(
      Seconds duration, const std::function<void()>& work = [] {});

  // What each member sends, and receives.
  Bytes bytes_per_round() const;

  // As in a multiply: bytes a second that this member gets from several peers, one after another.
  double time_single_links();

 private:
  // Returns rank 0's `last`.
  bool round(Bytes message_bytes, bool last, const std::function<void()>& work);

  Transport& transport_;
  const Bytes message_bytes_;
  std::vector<std::byte> messages_;  // By turn and sender. The first byte of each is its `last`.
};

}  // namespace harrow::survey
