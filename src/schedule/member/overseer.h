// The executor's supervisor on a node. It passes progress to the mailbox, says when a checkpoint
// is due, and has each capture protected on another thread while computing goes on.
#pragma once

#include <thread>

#include "execute/executor.h"
#include "schedule/member/core_waits.h"
#include "schedule/member/mailbox.h"
#include "schedule/node_parts.h"

namespace harrow::schedule {

class Overseer : public Supervisor {
 public:
  Overseer(const NodeParts& parts, const Summons& summons, const Briefing& briefing,
           const Plan& plan, Mailbox& mailbox, std::stop_token stop);

  void begin(const Assignment& assignment);
  // Whether an operation has been completed since.
  bool has_advanced() const { return advanced_; }

  // Adds what is new in them to the node's counters. Their peak is what the process holds now.
  JobCosts count_costs(const ExecutionStats& so_far);

  void reached(const Position& position, const ExecutionStats& so_far) override;
  void check_alive() override;
  Wish checkpoint_wish(const Position& position) override;
  Path capture_path(Bytes size) override;
  void captured(const Position& position, const std::optional<CaptureFile>& file) override;

 private:
  std::uint64_t step_at(const Position& position) const;
  void protect(Capture capture, const std::optional<CaptureFile>& file, Clock::time_point began);
  std::vector<Peer> shard_holders() const;

  const NodeParts& parts_;
  const Summons& summons_;
  const Briefing& briefing_;
  const Plan& plan_;
  Mailbox& mailbox_;
  const std::stop_token stop_;
  const std::uint64_t invariant_steps_;

  std::uint64_t task_ = 0;
  bool saves_invariants_ = false;
  bool advanced_ = false;
  // Completing the step after this one shows that the job has resumed, so it is reported at once.
  std::optional<std::uint64_t> awaited_step_;
  Clock::time_point sampled_at_;
  Clock::time_point saved_at_;  // When the assignment, or the last capture, began.
  bool has_captured_ = false;   // In this assignment.
  std::uint64_t captures_ = 0;
  JobCosts counted_;
  CoreWaits core_waits_;
  std::jthread protector_;
};

}  // namespace harrow::schedule
