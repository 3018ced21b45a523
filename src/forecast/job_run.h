// One job during a forecast: its real coordinator, whose messages and transactions take no time,
// and its model gangs.
#pragma once

#include <map>
#include <set>

#include "forecast/model_gang.h"
#include "forecast/planning.h"
#include "schedule/simulation/shell.h"

namespace harrow::forecast {

struct JobOutcome {
  Account account;
  std::optional<Seconds> started_at;
  std::optional<Seconds> done_at;
  Rank most_nodes = 0;
  // For each failure that stopped all of its gangs: until one had completed a step again.
  std::vector<Seconds> resume_times;
};

class JobRun {
 public:
  // `dead` grows as nodes fail.
  JobRun(JobId id, const Plan& plan, const Site& site, const Scenario& scenario, Ledger& ledger,
         const simulation::Timeline& timeline, const std::set<NodeRef>& dead);
  JobRun(const JobRun&) = delete;

  const JobOutcome& outcome() const { return outcome_; }
  double demand() const;
  std::map<Epoch, ModelGang>& gangs() { return gangs_; }

  void on_loan(const Loan& loan);
  void on_death(const NodeRef& node);
  // Through the stride that has just ended.
  void advance(double crowding);

 private:
  simulation::CoordinatorShell::Io io();
  void handle(const simulation::CoordinatorShell::CoordinatorEvent& event);
  bool hear_from(schedule::Coordinator& coordinator, Epoch epoch, ModelGang& gang);
  void form_gangs(const std::vector<schedule::Message>& messages);
  void lose_coordinator();

  const JobId id_;
  const Plan& plan_;
  const Site& site_;
  const Scenario& scenario_;
  Ledger& ledger_;
  const simulation::Timeline& timeline_;
  const std::set<NodeRef>& dead_;

  simulation::CoordinatorShell shell_;
  Loan loan_;
  std::map<Rank, Timetable> timetables_;  // By gang size.
  std::map<Epoch, ModelGang> gangs_;
  std::optional<Seconds> stopped_at_;
  JobOutcome outcome_;
};

}  // namespace harrow::forecast
