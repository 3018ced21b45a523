// A TCP socket that never blocks, and that child processes do not inherit.
#pragma once

#include <sys/uio.h>

#include <optional>
#include <span>

#include "base/file.h"
#include "wire/address.h"

namespace harrow {

enum class Direction { kIn, kOut };

// Failures throw Unavailable, as does reading once the other end has closed.
class Socket {
 public:
  Socket() = default;
  static Socket listen(const Address& address);
  static bool is_taken(const Address& address);  // By another that listens there.
  // Only begins to connect: a failure shows in the first read or write.
  static Socket connect(const std::string& source_ip, const Address& to);

  Socket(Socket&& other) noexcept;
  Socket& operator=(Socket&& other) noexcept;
  ~Socket();

  int descriptor() const { return descriptor_; }
  std::uint16_t local_port() const;
  std::string remote_ip() const;

  std::optional<Socket> accept();

  // These return how many bytes moved: 0 means "not now".
  std::size_t read(std::span<std::byte> into);
  std::size_t read(std::span<const iovec> into);
  std::size_t peek(std::span<std::byte> into);
  std::size_t write(std::span<const std::byte> from);
  std::size_t write(std::span<const iovec> from);
  // The calling thread must have SIGPIPE blocked.
  std::size_t write(const File& file, Bytes offset, Bytes size);

  // Whether it became ready, or failed, within `patience`.
  bool wait(Direction direction, Seconds patience) const;

  // Whether connecting has failed because nothing listens there. Ask once, when it is ready.
  bool was_refused() const;
  // Whether the other end has closed or reset the connection, even if data is still unread.
  bool peer_has_closed() const;

  void finish_writing();
  // For when no reply will soon carry the acknowledgement, and the other end may be waiting for it.
  void acknowledge();
  // Bounds the kernel's memory for this socket, in each direction.
  void limit_buffers(Bytes size);
  // About how much a write would take now.
  Bytes send_room() const;
  // Bounds TCP's wait before it sends a packet again. Kernels before 6.15 ignore this.
  void limit_backoff(Seconds longest);

 private:
  explicit Socket(int descriptor) : descriptor_(descriptor) {}
  void set_option(int level, int name, int value);

  int descriptor_ = -1;
};

}  // namespace harrow
