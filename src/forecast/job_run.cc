#include "forecast/job_run.h"

#include <algorithm>

#include "ledger/jobs/keys.h"

namespace harrow::forecast {

using namespace schedule;

JobRun::JobRun(JobId id, const Plan& plan, const Site& site, const Scenario& scenario,
               Ledger& ledger, const simulation::Timeline& timeline, const std::set<NodeRef>& dead)
    : id_(std::move(id)),
      plan_(plan),
      site_(site),
      scenario_(scenario),
      ledger_(ledger),
      timeline_(timeline),
      dead_(dead),
      shell_(timeline, id_, io()) {}

double JobRun::demand() const {
  double demand = 0;
  for (const auto& [epoch, gang] : gangs_) demand += gang.demand();
  return demand;
}

void JobRun::on_loan(const Loan& loan) {
  if (loan.number == loan_.number) return;
  if (loan.placement != loan_.placement || !loan.coordinator) lose_coordinator();
  loan_ = loan;
  if (!loan.coordinator || dead_.contains(*loan.coordinator)) return;
  if (!shell_.in_office()) {
    shell_.take_office(ledger_, created_at(job_keys::end(id_), 0),
                       {*loan.coordinator, "", scenario_.checkpoint_interval});
  }
  handle([&](Coordinator& it, Seconds now) { it.on_loan(loan, loan.number, now); });
}

void JobRun::on_death(const NodeRef& node) {
  const auto has_live_gang = [&] {
    return std::ranges::any_of(gangs_, [](auto& one) { return !one.second.halted(); });
  };
  const bool was_running = has_live_gang();
  for (auto& [epoch, gang] : gangs_) {
    if (std::ranges::count(gang.members(), node) > 0) gang.halt();
  }
  if (loan_.coordinator == node) lose_coordinator();
  if (was_running && !has_live_gang() && !stopped_at_) stopped_at_ = timeline_.now();
}

void JobRun::advance(double crowding) {
  if (!shell_.in_office()) return;
  handle([&](Coordinator& coordinator, Seconds now) {
    for (auto at = gangs_.begin(); at != gangs_.end();) {
      auto& [epoch, gang] = *at;
      if (gang.advance(scenario_.stride, crowding) && stopped_at_) {
        outcome_.resume_times.push_back(now - *std::exchange(stopped_at_, std::nullopt));
      }
      at = hear_from(coordinator, epoch, gang) ? std::next(at) : gangs_.erase(at);
    }
    coordinator.on_tick(now);
  });
}

simulation::CoordinatorShell::Io JobRun::io() {
  return {.send = [this](const std::vector<Message>& messages) { form_gangs(messages); },
          .discard = [](const Discard&) {},
          .commit = [this](auto write, auto on_outcome) { on_outcome(ledger_.commit(write)); }};
}

// Nobody deposes a coordinator here, so one that leaves office has finished its job.
void JobRun::handle(const simulation::CoordinatorShell::CoordinatorEvent& event) {
  shell_.handle(event);
  if (!shell_.in_office()) outcome_.done_at = timeline_.now();
}

// Returns whether the gang goes on. Rank 0 reports last, and so hears what the others brought
// about.
bool JobRun::hear_from(Coordinator& coordinator, Epoch epoch, ModelGang& gang) {
  Order order;
  for (Rank rank = gang.members().size(); rank-- > 0;) {
    if (gang.halted() && dead_.contains(gang.members()[rank])) continue;
    order = coordinator.on_report(gang.report(id_, epoch, rank), timeline_.now());
  }
  gang.obey(order);
  if (order.dismissed) gang.disband();
  return !order.dismissed;
}

void JobRun::form_gangs(const std::vector<Message>& messages) {
  std::map<Epoch, std::vector<NodeRef>> joining;
  for (const auto& [to, join_request, has_reported] : messages) {
    if (join_request.purpose != JoinRequest::Purpose::kJoin || gangs_.contains(join_request.gang))
      continue;
    joining[join_request.gang].push_back(to.node);
  }
  if (joining.empty()) return;
  for (const auto& [epoch, members] : joining) {
    const Rank size = members.size();
    const Timetable& times = timetables_.try_emplace(size, plan_, site_, size).first->second;
    ModelGang& gang =
        gangs_.try_emplace(epoch, plan_, times, members, outcome_.account).first->second;
    if (std::ranges::any_of(members, [&](auto& node) { return dead_.contains(node); })) gang.halt();
  }
  if (!outcome_.started_at) outcome_.started_at = timeline_.now();
  outcome_.most_nodes = std::max<Rank>(outcome_.most_nodes, loan_.nodes.size());
}

// Its gangs would go on for some seconds, but could save nothing.
void JobRun::lose_coordinator() {
  for (auto& [epoch, gang] : gangs_) {
    gang.halt();
    gang.disband();
  }
  gangs_.clear();
  shell_.crash();
}

}  // namespace harrow::forecast
