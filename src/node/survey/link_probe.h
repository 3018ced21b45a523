// Times a gang's links in rounds, each like an exchange: every member sends to every other, and
// goes on when it has heard from all. So a round has the pace of the slowest member or link. Each
// member also notes its own pace, since most gangs are smaller: see journal/decisions/rates.md.
//
// Links idle at both ends of an exchange, so long ones go faster. A round is therefore as long as
// the node's own exchanges will be, or as the time allows. It goes through its buffers in *turns*.
#pragma once

#include <functional>

#include "base/units.h"
#include "wire/transport.h"

namespace harrow::survey {

// Every member makes the same calls in the same order. They throw GangBroken.
class LinkProbe {
 public:
  // Each of the turns under way has a buffer of its own. Of each size, the least in the gang
  // counts.
  LinkProbe(Transport& transport, Bytes buffer_bytes, Bytes round_bytes);
  ~LinkProbe();

  // Returns once all have called it.
  void meet();

  // The mean time of one meeting after another, over about `duration`.
  Seconds time_meetings(Seconds duration);

  // The mean time of a turn, over about `duration`. Each calls `work` before it sends.
  Seconds time_turns(
      Seconds duration, const std::function<void()>& work = [] {});

  // What each member sends, and receives.
  Bytes bytes_per_turn() const;

  // Bytes a second each way, in the latest time_turns(), until most of each round's messages had
  // come and gone. Unlike a round's whole time, that tells of this member and not of the slowest.
  double own_rate() const { return busy_bytes_ / busy_time_.count(); }

  // As in a multiply: bytes a second that this member gets from several peers, one after another.
  double time_single_links();

 private:
  void round(std::uint64_t turns, const std::function<void()>& work);

  Transport& transport_;
  const Bytes message_bytes_;
  const Bytes round_bytes_;
  std::vector<std::byte> messages_;     // By turn and sender.
  Seconds turn_time_ = Seconds::max();  // As last seen.
  Bytes busy_bytes_ = 0;
  Seconds busy_time_{};
};

}  // namespace harrow::survey
