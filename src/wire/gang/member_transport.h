// A member's transport. For its links within a host, see host/host_links.h. Any other link is one
// or more TCP connections, its *streams*, and each member has as many threads to move their bytes
// as it has to compute.
//
// One thread copies and authenticates 1 to 3 GB/s, and a large node's link carries ten times that.
// So a large message is cut into stripes, which take the link's streams in turn, and any idle
// thread serves any stream that is ready.
//
// A member with one thread works differently, since there a wake-up costs more than a small copy.
// Posting a send moves at once whatever the socket will take, while the data is still in the
// poster's cache. On loopback the caller also reads small messages, when it polls or waits.
//
// A link's failure shows only when a transfer needs that link, so a member that has finished may
// leave before the others.
#pragma once

#include "wire/gang/formation.h"

namespace harrow::wire {

// With a `linker`, links may be missing. What is posted for one waits until it has been made.
std::unique_ptr<Transport> make_transport(const GangSpec& spec, std::vector<ProvenLink> links,
                                          std::stop_token stop,
                                          std::unique_ptr<HostPresence> presence = nullptr,
                                          std::unique_ptr<Linker> linker = nullptr);

}  // namespace harrow::wire
