// The jobs whose files are on this disk, and which a recovered ledger does not know. They look like
// deleted jobs, but the log that `harrow recover` went on from may only be older than they are, and
// then their results are nowhere else. So their files are left for the operator.
//
// They are listed once in each era, before anything is removed in it. Without its file, which is
// store/forgotten, the list is made again.
#pragma once

#include <set>

#include "ledger/roster.h"
#include "store/blob_store.h"

namespace harrow {

// For one thread. Whatever asks the ledger throws Unavailable.
class ForgottenJobs {
 public:
  ForgottenJobs(Ledger& ledger, const BlobStore& blobs, const Path& store);

  void note_era(Era era);
  // A job that was only being accepted when it was listed leaves the list here.
  bool keeps(const JobId& job);

 private:
  struct List {
    Era era = 0;
    std::set<JobId> jobs;
  };

  void keep(List list);

  Ledger& ledger_;
  const BlobStore& blobs_;
  const Path file_;
  List list_;
};

}  // namespace harrow
