#include "wire/pacing/send_limiter.h"

#include <arpa/inet.h>
#include <linux/tcp.h>
#include <sys/socket.h>

#include <utility>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

bool is_on_loopback(int descriptor) {
  union {
    sockaddr any;
    sockaddr_in four;
    sockaddr_in6 six;
  } peer{};
  socklen_t size = sizeof peer;
  ::getpeername(descriptor, &peer.any, &size);
  if (peer.any.sa_family == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&peer.six.sin6_addr);
  return ntohl(peer.four.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

std::vector<int> without_loopback(std::vector<int> descriptors) {
  std::erase_if(descriptors, is_on_loopback);
  return descriptors;
}

Delivery delivery_of(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  // TCP repeats a packet whose answer is merely late, and then hears that it had arrived after all.
  const std::uint32_t needless = info.tcpi_dsack_dups;
  using Microseconds = std::chrono::microseconds;
  return {.bytes = info.tcpi_bytes_acked,
          .round_trip = Microseconds(info.tcpi_rtt),
          .least_round_trip = Microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          .packets_lost = info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, needless),
          .busy = Microseconds(info.tcpi_busy_time - info.tcpi_rwnd_limited)};
}

}  // namespace

SendLimiter::SendLimiter(std::vector<int> descriptors, Bytes largest_window)
    : descriptors_(without_loopback(std::move(descriptors))),
      windows_(descriptors_.size(), largest_window),
      applied_(descriptors_.size()) {
  apply_windows();
}

void SendLimiter::add(int descriptor) {
  if (is_on_loopback(descriptor)) return;
  descriptors_.push_back(descriptor);
  windows_.add_link();
  applied_.push_back(0);
  apply_windows();
}

void SendLimiter::adjust_if_due() {
  if (descriptors_.empty() || Clock::now() - measured_at_ < kSendWindowPeriod) return;
  std::vector<Delivery> totals;
  for (const int descriptor : descriptors_) totals.push_back(delivery_of(descriptor));
  const Clock::time_point now = Clock::now();
  windows_.update(totals, now - std::exchange(measured_at_, now));
  apply_windows();
}

void SendLimiter::apply_windows() {
  for (std::size_t i = 0; i < descriptors_.size(); ++i) {
    if (std::exchange(applied_[i], windows_.of(i)) == windows_.of(i)) continue;
    const int half = applied_[i] / 2;  // The kernel doubles what it is asked for.
    ::setsockopt(descriptors_[i], SOL_SOCKET, SO_SNDBUF, &half, sizeof half);
  }
}

}  // namespace harrow::wire
