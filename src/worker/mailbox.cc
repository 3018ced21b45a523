#include "worker/mailbox.h"

#include "base/hang_detection/watched_thread.h"
#include "base/random.h"
#include "worker/gang_link.h"

namespace harrow::schedule {
Mailbox::Mailbox(const JoinRequest& join_request)
    : report_{join_request.job, join_request.gang, join_request.rank, random_word()} {}

void Mailbox::update(Urgency urgency, const std::function<void(Report&)>& change) {
  std::lock_guard lock(mutex_);
  change(report_);
  if (urgency == Urgency::kRoutine) return;
  urgent_ = true;
  changed_.notify_all();
}

Assignment Mailbox::next_assignment(std::stop_token stop) {
  const hang_detection::Waiting for_coordinator;
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, stop, [&] { return assignment_.has_value(); })) {
    throw Unavailable("the gang was dismissed");
  }
  return *std::exchange(assignment_, std::nullopt);
}

std::vector<Rank> Mailbox::without_disk() {
  std::lock_guard lock(mutex_);
  return without_disk_;
}

std::vector<Rank> Mailbox::leaving() {
  const std::lock_guard lock(mutex_);
  return leaving_;
}

void Mailbox::listen_to(const GangLink* transport) {
  std::lock_guard lock(mutex_);
  transport_ = transport;
}

Report Mailbox::outgoing() {
  std::lock_guard lock(mutex_);
  urgent_ = false;
  const Clock::time_point now = Clock::now();
  report_.heard.clear();
  for (Rank peer = 0; transport_ && peer < transport_->size(); ++peer) {
    const Clock::time_point heard_at = transport_->heard_at(peer);
    if (heard_at > reported_at_) report_.heard.push_back(peer);
    heard_a_peer_at_ = std::max(heard_a_peer_at_, heard_at);
  }
  reported_at_ = now;
  // Large messages that share a slow link may all take longer than a stalled gang is given.
  const Clock::time_point since = std::max(waiting_since_.load(), heard_a_peer_at_);
  report_.waiting = since < now ? Seconds(now - since) : Seconds{};
  const bool computes = report_.headway && !report_.bytes_restored;
  report_.saving = capturing_ && !report_.capture ? Saving::kUnderWay
                   : computes                     ? Saving::kReady
                                                  : Saving::kUnable;
  return report_;
}

std::vector<Rank> Mailbox::most_awaited(std::size_t count) {
  std::lock_guard lock(mutex_);
  if (!transport_) return {};
  const Clock::time_point now = Clock::now();
  return transport_->most_awaited(count, now - std::min(now, waiting_since_.load()));
}

void Mailbox::delivered(const Report& report, const Order& order) {
  std::lock_guard lock(mutex_);
  checkpoint_interval_ = order.checkpoint_interval;
  in_haste_ = order.in_haste;
  without_disk_ = order.without_disk;
  leaving_ = order.leaving;
  checkpoints_wanted_ = order.checkpoints_wanted;
  if (order.setup) report_.has_setup = true;
  if (report.capture) {
    report_.capture.reset();
    capturing_ = false;
  }
  if (report.finished) report_.finished.reset();
  if (report.link_test && report_.link_test &&
      report_.link_test->number == report.link_test->number) {
    report_.link_test.reset();
  }
  if (order.assignment && order.assignment->serial > report_.serial) {
    assignment_ = order.assignment;
    report_.serial = assignment_->serial;
    report_.step = 0;
    changed_.notify_all();
  }
}

void Mailbox::wait_to_report(Seconds interval, std::stop_token stop) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop, interval, [&] { return urgent_; });
}

}  // namespace harrow::schedule
