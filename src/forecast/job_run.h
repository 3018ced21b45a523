// One job during a forecast: its real coordinator, writing to a ledger in memory, and its model
// gangs. This is the shell that schedule/coordinator/shell/coordinator_shell.cc is on a node.
#pragma once

#include <map>
#include <set>

#include "forecast/model_gang.h"
#include "forecast/planning.h"
#include "schedule/coordinator/coordinator.h"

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
         const std::set<NodeRef>& dead);
  JobRun(const JobRun&) = delete;

  const JobOutcome& outcome() const { return outcome_; }
  double demand() const;

  void on_loan(const Loan& loan, Seconds now);
  void on_death(const NodeRef& node, Seconds now);
  // The stride that ends `now`.
  void advance(Seconds now, double crowding);

 private:
  bool hear_from(Epoch epoch, ModelGang& gang, Seconds now);
  void act(Seconds now);
  void form_gangs(const std::vector<schedule::Message>& messages, Seconds now);
  void lose_coordinator();

  const JobId id_;
  const Plan& plan_;
  const Site& site_;
  const Scenario& scenario_;
  Ledger& ledger_;
  const std::set<NodeRef>& dead_;

  std::optional<schedule::Coordinator> coordinator_;
  Loan loan_;
  std::map<Rank, Timetable> timetables_;  // By gang size.
  std::map<Epoch, ModelGang> gangs_;
  std::optional<Seconds> stopped_at_;
  JobOutcome outcome_;
};

}  // namespace harrow::forecast
