// Who holds the other end of a connection within this host, by the kernel's own account.
#pragma once

namespace harrow::wire {

// Whether the socket at the other end of this TCP connection belongs to our own user or to root.
// False too if the kernel cannot tell. It does not block.
bool other_end_is_ours(int descriptor);

}  // namespace harrow::wire
