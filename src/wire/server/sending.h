// Moves a reply into a connection's stream, a little at a time and without waiting for the socket.
#pragma once

#include "wire/server/message.h"
#include "wire/server/stream.h"

namespace harrow::wire {

// Whether the socket has taken all of it.
bool is_sent(const OutgoingReply& reply, const Stream& stream);

// False if the socket has no room now. With a file it may wait for the disk, and throws Corrupt
// before the last byte if that lacks the digest expected.
bool send_some(OutgoingReply& reply, Stream& stream);

}  // namespace harrow::wire
