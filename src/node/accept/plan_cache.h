// Plans that were made before, so that a parameter scan is planned once whichever nodes it reaches.
//
// A plan is kept on the disk of the live node that its key hashes to. Nothing depends on it: when
// that node is gone or slow, or its file is damaged, the job is planned again.
#pragma once

#include <optional>
#include <vector>

#include "base/checksum.h"
#include "ledger/ledger.h"
#include "plan/plan.h"
#include "prepare/planning.h"
#include "store/disk.h"
#include "wire/http_client.h"
#include "wire/http_server.h"

namespace harrow {

class PlanCache {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  PlanCache(Ledger& ledger, Disk& disk, HttpServer& server, HttpClient& client);

  // These pass over a plan that is too large to move with so much memory.
  std::optional<Plan> find(const Digest& key, Bytes memory);
  void keep(const Digest& key, const Plan& plan, Bytes memory);

 private:
  Path path_of(const HttpRequest& request) const;
  void forget_oldest() const;

  Ledger& ledger_;
  const Path folder_;
  HttpClient& client_;
};

}  // namespace harrow
