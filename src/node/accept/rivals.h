// The other jobs that a new one will share the cluster with.
//
// A night's jobs may all arrive before the first has been planned. So those that are being planned
// count too, and each leaves a mark in the ledger meanwhile. The marks only shape plans: one that
// is lost, or stays until its node plans again, costs nothing but time.
#pragma once

#include <optional>

#include "ledger/nodes/membership.h"

namespace harrow {

std::size_t count_unfinished_jobs(Ledger& ledger);

class Rivals {
 public:
  // Marks `self` as planning until it is dropped. A node plans one job at a time.
  Rivals(Ledger& ledger, const std::optional<LiveNode>& self);
  Rivals(const Rivals&) = delete;
  ~Rivals();

  // Exact up to kManyJobs, beyond which it makes no difference.
  std::size_t count() const { return count_; }

 private:
  Ledger& ledger_;
  std::size_t count_;
  std::optional<std::string> mark_;
};

}  // namespace harrow
