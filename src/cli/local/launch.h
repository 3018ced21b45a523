// Starts nodes on this host, and waits until they can take a job.
#pragma once

#include <functional>
#include <map>

#include "cli/local/cluster_folder.h"
#include "wire/http_client.h"

namespace harrow {

class Launch {
 public:
  explicit Launch(const ClusterFolder& folder);

  void start(const LocalNode& node);

  // Until each has said that it is ready, and the ledger has its voters. Throws Unavailable if one
  // ends meanwhile, or they take too long.
  void wait_until_ready();

  // So that the first job has a prediction, and the survey an idle host. A cluster works without.
  void wait_for_rates();

 private:
  void retry(const std::string& subject, const std::function<void()>& check);
  void check_none_ended() const;
  std::string get(const LocalNode& node, const std::string& target);
  void check_voters();
  bool has_rates();

  HttpClient client_;
  const Clock::time_point began_ = Clock::now();
  std::map<pid_t, LocalNode> started_;
  bool has_said_why_ = false;
};

}  // namespace harrow
