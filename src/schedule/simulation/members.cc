// The model members' side of the protocol, after worker/member.cc and mailbox.cc.
#include "schedule/simulation/members.h"

#include "base/hang_detection/tunables.h"
#include "schedule/eviction.h"
#include "schedule/simulation/link_tests.h"
#include "schedule/tunables.h"

namespace harrow::simulation {

using namespace schedule;

Members::Members(World& world, Ledger& ledger, const Checker& checker,
                 const std::map<JobId, Nature>& natures, Answer answer)
    : world_(world),
      ledger_(ledger),
      checker_(checker),
      natures_(natures),
      answer_(std::move(answer)) {}

void Members::on_join_request(MachineNumber machine, const JoinRequest& join_request) {
  const auto current = enlistments_.find(machine);
  const JoinRequest* held = current == enlistments_.end() ? nullptr : &current->second.join_request;
  if (held && held->job == join_request.job && held->gang == join_request.gang)
    return report(machine);
  if (join_request.purpose != JoinRequest::Purpose::kJoin ||
      (held && !join_request.outranks(*held)))
    return;
  enlistments_[machine] = {
      .join_request = join_request,
      .report = {join_request.job, join_request.gang, join_request.rank, ++nonces_},
      .joined_at = world_.now(),
      .answered_at = world_.now()};
  report(machine);
}

void Members::report(MachineNumber machine) {
  Enlistment& enlistment = enlistments_.at(machine);
  if (world_.now() - enlistment.answered_at >= kAbandonAfter) return on_death(machine);
  report_after(machine, kCallTimeout);
  enlistment.report.disk_crawls =
      world_.disk_crawls(machine) &&
      world_.now() - enlistment.joined_at >= hang_detection::kCrawlsAfter;
  enlistment.report.leaving = world_.machines[machine].leaving;
  const Report& own = enlistment.report;
  const bool is_ready = natures_.at(own.job).saves && own.headway && !own.bytes_restored;
  enlistment.report.saving = enlistment.saving_until > world_.now() ? Saving::kUnderWay
                             : is_ready                             ? Saving::kReady
                                                                    : Saving::kUnable;
  const auto since = world_.machines[machine].overruns_since;
  enlistment.report.overrun = since ? (world_.now() - std::max(*since, enlistment.joined_at)) /
                                          hang_detection::kLeastLikelyCpu
                                    : 0;
  const MachineNumber coordinator = world_.number_of(enlistment.join_request.address);
  if (world_.refuses(machine, coordinator)) return leave_dead_coordinator(machine);
  world_.send(machine, coordinator, [=, this, round = enlistment.round, sent = enlistment.report] {
    world_.send(coordinator, machine, [=, this, order = answer_(coordinator, sent)] {
      const Enlistment* still = enlisted(machine, sent.nonce);
      if (still && still->round == round) on_order(machine, sent, order);
    });
  });
}

void Members::leave_dead_coordinator(MachineNumber machine) {
  const Enlistment left = enlistments_.extract(machine).mapped();
  if (left.report.has_setup && world_.reaches_ledger(machine))
    evict_dead(ledger_, left.join_request.coordinator);
}

// Takes the place of any report that was planned or awaited.
void Members::report_after(MachineNumber machine, Seconds delay) {
  Enlistment& enlistment = enlistments_.at(machine);
  world_.on(machine, delay, [=, this, nonce = enlistment.report.nonce, round = ++enlistment.round] {
    const Enlistment* still = enlisted(machine, nonce);
    if (still && still->round == round) report(machine);
  });
}

void Members::on_order(MachineNumber machine, const Report& sent, const Order& order) {
  if (order.dismissed) return on_death(machine);
  Enlistment& enlistment = enlistments_.at(machine);
  Report& report = enlistment.report;
  enlistment.answered_at = world_.now();
  enlistment.order = {.checkpoint_interval = order.checkpoint_interval,
                      .without_disk = order.without_disk};
  if (sent.capture) report.capture.reset();
  if (sent.finished) report.finished.reset();
  if (order.assignment && order.assignment->serial > report.serial) {
    enlistment.assignment = order.assignment;
    report.serial = order.assignment->serial;
    report.step = 0;
  }
  if (order.setup && !std::exchange(report.has_setup, true)) come_to_form(machine, *order.setup);
  if (sent.link_test) report.link_test.reset();
  if (order.setup && enlistment.gang.empty()) {
    for (const Borrowed& one : order.setup->members)
      enlistment.gang.push_back(world_.number_of(one.address));
  }
  if (order.link_test > enlistment.link_tests) {
    enlistment.link_tests = order.link_test;
    test_links(world_, machine, enlistment.gang,
               [=, this, nonce = report.nonce, number = order.link_test](auto links) {
                 if (Enlistment* still = enlisted(machine, nonce))
                   still->report.link_test = LinkTest{number, links};
               });
  }
  report_after(machine, order.report_interval);
}

void Members::wear_unfinished_saves(Seconds time) {
  for (auto& [id, stored] : stored_) {
    if (stored.saving_until <= world_.now() + kShardEvidenceLife || stored.worn) continue;
    stored.worn = true;
    world_.after(world_.chance(0.3) ? Seconds{} : time, [this, worn = id] {
      if (world_.chance(0.7)) stored_.erase(worn);
      if (stored_.contains(worn)) stored_.at(worn).worn = false;
    });
  }
}

Healths Members::healths_of(const std::vector<Manifest>& manifests) const {
  Healths healths;
  for (const Manifest& one : manifests) {
    healths[one.id] = !stored_.contains(one.id) ? CaptureHealth::kLost
                      : holders_away(one.id)    ? CaptureHealth::kOutOfReach
                      : stored_.at(one.id).worn ? CaptureHealth::kWorn
                                                : CaptureHealth::kWhole;
  }
  return healths;
}

Members::Enlistment* Members::enlisted(MachineNumber machine, std::uint64_t nonce) {
  const auto found = enlistments_.find(machine);
  const bool same = found != enlistments_.end() && found->second.report.nonce == nonce;
  return same ? &found->second : nullptr;
}

}  // namespace harrow::simulation
