// An etcd member's identity, and where it listens.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "wire/address.h"

namespace harrow {

// Never reused: a node that becomes a voter again is a new member.
using MemberId = Id<struct MemberTag, std::uint64_t>;

// A position in etcd's Raft log.
using LogIndex = std::uint64_t;

struct Member {
  MemberId id;
  Address node;  // The HTTP address of the node that runs it.
  // Random, and part of its peer URL. A joining etcd finds its own id by looking up that URL at any
  // peer, and without this a stale peer would hand it the id of its predecessor on the same node.
  std::uint64_t tag = 0;
  bool learner = false;
  // Its peer URL leads nowhere, and fails at once. It is a member like any other, and can still
  // exchange messages over the connections that it opens itself.
  bool bypassed = false;

  bool operator==(const Member&) const = default;
};

using Members = std::vector<Member>;  // By id.

std::vector<Address> etcd_addresses(const Address& node);
Address client_address(const Address& node);
std::string client_url(const Address& node);
std::string peer_url(const Address& node);
std::string tagged_peer_url(const Member& member);

// The inverse of tagged_peer_url. Throws Corrupt.
Member member_at(MemberId id, const std::string& tagged_url);

// Null if there is none.
const Member* find_member(const Members& members, MemberId id);
const Member* find_member(const Members& members, const Address& node);

Members voters_among(Members members);

constexpr std::size_t quorum_of(std::size_t voters) {
  return voters / 2 + 1;
}

}  // namespace harrow
