#include "ledger/memory_ledger.h"

#include <algorithm>

#include "base/error.h"

namespace harrow {

Outcome MemoryLedger::commit(const Transaction& transaction) {
  std::lock_guard lock(mutex_);
  Outcome outcome{.verdict = Verdict::kRejected};
  if (std::ranges::all_of(transaction.conditions, [&](auto& each) { return holds(each); })) {
    for (const Put& put : transaction.puts) {
      if (put.lease != LeaseId{} && !leases_.contains(put.lease)) return outcome;
    }
    apply(transaction);
    outcome.verdict = Verdict::kCommitted;
  }
  outcome.revision = revision_;
  for (const std::string& key : transaction.reads) {
    const Entry* entry = find(key);
    outcome.reads.push_back(entry ? std::optional(*entry) : std::nullopt);
  }
  return outcome;
}

Page MemoryLedger::read_page(const PageRequest& request) {
  std::lock_guard lock(mutex_);
  Page page{.revision = request.revision == 0 ? revision_ : request.revision};
  const Entries past = page.revision == revision_ ? Entries{} : entries_at(page.revision);
  const Entries& entries = page.revision == revision_ ? entries_ : past;
  for (auto at = entries.lower_bound(std::max(request.prefix, request.from));
       at != entries.end() && at->first.starts_with(request.prefix); ++at) {
    page.more = ++page.total > request.limit && request.limit != 0;
    if (!page.more) page.entries.push_back(at->second);
  }
  return page;
}

void MemoryLedger::watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
                         std::stop_token stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return revision_ > after; }) && !stop.stop_requested()) {
    const auto first = std::ranges::partition_point(
        history_, [&](const Change& change) { return change.entry.modified <= after; });
    std::vector<Change> changes;
    std::copy_if(first, history_.end(), std::back_inserter(changes),
                 [&](const Change& change) { return change.entry.key.starts_with(prefix); });
    after = revision_;
    lock.unlock();
    if (!changes.empty()) visit(std::move(changes));
    lock.lock();
  }
}

LeaseId MemoryLedger::grant_lease(std::chrono::seconds) {
  std::lock_guard lock(mutex_);
  ++last_lease_.value;
  leases_.insert(last_lease_);
  return last_lease_;
}

bool MemoryLedger::renew_lease(LeaseId lease) {
  std::lock_guard lock(mutex_);
  return leases_.contains(lease);
}

void MemoryLedger::revoke_lease(LeaseId lease) {
  std::lock_guard lock(mutex_);
  if (leases_.erase(lease) == 0) return;
  Transaction removal;
  for (const auto& [key, entry] : entries_) {
    if (entry.lease == lease) removal.deletes.push_back(key);
  }
  apply(removal);
}

void MemoryLedger::compact() {
  std::lock_guard lock(mutex_);
  history_.clear();
}

const Entry* MemoryLedger::find(const std::string& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

bool MemoryLedger::holds(const Condition& condition) const {
  const Entry* entry = find(condition.key);
  if (condition.kind == Condition::Kind::kValueIs) return entry && entry->value == condition.value;
  if (!entry) return condition.revision == 0;
  return condition.revision ==
         (condition.kind == Condition::Kind::kCreatedAt ? entry->created : entry->modified);
}

void MemoryLedger::apply(const Transaction& transaction) {
  const Revision next = revision_ + 1;
  const std::size_t changes_before = history_.size();
  const auto erase = [&](Entries::iterator at) {
    history_.push_back({Change::Kind::kDelete, {.key = at->first, .modified = next}});
    return entries_.erase(at);
  };
  for (const std::string& key : transaction.deletes) {
    if (const auto at = entries_.find(key); at != entries_.end()) erase(at);
  }
  for (const std::string& prefix : transaction.prefix_deletes) {
    auto at = entries_.lower_bound(prefix);
    while (at != entries_.end() && at->first.starts_with(prefix)) at = erase(at);
  }
  for (const Put& put : transaction.puts) {
    Entry& entry = entries_[put.key];
    HARROW_CHECK(entry.modified != next);
    entry = {put.key, put.value, entry.created == 0 ? next : entry.created, next, put.lease};
    history_.push_back({Change::Kind::kPut, entry});
  }
  if (history_.size() == changes_before) return;
  revision_ = next;
  changed_.notify_all();
}

MemoryLedger::Entries MemoryLedger::entries_at(Revision revision) const {
  Entries entries;
  for (const Change& change : history_) {
    if (change.entry.modified > revision) break;
    if (change.kind == Change::Kind::kPut) {
      entries[change.entry.key] = change.entry;
    } else {
      entries.erase(change.entry.key);
    }
  }
  return entries;
}

}  // namespace harrow
