// What this process has lately spent its time on, for GET /v1/timesheet. No decision rests on it.
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace harrow {

enum class Activity {
  kPlanning,   // On a thread of its own, so it may overlap the others.
  kJoining,    // Asked to join a gang, until all members have answered the coordinator.
  kLinking,    // Connecting to the other members.
  kStanding,   // In a gang that has no assignment.
  kFetching,   // The plan and the leaves.
  kRestoring,  // From a checkpoint.
  kRunning,
  kSumming,  // Storing a range's sum, or adding up the result.
};
std::string_view name_of(Activity activity);

// What a member waits for when it cannot compute.
enum class Wait {
  kSending,  // Its own messages have not all left.
  kData,     // They have, and a peer's have not come.
  kVote,     // A few bytes from a peer, by which the gang agrees on something.
};

struct Stint {
  Activity activity{};
  JobId job;
  std::uint32_t members = 0;  // Of the gang, once that is known.
  std::uint32_t run = 0;      // While it is restoring or running.
  double began = 0;           // In seconds since 1970.
  float seconds = 0;
  float processor_seconds = 0;  // Of the whole process.
  // Parts of `seconds`.
  float sending = 0, awaiting_data = 0, voting = 0, checkpointing = 0;
  float flops = 0, bytes_sent = 0;
};

// A node is in one gang at a time, so each of its stints as a member ends the one before. For any
// thread.
class Timesheet {
 public:
  // A few minutes' worth on a node that is busy with short jobs, in under 100 KiB.
  static constexpr std::size_t kStintsKept = 1024;

  void join(const JobId& job);
  void set_members(std::size_t members);
  // Does nothing outside a gang.
  void turn_to(Activity activity, std::optional<std::uint32_t> run = {});
  void leave();

  // These count towards the stint in hand.
  void waited(Wait wait, Seconds time);
  void worked(double flops, double bytes_sent, Seconds checkpointing);

  void planned(const JobId& job, Seconds time);  // Until now.

  std::vector<Stint> stints()
      const;  // By their ends. The one in hand counts as far as it has come.

 private:
  Stint in_hand_so_far() const;
  void keep(Stint stint);

  mutable std::mutex mutex_;
  std::deque<Stint> ended_;
  std::optional<Stint> in_hand_;
  Clock::time_point began_at_;
  Seconds processor_time_at_start_{};
};

Timesheet& timesheet();  // This process's.

}  // namespace harrow
