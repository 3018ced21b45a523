// The archive names a job's inputs and a large result, but does not hold them. So a recovery may
// bring back a job whose files were all on the voters.
#pragma once

#include "schedule/node_parts.h"

namespace harrow::archive {

struct LostFiles {
  std::set<JobId> jobs;  // No live node has their result, their leaves or their plan.
  std::string last_key;  // Of this page of files. Empty if there are no more.
};

// From `harrow recover`, once the ledger is restored.
struct AskForLostFiles {
  static constexpr char kName[] = "ask-for-lost-files";
  using Reply = LostFiles;

  std::string after;
};

// Throws Unavailable.
LostFiles find_lost_files(const NodeParts& parts, const std::string& after);

}  // namespace harrow::archive
