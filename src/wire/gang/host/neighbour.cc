#include "wire/gang/host/neighbour.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <boost/container/static_vector.hpp>
#include <climits>
#include <filesystem>
#include <fstream>

#include "base/random.h"

namespace harrow::wire {

Digest host_identity(const std::string& host) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code unknown;
  const std::string processes = std::filesystem::read_symlink("/proc/self/ns/pid", unknown);
  return digest(bytes_of(fmt::format("{}\n{}\n{}", host, boot, processes)));
}

Descriptor& Descriptor::operator=(Descriptor&& other) noexcept {
  std::swap(number_, other.number_);
  return *this;
}

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

HostPresence::HostPresence(const Digest& host) : host_(host), word_(random_word() | 1) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    throw Unavailable("cannot make a pipe: {}", std::generic_category().message(errno));
  }
  inbox_ = Descriptor(ends[0]);
  kept_writer_ = Descriptor(ends[1]);
}

// A card has the word inverted, so that a stray copy of it cannot pass for the word itself.
HostCard HostPresence::card() const {
  return {::getpid(), inbox(), reinterpret_cast<std::uintptr_t>(&word_), ~word_.load()};
}

std::size_t HostPresence::read_notes(std::span<std::byte> into) {
  return std::max<ssize_t>(::read(inbox(), into.data(), into.size()), 0);
}

// An exchange, since no later write to a buffer may be seen before it.
void HostPresence::withdraw() {
  word_.exchange(0);
}

std::optional<Neighbour> Neighbour::reach(const HostCard& card) try {
  Neighbour neighbour(card);
  neighbour.read({}, {});
  // As a reader too, so that writing raises no signal once the neighbour has gone.
  const std::string inbox = fmt::format("/proc/{}/fd/{}", card.process, card.inbox);
  std::error_code unknown;
  const bool proc_is_ours =
      std::filesystem::read_symlink("/proc/self", unknown) == std::to_string(::getpid());
  if (!proc_is_ours) return std::nullopt;
  neighbour.inbox_ = Descriptor(::open(inbox.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (neighbour.inbox() < 0) return std::nullopt;
  neighbour.read({}, {});  // So the descriptor was still its inbox.
  return neighbour;
} catch (const Unavailable&) {
  return std::nullopt;
}

// The kernel finds the process once, and copies the stretches in order, locking between them.
void Neighbour::read(const Transport::Buffers& from, const Transport::Buffers& into) const {
  static_assert(kMostStretches < IOV_MAX);
  boost::container::static_vector<iovec, kMostStretches + 1> theirs, ours;
  std::uint64_t word = 0;
  ssize_t size = sizeof word;
  for (const auto stretch : from) theirs.push_back({stretch.data(), stretch.size()});
  for (const auto stretch : into) {
    ours.push_back({stretch.data(), stretch.size()});
    size += stretch.size();
  }
  theirs.push_back({std::bit_cast<void*>(card_.word_address), sizeof word});
  ours.push_back({&word, sizeof word});
  const ssize_t count =
      ::process_vm_readv(card_.process, ours.data(), ours.size(), theirs.data(), theirs.size(), 0);
  if (count == size && word == ~card_.word) return;
  const int error = count < 0 ? errno : EFAULT;
  if (count == size || error == ESRCH || (error == EFAULT && from.empty())) {
    throw Unavailable("it has left the gang");
  }
  if (!from.empty()) read({}, {});  // One that has left may have freed the message too.
  throw Unavailable("its memory cannot be read: {}", std::generic_category().message(error));
}

bool Neighbour::write_notes(std::span<const std::byte> notes) {
  HARROW_CHECK(notes.size() <= PIPE_BUF);
  if (::write(inbox(), notes.data(), notes.size()) >= 0) return true;
  if (errno == EAGAIN) return false;
  throw Unavailable("cannot write to its pipe: {}", std::generic_category().message(errno));
}

}  // namespace harrow::wire
