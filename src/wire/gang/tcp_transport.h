// The gang's transport over TCP: one connection for each pair, and one thread for each member.
//
// Posting a send moves at once whatever the socket will take, while the data is still in the
// poster's cache. On loopback the caller also reads small messages, when it polls or waits, so that
// their arrival wakes nobody. The thread moves the rest.
//
// A link's failure shows only when a transfer needs that link, so a member that has finished may
// leave before the others.
#pragma once

#include "wire/gang/formation.h"

namespace harrow::wire {

std::unique_ptr<Transport> make_tcp_transport(const GangSpec& spec, std::vector<ProvenLink> links,
                                              std::stop_token stop);

}  // namespace harrow::wire
