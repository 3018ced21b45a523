#include "ledger/etcd/member.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

constexpr std::string_view kScheme = "https://";
// To etcd, the address is then the name of a socket file, and there is none.
constexpr std::string_view kDeadEndScheme = "unixs://";
static_assert(kScheme.size() == kDeadEndScheme.size());

Address shifted(Address address, int offset) {
  const int port = address.port + offset;
  if (port <= 0 || port > 65535) {
    throw Refused("the port of {} leaves no room for etcd at {} from it; choose a lower one",
                  address.text(), offset);
  }
  address.port = port;
  return address;
}

}  // namespace

std::vector<Address> etcd_addresses(const Address& node) {
  return {shifted(node, kClientPortOffset), shifted(node, kPeerPortOffset)};
}

Address client_address(const Address& node) {
  return shifted(node, kClientPortOffset);
}

std::string client_url(const Address& node) {
  return fmt::format("{}{}", kScheme, shifted(node, kClientPortOffset).text());
}

std::string peer_url(const Address& node) {
  return fmt::format("{}{}", kScheme, shifted(node, kPeerPortOffset).text());
}

std::string tagged_peer_url(const Member& member) {
  return fmt::format("{}{:x}@{}", member.bypassed ? kDeadEndScheme : kScheme, member.tag,
                     shifted(member.node, kPeerPortOffset).text());
}

Member member_at(MemberId id, const std::string& tagged_url) {
  const std::size_t at = tagged_url.find('@');
  const bool bypassed = tagged_url.starts_with(kDeadEndScheme);
  if (!(bypassed || tagged_url.starts_with(kScheme)) || at == std::string::npos) {
    throw Corrupt("the etcd member at '{}' was not added by Harrow", tagged_url);
  }
  Member member{id, shifted(Address::parse(tagged_url.substr(at + 1)), -kPeerPortOffset)};
  std::from_chars(&tagged_url[kScheme.size()], &tagged_url[at], member.tag, 16);
  member.bypassed = bypassed;
  return member;
}

const Member* find_member(const Members& members, MemberId id) {
  const auto found = std::ranges::find(members, id, &Member::id);
  return found == members.end() ? nullptr : &*found;
}

const Member* find_member(const Members& members, const Address& node) {
  const auto found = std::ranges::find(members, node, &Member::node);
  return found == members.end() ? nullptr : &*found;
}

Members voters_among(Members members) {
  std::erase_if(members, [](const Member& member) { return member.learner; });
  return members;
}

}  // namespace harrow
