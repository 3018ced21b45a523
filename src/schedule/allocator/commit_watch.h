// Finds the coordinators that commit nothing. One can keep its lease and still be unable to claim
// its job or to write, as over a link that drops large packets, and it then cannot resign either.
// So every coordinator commits each few seconds, news or not, and the allocator looks for that.
//
// Only time in which the allocator itself could read the ledger counts, and no two clocks are
// compared.
#pragma once

#include "ledger/ledger.h"
#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

class CommitWatch {
 public:
  // Returns the jobs whose coordinators are to be replaced. Reads the ledger if that is due, and
  // then throws Unavailable.
  std::set<JobId> look(Ledger& ledger, const Loans& loans, Seconds now);

  // As of the last reading. Their silence is then no fault of theirs: see closed_cluster.h.
  bool cluster_is_closed() const { return closed_; }

 private:
  struct Watched {
    std::uint64_t placement = 0;
    Revision progress = 0;
    Seconds silence{};
  };

  void read(Ledger& ledger, const Loans& loans, Seconds elapsed);

  std::map<JobId, Watched> jobs_;
  std::optional<Seconds> read_at_;
  bool closed_ = false;
};

}  // namespace harrow::schedule
