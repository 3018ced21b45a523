// Times this node's links, with messages as large as real work sends. Heartbeats and roll calls are
// small, and get through a link that drops full packets, loses a quarter of all, or only trickles.
//
// A test disturbs nothing, so it can be made on a mere suspicion. coordinator/bad_links.h judges
// it.
#pragma once

#include "schedule/messages.h"
#include "schedule/node_parts.h"

namespace harrow::schedule {

// Before server.start().
void answer_link_tests(const NodeParts& parts);

// Up to kWitnesses live nodes at random, none of which is this one or in `gang`. None if the ledger
// does not answer.
std::vector<Peer> choose_witnesses(const NodeParts& parts, std::span<const Borrowed> gang);

// The links from this node to each of these, and to itself. If most witnesses are slow to reach,
// also some links between those, which show whether all the network is slow. A peer that refuses to
// take part is left out. Throws Unavailable when stopped.
std::vector<LinkTime> test_links(const NodeParts& parts, std::vector<Peer> peers,
                                 const std::vector<Peer>& witnesses, std::stop_token stop);

}  // namespace harrow::schedule
