// Hands out a job's committed sums, holding one page of the ledger at a time. That is quick if they
// are asked for in their order.
#pragma once

#include "execute/sum_file.h"
#include "schedule/files/job_files.h"

namespace harrow::schedule {

class CommittedSums {
 public:
  CommittedSums(const NodeParts& parts, JobFiles& files, const JobId& job);

  Content record_of(std::uint64_t task);
  // These files last until the next is asked for.
  SumFile file_of(std::uint64_t task);
  SumFile file_of_total(const Content& total);

 private:
  SumFile file_with(const Content& small);

  Ledger& ledger_;
  JobFiles& files_;
  const JobId& job_;
  ScratchFile scratch_;
  ScratchFile fetched_;  // A download takes its own room.
  std::optional<File> inline_file_;
  std::vector<Entry> page_;
  std::size_t next_ = 0;
};

}  // namespace harrow::schedule
