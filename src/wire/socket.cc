#include "wire/socket.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <cmath>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "base/read_ahead.h"

namespace harrow {
namespace {

using Endpoint = boost::asio::ip::tcp::endpoint;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

[[noreturn]] void fail(std::string_view action) {
  throw Unavailable("cannot {}: {}", action, std::generic_category().message(errno));
}

Endpoint endpoint_of(const Address& address) {
  boost::system::error_code error;
  const auto ip = boost::asio::ip::make_address(address.ip, error);
  if (error) throw Unavailable("'{}' is not a numeric IP address", address.ip);
  return {ip, address.port};
}

int open_for(const Endpoint& endpoint) {
  const int descriptor = ::socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0);
  if (descriptor < 0) fail("open a socket");
  // BBR, the default on some systems, paces packets with a timer, though on loopback nothing can
  // congest. Reno is the one that every user may choose. Accepted sockets inherit it.
  constexpr std::string_view kUnpaced = "reno";
  if (endpoint.address().is_loopback()) {
    ::setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
  }
  return descriptor;
}

std::size_t moved(ssize_t count) {
  if (count > 0) return count;
  if (count == 0) throw Unavailable("the other end closed the connection");
  if (errno == EAGAIN || errno == EINTR) return 0;
  fail("use the connection");
}

msghdr message_of(std::span<const iovec> parts) {
  return {.msg_iov = const_cast<iovec*>(parts.data()), .msg_iovlen = parts.size()};
}

}  // namespace

Socket Socket::listen(const Address& address) {
  const Endpoint endpoint = endpoint_of(address);
  Socket socket(open_for(endpoint));
  socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  socket.set_option(IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  if (::bind(socket.descriptor_, endpoint.data(), endpoint.size()) != 0 ||
      ::listen(socket.descriptor_, SOMAXCONN) != 0) {
    fail("listen on " + address.text());
  }
  return socket;
}

bool Socket::is_taken(const Address& address) {
  const Endpoint endpoint = endpoint_of(address);
  Socket socket(open_for(endpoint));
  socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  return ::bind(socket.descriptor_, endpoint.data(), endpoint.size()) != 0 && errno == EADDRINUSE;
}

Socket Socket::connect(const std::string& source_ip, const Address& to) {
  const Endpoint source = endpoint_of({source_ip, 0});
  const Endpoint target = endpoint_of(to);
  Socket socket(open_for(target));
  socket.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Leaves the port to connect(), which can use one port for many peers.
  socket.set_option(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  if (::bind(socket.descriptor_, source.data(), source.size()) != 0) fail("send from " + source_ip);
  if (::connect(socket.descriptor_, target.data(), target.size()) != 0 && errno != EINPROGRESS) {
    fail("connect to " + to.text());
  }
  return socket;
}

Socket::Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}

Socket& Socket::operator=(Socket&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

Socket::~Socket() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

std::uint16_t Socket::local_port() const {
  Endpoint endpoint;
  socklen_t size = endpoint.capacity();
  if (::getsockname(descriptor_, endpoint.data(), &size) != 0) fail("name a socket");
  return endpoint.port();
}

std::string Socket::remote_ip() const {
  Endpoint endpoint;
  socklen_t size = endpoint.capacity();
  if (::getpeername(descriptor_, endpoint.data(), &size) != 0) fail("name a socket's other end");
  return endpoint.address().to_string();
}

std::optional<Socket> Socket::accept() {
  const int accepted = ::accept4(descriptor_, nullptr, nullptr, kSocketFlags);
  if (accepted >= 0) return Socket(accepted);
  if (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED) return std::nullopt;
  fail("accept a connection");
}

std::size_t Socket::read(std::span<std::byte> into) {
  return moved(::recv(descriptor_, into.data(), into.size(), 0));
}

std::size_t Socket::read(std::span<const iovec> into) {
  msghdr message = message_of(into);
  return moved(::recvmsg(descriptor_, &message, 0));
}

std::size_t Socket::peek(std::span<std::byte> into) {
  return moved(::recv(descriptor_, into.data(), into.size(), MSG_PEEK));
}

std::size_t Socket::write(std::span<const std::byte> from) {
  return moved(::send(descriptor_, from.data(), from.size(), MSG_NOSIGNAL));
}

std::size_t Socket::write(std::span<const iovec> from) {
  const msghdr message = message_of(from);
  return moved(::sendmsg(descriptor_, &message, MSG_NOSIGNAL));
}

std::size_t Socket::write(const File& file, Bytes offset, Bytes size) {
  size = std::min(size, MiB);  // Or it would wait for the disk to read far ahead of the socket.
  prepare_to_read(file, offset, size);
  off_t position = offset;
  return moved(::sendfile(descriptor_, file.descriptor(), &position, size));
}

bool Socket::wait(Direction direction, Seconds patience) const {
  const short events = direction == Direction::kIn ? POLLIN : POLLOUT;
  pollfd entry{.fd = descriptor_, .events = events};
  return ::poll(&entry, 1, std::ceil(std::max(patience.count(), 0.0) * 1000)) > 0;
}

bool Socket::was_refused() const {
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(descriptor_, SOL_SOCKET, SO_ERROR, &error, &size);
  return error == ECONNREFUSED;
}

bool Socket::peer_has_closed() const {
  pollfd entry{.fd = descriptor_, .events = POLLRDHUP};
  return ::poll(&entry, 1, 0) > 0;
}

void Socket::finish_writing() {
  ::shutdown(descriptor_, SHUT_WR);
}

void Socket::acknowledge() {
  set_option(IPPROTO_TCP, TCP_QUICKACK, 1);
}

void Socket::limit_buffers(Bytes size) {
  // The kernel doubles what it is asked for.
  set_option(SOL_SOCKET, SO_SNDBUF, size / 2);
  set_option(SOL_SOCKET, SO_RCVBUF, size / 2);
}

Bytes Socket::send_room() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  if (::getsockopt(descriptor_, SOL_SOCKET, SO_MEMINFO, memory.data(), &size) != 0)
    return UINT32_MAX;
  const Bytes buffer = memory[SK_MEMINFO_SNDBUF];
  return buffer - std::min<Bytes>(buffer, memory[SK_MEMINFO_WMEM_QUEUED]);
}

void Socket::limit_backoff(Seconds longest) {
  constexpr int kTcpRtoMaxMs = 44;  // Older headers lack it.
  set_option(IPPROTO_TCP, kTcpRtoMaxMs, 1000 * longest.count());
}

void Socket::set_option(int level, int name, int value) {
  // All of ours only tune, so a kernel that lacks one is no reason to stop.
  ::setsockopt(descriptor_, level, name, &value, sizeof value);
}

}  // namespace harrow
