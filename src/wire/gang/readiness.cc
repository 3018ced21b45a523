#include "wire/gang/readiness.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <span>
#include <system_error>

#include "base/error.h"
#include "base/seats/seat.h"

namespace harrow::wire {
namespace {

constexpr StreamNumber kWakeup = ~StreamNumber{0};

int checked(int result, std::string_view action) {
  if (result >= 0) return result;
  throw Unavailable("cannot {}: {}", action, std::generic_category().message(errno));
}

int sleep_until_ready(std::span<pollfd> entries) {
  const seats::Away asleep;
  return ::poll(entries.data(), entries.size(), -1);
}

}  // namespace

EventFd::EventFd()
    : descriptor_(checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an event")) {}

EventFd::~EventFd() {
  ::close(descriptor_);
}

void EventFd::notify() {
  ::eventfd_write(descriptor_, 1);
}

void EventFd::reset() {
  eventfd_t count = 0;
  ::eventfd_read(descriptor_, &count);
}

void PollSet::add(StreamNumber stream, int descriptor) {
  streams_.push_back(stream);
  entries_.push_back({.fd = descriptor, .events = POLLIN});
}

std::vector<StreamNumber> PollSet::take_ready(Patience patience) {
  std::vector<StreamNumber> ready;
  if (patience == Patience::kNone && streams_.empty()) return ready;
  entries_.push_back({.fd = wakeup_.descriptor(), .events = POLLIN});
  const int found = patience == Patience::kNone ? ::poll(entries_.data(), entries_.size(), 0)
                                                : sleep_until_ready(entries_);
  HARROW_CHECK(found >= 0 || errno == EINTR);
  if (entries_.back().revents != 0) wakeup_.reset();
  for (std::size_t i = 0; i < streams_.size(); ++i) {
    if (entries_[i].revents != 0) ready.push_back(streams_[i]);
  }
  streams_.clear();
  entries_.clear();
  return ready;
}

Epoll::Epoll() : descriptor_(checked(::epoll_create1(EPOLL_CLOEXEC), "make a set of sockets")) {
  try {
    epoll_event event{.events = EPOLLIN, .data = {.u32 = kWakeup}};  // It wakes every thread.
    checked(::epoll_ctl(descriptor_, EPOLL_CTL_ADD, wakeup_.descriptor(), &event),
            "watch an event");
  } catch (const Unavailable&) {
    ::close(descriptor_);
    throw;
  }
}

Epoll::~Epoll() {
  ::close(descriptor_);
}

// A stream joins the set only when it is first needed, since every packet costs more from then on.
void Epoll::watch(StreamNumber stream, int descriptor, Directions wanted) {
  epoll_event event{.events = EPOLLONESHOT, .data = {.u32 = stream}};
  if (wanted.in) event.events |= EPOLLIN;
  if (wanted.out) event.events |= EPOLLOUT;
  if (wanted.end) event.events |= EPOLLRDHUP;
  if (::epoll_ctl(descriptor_, EPOLL_CTL_MOD, descriptor, &event) == 0) return;
  checked(::epoll_ctl(descriptor_, EPOLL_CTL_ADD, descriptor, &event), "watch a socket");
}

std::optional<std::vector<Epoll::Alert>> Epoll::sleep(std::size_t most_alerts,
                                                      std::optional<Seconds> patience) {
  const int milliseconds = patience ? patience->count() * 1000 : -1;
  std::array<epoll_event, kMostAlerts> events;
  int count = 0;
  while ((count = ::epoll_wait(descriptor_, events.data(), most_alerts, milliseconds)) < 0) {
    HARROW_CHECK(errno == EINTR);
  }
  std::vector<Alert> alerts;
  for (const epoll_event& event : std::span(events).first(count)) {
    if (event.data.u32 == kWakeup) return std::nullopt;
    const bool in = event.events & ~EPOLLOUT, out = event.events & ~EPOLLIN;
    alerts.push_back({event.data.u32, {in, out}});
  }
  return alerts;
}

}  // namespace harrow::wire
