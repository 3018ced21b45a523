// A node's part in a survey: a short-lived gang whose members time their kernels and links
// together.
//
// It borrows the memory that is set aside for a gang, so a node that is computing declines, and a
// real gang ends the survey at once.
#pragma once

#include <atomic>
#include <thread>

#include "node/config.h"
#include "plan/rates.h"
#include "schedule/node_parts.h"
#include "wire/call.h"

namespace harrow::survey {

struct Survey {
  static constexpr char kName[] = "survey";
  using Reply = Rates;
  static constexpr std::size_t kFirstFields = 6;

  std::string name;  // No two surveys share one.
  Rank rank = 0;
  std::vector<Address> members;  // At least two.
  Seconds link_time{};
  double most_load = 1;
  bool times_disk = false;  // One node of a host does.
  Seconds meeting_time{};   // For Rates::network_messages_per_node, if at all. Since format 9.
};

class Probes {
 public:
  // Adds its route, so before server.start(). Stop the server before destroying this.
  Probes(const NodeConfig& config, const NodeParts& parts);

 private:
  Rates take_part(const Survey& survey, std::stop_token stop) const;

  const NodeConfig& config_;
  const NodeParts& parts_;
  std::mutex mutex_;  // For `thread_`.
  std::atomic<bool> busy_ = false;
  std::jthread thread_;
};

}  // namespace harrow::survey
