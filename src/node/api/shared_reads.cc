#include "node/api/shared_reads.h"

#include <utility>

#include "ledger/read_ahead.h"
#include "node/tunables.h"

namespace harrow {

void SharedReads::add(const std::string& user, Request request) {
  std::unique_lock lock(mutex_);
  waiting_[user].push_back(std::move(request));
  if (std::exchange(serving_, true)) return;
  lock.unlock();
  thread_.post([this] { serve(); });
}

void SharedReads::serve() {
  for (Batch batch; !(batch = take(kKeysPerSharedRead)).requests.empty();) {
    ReadAhead ledger(ledger_);
    try {
      ledger.fetch({batch.keys.begin(), batch.keys.end()});
    } catch (const std::exception& error) {
      for (const Request& request : batch.requests) request.fail(error);
      // Each further read would take seconds to fail likewise, and other nodes may do better.
      for (const Request& request : take(SIZE_MAX).requests) request.fail(error);
      continue;
    }
    for (const Request& request : batch.requests) {
      try {
        request.answer(ledger);
      } catch (const std::exception& error) {
        request.fail(error);
      }
    }
  }
}

SharedReads::Batch SharedReads::take(std::size_t enough_keys) {
  const std::lock_guard lock(mutex_);
  Batch batch;
  while (!waiting_.empty() && batch.keys.size() < enough_keys) {
    auto next = waiting_.upper_bound(last_served_);
    if (next == waiting_.end()) next = waiting_.begin();
    auto& [user, requests] = *next;
    last_served_ = user;
    batch.keys.insert(requests.front().keys.begin(), requests.front().keys.end());
    batch.requests.push_back(std::move(requests.front()));
    requests.pop_front();
    if (requests.empty()) waiting_.erase(next);
  }
  serving_ = !batch.requests.empty();
  return batch;
}

}  // namespace harrow
