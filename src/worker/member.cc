#include "worker/member.h"

#include <spdlog/spdlog.h>

#include "base/deadline.h"
#include "base/hang_detection/tunables.h"
#include "base/hang_detection/watched_thread.h"
#include "base/rest.h"
#include "base/timesheet.h"
#include "schedule/eviction.h"
#include "schedule/files/job_files.h"
#include "schedule/link_test.h"
#include "schedule/silence.h"
#include "schedule/tunables.h"
#include "worker/gang_work.h"

namespace harrow::schedule {
namespace {

// What the node has found wrong with the work, whose own thread cannot say.
void add_symptoms(const hang_detection::Symptoms& symptoms, Report& report) {
  report.disk_crawls = symptoms.disk_crawls;
  report.overrun = symptoms.overrun;
  if (!symptoms.work_spins) return;
  report.failure = Failure{Failure::Kind::kSpinning,
                           "its compute thread spins: a piece of the work has taken far more "
                           "processor time than it can need"};
}

}  // namespace

Member::Member(const NodeParts& parts)
    : parts_(parts), thread_([this](std::stop_token stop) { serve_gangs(stop); }) {
  serve<JoinRequest>(parts.server, Lane::kQuick, [this](const JoinRequest& join_request) {
    on_join_request(join_request);
    return Done{};
  });
  answer_link_tests(parts);
  answer_drops(parts);
}

void Member::note_leaving() {
  leaving_ = true;
  const std::lock_guard lock(mutex_);
  if (newest_) newest_->mailbox.update(Mailbox::Urgency::kUrgent, [](Report&) {});
}

void Member::on_join_request(const JoinRequest& join_request) {
  std::lock_guard lock(mutex_);
  if (newest_ && newest_->join_request.job == join_request.job &&
      newest_->join_request.gang == join_request.gang) {
    return newest_->mailbox.update(Mailbox::Urgency::kUrgent, [](Report&) {});
  }
  if (join_request.purpose != JoinRequest::Purpose::kJoin) return;
  if (newest_) {
    if (!join_request.outranks(newest_->join_request)) return;
    newest_->end.request_stop();
  }
  newest_ = std::make_shared<Enlistment>(join_request);
  asked_to_join_.notify_one();
}

void Member::serve_gangs(std::stop_token stop) {
  std::future<void> work;  // May outlast its gang for a while.
  std::unique_lock lock(mutex_);
  while (asked_to_join_.wait(lock, stop, [&] { return newest_ != nullptr; }) &&
         !stop.stop_requested()) {
    const std::shared_ptr<Enlistment> enlistment = newest_;
    lock.unlock();
    {
      const std::stop_callback on_stop(stop, [&] { enlistment->end.request_stop(); });
      try {
        await_last_work(work, enlistment->mailbox);
        timesheet().join(enlistment->join_request.job);
        report_until_dismissed(enlistment, work);
      } catch (const std::exception& error) {
        spdlog::warn("job {}: leaving its gang: {}", enlistment->join_request.job, error.what());
      }
      enlistment->end.request_stop();
      timesheet().leave();
    }
    lock.lock();
    if (newest_ == enlistment) newest_.reset();
  }
}

// Waits for the work of the last gang to end. Meanwhile the new coordinator hears nothing, and will
// take this node for lost. If a slow disk is the cause, the coordinator is told so instead, and
// `work` is left running.
void Member::await_last_work(std::future<void>& work, Mailbox& mailbox) const {
  if (!work.valid()) return;
  const Seconds limit = kTimeoutScaling.stretch(kWindDownLimit, parts_.cluster_size());
  if (work.wait_for(limit) == std::future_status::ready || !parts_.symptoms().disk_delays_work) {
    return work.get();
  }
  mailbox.update(Mailbox::Urgency::kUrgent, [](Report& report) {
    report.failure = Failure{Failure::Kind::kOwn, "its disk is too slow for its last work to end"};
  });
}

void Member::report_until_dismissed(const std::shared_ptr<Enlistment>& enlistment,
                                    std::future<void>& work) {
  const hang_detection::WatchedThread watched;
  Mailbox& mailbox = enlistment->mailbox;
  const std::stop_token stop = enlistment->end.get_token();
  const Address coordinator = Address::parse(enlistment->join_request.address);
  const Seconds timeout = kTimeoutScaling.stretch(kCallTimeout, parts_.cluster_size());
  const Seconds abandon_after = kTimeoutScaling.stretch(kAbandonAfter, parts_.cluster_size());
  const Clock::time_point joined_at = Clock::now();
  Clock::time_point answered_at = joined_at;
  bool failing = false;
  std::uint64_t link_tests = 0;
  while (!stop.stop_requested()) {
    Report report = mailbox.outgoing();
    report.leaving = leaving_;
    // Until hang detection has looked again, its findings are about the work of the previous gang.
    if (Clock::now() - joined_at >= 2 * hang_detection::kLookInterval) {
      add_symptoms(parts_.symptoms(), report);
    }
    const Clock::time_point sent_at = Clock::now();
    std::optional<Order> relayed;
    Order order;
    try {
      relayed = report_through_relay(*enlistment, report, answered_at);
      // A call that timed out leaves a new connection to be made, so the next one gets longer.
      const Seconds unanswered = Clock::now() - answered_at;
      order = relayed ? *relayed
                      : call(parts_.client, coordinator, report,
                             {std::clamp(unanswered, timeout, 2 * timeout), stop});
    } catch (const ConnectionRefused&) {
      if (report.has_setup) evict_dead(parts_.ledger, enlistment->join_request.coordinator);
      throw;
    } catch (const Error& error) {
      const Clock::time_point now = Clock::now();
      if (!std::exchange(failing, true) && !stop.stop_requested()) {
        spdlog::info("job {}: a report failed: {}", report.job, error.what());
      }
      const bool given_up =
          is_given_up(now - answered_at, now - mailbox.heard_a_peer_at(), abandon_after);
      if (given_up && !stop.stop_requested()) throw;
      rest(kCallRetryInterval, stop);
      continue;
    }
    if (order.dismissed) return;
    answered_at = Clock::now();
    failing = false;
    mailbox.delivered(report, order);
    if (order.setup && !work.valid()) {
      work = std::async(std::launch::async, [this, enlistment, stop, setup = *order.setup] {
        work_in_gang(parts_, enlistment->join_request, setup, enlistment->mailbox, stop);
      });
    }
    if (order.setup && link_tests == 0) enlistment->members = order.setup->members;
    const bool testing =
        link_test_.valid() && link_test_.wait_for(Seconds{}) != std::future_status::ready;
    if (order.link_test > link_tests && !testing) {
      link_tests = order.link_test;
      link_test_ = std::async(std::launch::async, [this, enlistment, link_tests] {
        test_links_of(*enlistment, link_tests);
      });
    }
    mailbox.wait_to_report(order.report_interval - (relayed ? answered_at - sent_at : Seconds{}),
                           stop);
  }
}

// None if the report must go directly. An order with the gang's setup is too large to share a
// reply.
std::optional<Order> Member::report_through_relay(Enlistment& enlistment, const Report& report,
                                                  Clock::time_point answered_at) const {
  const std::optional<Rank> relay = relay_of(report.rank, enlistment.members.size());
  if (!relay || !report.has_setup || report.failure || report.leaving) return std::nullopt;
  const std::size_t nodes = parts_.cluster_size();
  try {
    return call(parts_.client, Address::parse(enlistment.members[*relay].address),
                RelayReport{enlistment.join_request.address, report},
                {kTimeoutScaling.stretch(kRelayTimeout, nodes), enlistment.end.get_token()});
  } catch (const ConnectionRefused&) {
    return std::nullopt;
  } catch (const Error&) {
    if (Clock::now() - answered_at < kTimeoutScaling.stretch(kSilenceLimit, nodes) / 2) throw;
    return std::nullopt;
  }
}

// In a large gang, those to the peers that it waits for, or else to the next ranks.
void Member::test_links_of(Enlistment& enlistment, std::uint64_t number) const {
  const std::vector<Borrowed>& members = enlistment.members;
  const Rank own = enlistment.join_request.rank;
  std::vector<Rank> ranks = enlistment.mailbox.most_awaited(kTestedPeers + 1);
  for (Rank next = 0; ranks.size() < std::min(members.size(), kTestedPeers + 1); ++next) {
    ranks.push_back((own + next) % members.size());
  }
  std::vector<Peer> peers;
  for (const Rank rank : ranks) {
    if (rank != own && peers.size() < kTestedPeers) peers.push_back(peer_of(members[rank]));
  }
  LinkTest test{number};
  try {
    const bool small = peers.size() < kWitnesses;
    test.links = test_links(parts_, std::move(peers),
                            small ? choose_witnesses(parts_, members) : std::vector<Peer>{},
                            enlistment.end.get_token());
  } catch (const Error& error) {
    spdlog::debug("job {}: testing links: {}", enlistment.join_request.job, error.what());
  }
  enlistment.mailbox.update(Mailbox::Urgency::kUrgent,
                            [&](Report& report) { report.link_test = test; });
}

}  // namespace harrow::schedule
