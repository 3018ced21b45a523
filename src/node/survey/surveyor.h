// Has each host measured once it is idle, and again from time to time, a few hosts at once. So a
// thousand nodes on one host cost one survey, and no job ever waits for one.
#pragma once

#include <thread>

#include "node/survey/group.h"
#include "schedule/node_parts.h"

namespace harrow::survey {

// Works on its own thread. Two at once would only spoil each other's survey, and try again.
class Surveyor {
 public:
  Surveyor(const NodeParts& parts, const LiveNodes& live);

 private:
  void run(std::stop_token stop);
  bool survey_some(const LiveNodes::Snapshot& live, std::stop_token stop);
  std::set<std::string> busy_hosts(const LiveNodes::Snapshot& live) const;
  std::vector<Rates> survey(const Group& group, std::stop_token stop) const;

  const NodeParts& parts_;
  const LiveNodes& live_;
  std::jthread thread_;
};

}  // namespace harrow::survey
