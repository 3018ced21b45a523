// A node's coordinators: one for each duty that the ledger gives the node.
#pragma once

#include <memory>

#include "schedule/coordinator/shell/coordinator_shell.h"

namespace harrow::schedule {

class Coordinators {
 public:
  // Adds its route.
  explicit Coordinators(const NodeParts& parts);
  ~Coordinators();

 private:
  using Duties = Follower<Loan>::Records;

  void follow_duties(std::stop_token stop);
  void on_duties(const Duties& duties);
  std::shared_ptr<CoordinatorShell> find(const JobId& job);

  const NodeParts& parts_;
  std::mutex mutex_;
  std::map<JobId, std::shared_ptr<CoordinatorShell>> shells_;
  std::vector<std::shared_ptr<CoordinatorShell>>
      leaving_;  // Relieved, but perhaps still in a ledger call.
  MessageSender sender_;
  std::optional<Follower<Loan>> duties_;
  std::jthread starter_;
};

}  // namespace harrow::schedule
