// How two members on one host reach each other without the network: each reads the other's memory,
// and writes short notes into the other's pipe.
//
// Nobody ever writes another's memory, so a member that was paused, or has been left behind by its
// gang, can spoil nothing. And every read ends with a word that its owner erases before it lets go
// of any buffer. So a read that finds the word has seen only what was offered, and has seen it in
// the right process, even if process ids have been reused.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/checksum.h"
#include "wire/transport.h"

namespace harrow::wire {

// The same for members that have one host's name and see the same processes, and for no others.
Digest host_identity(const std::string& host);

// Where a member is found. It is sent as it lies in memory. All zeros stand for none.
struct HostCard {
  std::int32_t process = 0;
  std::int32_t inbox = 0;  // A descriptor of that process.
  std::uint64_t word_address = 0;
  std::uint64_t word = 0;

  explicit operator bool() const { return process != 0; }
};

// Closes a descriptor when it ends.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept { std::swap(number_, other.number_); }
  Descriptor& operator=(Descriptor&& other) noexcept;
  ~Descriptor();

  int number() const { return number_; }

 private:
  int number_ = -1;
};

// A member's own side, for one gang.
class HostPresence {
 public:
  explicit HostPresence(const Digest& host);  // Throws Unavailable.
  HostPresence(const HostPresence&) = delete;
  ~HostPresence() { withdraw(); }

  const Digest& host() const { return host_; }
  HostCard card() const;
  int inbox() const { return inbox_.number(); }
  // Returns how many bytes of notes there were.
  std::size_t read_notes(std::span<std::byte> into);

  // No neighbour accepts anything that it reads from now on. From any thread.
  void withdraw();

 private:
  const Digest host_;
  Descriptor inbox_;
  Descriptor kept_writer_;  // Without any, the inbox would always seem ready.
  volatile std::atomic<std::uint64_t> word_;
};

// Another member's side.
class Neighbour {
 public:
  // So many stretches on either side make one read.
  static constexpr std::size_t kMostStretches = 1023;

  // Nothing, if the system does not permit it.
  static std::optional<Neighbour> reach(const HostCard& card);

  // `from` is in the neighbour's memory. Throws Unavailable if it has withdrawn or ended, and what
  // was read is then worthless. For any thread.
  void read(const Transport::Buffers& from, const Transport::Buffers& into) const;

  // Writes all of them, which are at most PIPE_BUF bytes, or none if the pipe is full.
  bool write_notes(std::span<const std::byte> notes);
  int inbox() const { return inbox_.number(); }

 private:
  explicit Neighbour(const HostCard& card) : card_(card) {}

  HostCard card_;
  Descriptor inbox_;
};

}  // namespace harrow::wire
