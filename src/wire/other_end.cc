#include "wire/other_end.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <optional>

namespace harrow::wire {
namespace {

template <typename Body>
struct Message {
  nlmsghdr header;
  Body body;
};

union SocketName {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

void copy_name(const SocketName& name, __be32* ip, __be16& port) {
  const bool is_v4 = name.any.sa_family == AF_INET;
  port = is_v4 ? name.v4.sin_port : name.v6.sin6_port;
  is_v4 ? std::memcpy(ip, &name.v4.sin_addr, sizeof(in_addr))
        : std::memcpy(ip, &name.v6.sin6_addr, sizeof(in6_addr));
}

// See sock_diag(7). The kernel has answered by the time that send() returns.
std::optional<inet_diag_msg> look_up(const inet_diag_req_v2& question) {
  const int kernel = ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (kernel < 0) return std::nullopt;
  const Message<inet_diag_req_v2> request{{.nlmsg_len = sizeof request,
                                           .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                                           .nlmsg_flags = NLM_F_REQUEST},
                                          question};
  Message<inet_diag_msg> reply{};
  const bool answered = ::send(kernel, &request, sizeof request, 0) > 0 &&
                        ::recv(kernel, &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply;
  ::close(kernel);
  if (!answered || reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return std::nullopt;
  return reply.body;
}

}  // namespace

bool other_end_is_ours(int descriptor) {
  SocketName here{}, there{};
  socklen_t size = sizeof(SocketName);
  if (::getsockname(descriptor, &here.any, &size) != 0) return false;
  if (::getpeername(descriptor, &there.any, &size) != 0) return false;
  inet_diag_req_v2 question{.sdiag_family = static_cast<__u8>(here.any.sa_family),
                            .sdiag_protocol = IPPROTO_TCP,
                            .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  copy_name(there, question.id.idiag_src, question.id.idiag_sport);
  copy_name(here, question.id.idiag_dst, question.id.idiag_dport);
  const std::optional<inet_diag_msg> found = look_up(question);
  // A socket that no process holds is reported as root's.
  return found && found->idiag_state == TCP_ESTABLISHED && found->idiag_inode != 0 &&
         (found->idiag_uid == 0 || found->idiag_uid == ::geteuid());
}

}  // namespace harrow::wire
