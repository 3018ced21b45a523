#include "forecast/job_run.h"

#include <algorithm>

#include "ledger/jobs/keys.h"

namespace harrow::forecast {

using namespace schedule;

JobRun::JobRun(JobId id, const Plan& plan, const Site& site, const Scenario& scenario,
               Ledger& ledger, const std::set<NodeRef>& dead)
    : id_(std::move(id)),
      plan_(plan),
      site_(site),
      scenario_(scenario),
      ledger_(ledger),
      dead_(dead) {}

double JobRun::demand() const {
  double demand = 0;
  for (const auto& [epoch, gang] : gangs_) demand += gang.demand();
  return demand;
}

void JobRun::on_loan(const Loan& loan, Seconds now) {
  if (loan.number == loan_.number) return;
  if (loan.placement != loan_.placement || !loan.coordinator) lose_coordinator();
  loan_ = loan;
  if (!loan.coordinator || dead_.contains(*loan.coordinator)) return;
  if (!coordinator_) {
    const auto claim = claim_job(ledger_, id_, created_at(job_keys::end(id_), 0));
    coordinator_.emplace(claim.value(),
                         CoordinatorSettings{*loan.coordinator, "", scenario_.checkpoint_interval},
                         now);
  }
  coordinator_->on_loan(loan, loan.number, now);
  act(now);
}

void JobRun::on_death(const NodeRef& node, Seconds now) {
  const auto has_live_gang = [&] {
    return std::ranges::any_of(gangs_, [](auto& one) { return !one.second.halted(); });
  };
  const bool was_running = has_live_gang();
  for (auto& [epoch, gang] : gangs_) {
    if (std::ranges::count(gang.members(), node) > 0) gang.halt();
  }
  if (loan_.coordinator == node) lose_coordinator();
  if (was_running && !has_live_gang() && !stopped_at_) stopped_at_ = now;
}

void JobRun::advance(Seconds now, double crowding) {
  if (!coordinator_) return;
  for (auto at = gangs_.begin(); at != gangs_.end();) {
    auto& [epoch, gang] = *at;
    if (gang.advance(scenario_.stride, crowding) && stopped_at_) {
      outcome_.resume_times.push_back(now - *std::exchange(stopped_at_, std::nullopt));
    }
    at = hear_from(epoch, gang, now) ? std::next(at) : gangs_.erase(at);
  }
  coordinator_->on_tick(now);
  act(now);
}

// Returns whether the gang goes on. Rank 0 reports last, and so hears what the others brought
// about.
bool JobRun::hear_from(Epoch epoch, ModelGang& gang, Seconds now) {
  Order order;
  for (Rank rank = gang.members().size(); rank-- > 0;) {
    if (gang.halted() && dead_.contains(gang.members()[rank])) continue;
    order = coordinator_->on_report(gang.report(id_, epoch, rank), now);
  }
  gang.obey(order);
  if (order.dismissed) gang.disband();
  return !order.dismissed;
}

void JobRun::act(Seconds now) {
  while (true) {
    const Actions actions = coordinator_->take_actions();
    form_gangs(actions.messages, now);
    if (!actions.write) break;
    coordinator_->on_written(ledger_.commit(*actions.write), now);
  }
  if (coordinator_->over()) outcome_.done_at = now;
}

void JobRun::form_gangs(const std::vector<Message>& messages, Seconds now) {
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
  if (!outcome_.started_at) outcome_.started_at = now;
  outcome_.most_nodes = std::max<Rank>(outcome_.most_nodes, loan_.nodes.size());
}

// Its gangs would go on for some seconds, but could save nothing.
void JobRun::lose_coordinator() {
  for (auto& [epoch, gang] : gangs_) {
    gang.halt();
    gang.disband();
  }
  gangs_.clear();
  coordinator_.reset();
}

}  // namespace harrow::forecast
