// Where a member's work and its link to the coordinator meet: the report to send next, and the
// last order received. For any thread.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "schedule/messages.h"
#include "wire/transport.h"

namespace harrow::schedule {

class GangLink;

class Mailbox {
 public:
  explicit Mailbox(const JoinRequest& join_request);

  // For the work. News that is `kUrgent` is reported at once.
  enum class Urgency { kRoutine, kUrgent };
  void update(Urgency urgency, const std::function<void(Report&)>& change);
  // Throws Unavailable when stopped.
  Assignment next_assignment(std::stop_token stop);
  Seconds checkpoint_interval() const { return checkpoint_interval_; }
  bool in_haste() const { return in_haste_; }
  std::uint64_t checkpoints_wanted() const { return checkpoints_wanted_; }
  std::vector<Rank> without_disk();
  std::vector<Rank> leaving();
  // From the start of a capture until the coordinator has heard of it.
  bool capturing() const { return capturing_; }
  void begin_capture() { capturing_ = true; }
  void begin_waiting() { waiting_since_ = Clock::now(); }
  void end_waiting() { waiting_since_ = Clock::time_point::max(); }
  // Reports will say which peers it hears. Null before it is destroyed.
  void listen_to(const GangLink* transport);

  // For the link.
  Report outgoing();
  // When bytes last came from any peer, as of the last report.
  Clock::time_point heard_a_peer_at() const { return heard_a_peer_at_; }
  // The peers that the work has waited for most of late. None until the gang has formed.
  std::vector<Rank> most_awaited(std::size_t count);
  void delivered(const Report& report, const Order& order);
  // Returns early if there is urgent news, or when stopped.
  void wait_to_report(Seconds interval, std::stop_token stop);

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Report report_;
  const GangLink* transport_ = nullptr;
  Clock::time_point reported_at_;
  Clock::time_point heard_a_peer_at_;
  bool urgent_ = false;
  std::vector<Rank> without_disk_;
  std::vector<Rank> leaving_;
  std::optional<Assignment> assignment_;
  std::atomic<Seconds> checkpoint_interval_{Seconds::max()};
  std::atomic<bool> in_haste_ = false;
  std::atomic<std::uint64_t> checkpoints_wanted_ = 0;
  std::atomic<bool> capturing_ = false;
  std::atomic<Clock::time_point> waiting_since_ = Clock::time_point::max();
};

}  // namespace harrow::schedule
