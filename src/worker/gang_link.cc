#include "worker/gang_link.h"

#include "base/hang_detection/watched_thread.h"
#include "base/timesheet.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

template <typename T>
Transport::Buffers buffer_of(T& value) {
  static_assert(std::has_unique_object_representations_v<T> || std::is_same_v<T, JobCosts>);
  return {std::as_writable_bytes(std::span(&value, 1))};
}

Transport::Buffers buffer_of(std::string& bytes) {
  return {std::as_writable_bytes(std::span(bytes))};
}

}  // namespace

GangLink::GangLink(std::unique_ptr<Transport> transport, Mailbox& mailbox)
    : transport_(std::move(transport)), mailbox_(mailbox), tally_(transport_->size()) {
  mailbox_.listen_to(this);
}

GangLink::~GangLink() {
  mailbox_.listen_to(nullptr);
}

void GangLink::send(Rank to, Buffers buffers, Ticket ticket) {
  std::unique_lock lock(tally_mutex_);
  tally_.sending(to, ticket);
  lock.unlock();
  transport_->send(to, std::move(buffers), ticket);
}

void GangLink::receive(Rank from, Buffers buffers, Ticket ticket) {
  std::unique_lock lock(tally_mutex_);
  tally_.receiving(from, ticket);
  is_voting_ = buffers.size() == 1 && buffers[0].size() == 1;
  lock.unlock();
  transport_->receive(from, std::move(buffers), ticket);
}

std::vector<Transport::Ticket> GangLink::poll() {
  std::vector<Ticket> tickets = transport_->poll();
  const std::lock_guard lock(tally_mutex_);
  tally_.completed(tickets);
  return tickets;
}

std::vector<Transport::Ticket> GangLink::wait() {
  const hang_detection::Waiting for_peers;
  const Clock::time_point began = Clock::now();
  mailbox_.begin_waiting();
  std::vector<Ticket> tickets = transport_->wait();
  mailbox_.end_waiting();
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(tally_mutex_);
  const Wait cause = is_voting_ ? Wait::kVote : tally_.is_sending() ? Wait::kSending : Wait::kData;
  timesheet().waited(cause, now - began);
  tally_.waited(now - began);
  tally_.completed(tickets);
  lock.unlock();
  if (now - tally_sent_at_ >= kStepSampleInterval) {
    tally_sent_at_ = now;
    mailbox_.update(Mailbox::Urgency::kRoutine,
                    [&](Report& report) { report.waits = tally_.summary(); });
  }
  return tickets;
}

std::vector<Rank> GangLink::most_awaited(std::size_t count, Seconds ongoing) const {
  const std::lock_guard lock(tally_mutex_);
  return tally_.most_awaited(count, ongoing);
}

void GangLink::announce(const Assignment& assignment) {
  std::string bytes = encode(assignment);
  std::uint64_t length = bytes.size();
  for (Rank other = 1; other < size(); ++other) {
    send(other, buffer_of(length), 0);
    send(other, buffer_of(bytes), 0);
  }
  complete(2 * (size() - 1));
}

Assignment GangLink::listen() {
  std::uint64_t length = 0;
  receive(0, buffer_of(length), 0);
  complete(1);
  std::string bytes(length, '\0');
  receive(0, buffer_of(bytes), 0);
  complete(1);
  return decode<Assignment>(bytes);
}

bool GangLink::as_on_rank_0(bool own) {
  std::uint8_t flag = own;
  if (rank() != 0) receive(0, buffer_of(flag), 0);
  for (Rank other = 1; rank() == 0 && other < size(); ++other) send(other, buffer_of(flag), 0);
  complete(rank() == 0 ? size() - 1 : 1);
  return flag != 0;
}

std::vector<JobCosts> GangLink::gather(JobCosts own) {
  if (rank() != 0) {
    send(0, buffer_of(own), 0);
    complete(1);
    return {};
  }
  std::vector<JobCosts> all(size(), own);
  for (Rank other = 1; other < size(); ++other) receive(other, buffer_of(all[other]), 0);
  complete(size() - 1);
  return all;
}

// The buffers are the caller's locals, so nothing may touch them once this has thrown.
void GangLink::complete(std::size_t transfers) {
  try {
    for (std::size_t completed = 0; completed < transfers;) completed += wait().size();
  } catch (...) {
    abort();
    throw;
  }
}

}  // namespace harrow::schedule
