// One member's links to the rest of its gang. This is the seam where RDMA would come in.
//
// Sends to a member meet its receives in the order posted, though they may complete in another.
// The receiver knows each message's length.
// Messages move straight from and into the caller's memory: large ones in the background, while a
// small one may be read only when its receiver next polls or waits. A message waits at its sender
// until a receive is posted for it, without holding up other peers or the other direction. A
// message that completes is intact and comes from this gang's epoch; otherwise the gang breaks.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/units.h"

namespace harrow {

// The gang was aborted or lost a member. It cannot be used again.
class GangBroken : public Unavailable {
 public:
  using Unavailable::Unavailable;

  // The member whose link failed first, if known. It is a hint: that member may be healthy, and
  // have left because of another.
  std::optional<Rank> peer;
  // That link delivered damaged bytes, so the fault is certainly at one of its ends.
  bool damaged = false;
};

// A wide gang makes each link only when it is needed, so no step should use them all in passing.
constexpr bool is_wide(Rank gang_size) {
  return gang_size > 32;
}

class Transport {
 public:
  using Ticket = std::uint64_t;  // The caller's name for a transfer.
  // The stretches of one message, never empty. The two ends may cut it differently.
  using Buffers = std::vector<std::span<std::byte>>;

  virtual ~Transport() = default;

  virtual Rank rank() const = 0;
  virtual Rank size() const = 0;

  // Never to or from oneself. The buffers stay in use until the ticket is returned, or abort() is.
  virtual void send(Rank to, Buffers buffers, Ticket ticket) = 0;
  virtual void receive(Rank from, Buffers buffers, Ticket ticket) = 0;

  // The transfers completed since the last call. `wait` sleeps until there is one. Both throw
  // GangBroken.
  virtual std::vector<Ticket> poll() = 0;
  virtual std::vector<Ticket> wait() = 0;

  // Whether the link to a peer copies from memory to memory, on the caller's own cores. It is known
  // once a transfer with that peer has completed.
  virtual bool is_within_host(Rank peer) const = 0;

  // When bytes last came from a peer, if any have. From any thread.
  virtual Clock::time_point heard_at(Rank peer) const = 0;

  // From any thread, at any time. When it returns, no buffer will be touched again.
  virtual void abort() = 0;
};

}  // namespace harrow
