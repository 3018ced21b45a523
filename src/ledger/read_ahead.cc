#include "ledger/read_ahead.h"

#include <algorithm>

namespace harrow {

void ReadAhead::fetch(const std::vector<std::string>& keys) {
  forget();
  Outcome outcome = ledger_.commit_or_throw({.reads = keys});
  for (std::size_t i = 0; i < keys.size(); ++i) known_[keys[i]] = std::move(outcome.reads[i]);
  revision_ = outcome.revision;
}

void ReadAhead::forget() {
  known_.clear();
  unused_name_.clear();
}

Outcome ReadAhead::commit(const Transaction& transaction) {
  const std::vector<std::string>& keys = transaction.reads;
  if (transaction.only_reads() && transaction.conditions.empty()) {
    if (keys.empty() || !std::ranges::all_of(keys, std::bind_front(&ReadAhead::knows, this))) {
      return ledger_.commit(transaction);
    }
    Outcome outcome{Verdict::kCommitted, revision_};
    for (const std::string& key : keys) outcome.reads.push_back(known_[key]);
    return outcome;
  }
  Outcome outcome = ledger_.commit(transaction);
  revision_ = outcome.revision;
  outcome.committed() && transaction.prefix_deletes.empty() ? apply(transaction) : forget();
  return outcome;
}

bool ReadAhead::knows(const std::string& key) const {
  return known_.contains(key) ||
         (!unused_name_.empty() && key.find(unused_name_) != std::string::npos);
}

void ReadAhead::apply(const Transaction& transaction) {
  for (const std::string& key : transaction.deletes) known_[key].reset();
  for (const Put& put : transaction.puts) {
    if (!knows(put.key)) continue;  // It would not know when the key was created.
    std::optional<Entry>& entry = known_[put.key];
    entry = Entry{put.key, put.value, entry ? entry->created : revision_, revision_, put.lease};
  }
}

}  // namespace harrow
