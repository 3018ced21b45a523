// A local copy of the records under one prefix of the ledger, kept current by a watch on a thread
// of its own. It may lag, but it never goes back.
#pragma once

#include <spdlog/spdlog.h>

#include <atomic>
#include <functional>
#include <map>
#include <thread>

#include "base/rest.h"
#include "ledger/jobs/keys.h"
#include "ledger/ledger.h"
#include "ledger/tunables.h"

namespace harrow::schedule {

template <typename Record>
struct Versioned {
  Record record;
  Revision created = 0;
  Revision modified = 0;
};

// The keys are the prefix and then an id.
template <typename Record, typename Key = JobId>
class Follower {
 public:
  using Records = std::map<Key, Versioned<Record>>;

  // `on_change` runs on this object's thread, after each reading and each change.
  Follower(Ledger& ledger, std::string prefix, std::function<void(const Records&)> on_change)
      : ledger_(ledger),
        prefix_(std::move(prefix)),
        on_change_(std::move(on_change)),
        thread_([this](std::stop_token stop) { follow(stop); }) {}

  // Whether its last attempt to read the records failed.
  bool failing() const { return failing_; }

 private:
  void follow(std::stop_token stop) {
    while (!stop.stop_requested()) {
      const Clock::time_point began = Clock::now();
      try {
        read_and_watch(stop);
      } catch (const Error& error) {
        spdlog::debug("following {}: {}", prefix_, error.what());
      }
      // A watch that has merely run its time is renewed at once.
      rest(kRetryInterval - (Clock::now() - began), stop);
    }
  }

  void read_and_watch(std::stop_token stop) {
    Records records;
    const auto put = [&](const Entry& entry) {
      records[key_of(entry)] = {decode<Record>(entry.value), entry.created, entry.modified};
    };
    const auto apply = [&](const std::vector<Change>& changes) {
      for (const Change& change : changes) {
        if (change.kind == Change::Kind::kPut) {
          put(change.entry);
        } else {
          records.erase(key_of(change.entry));
        }
      }
      on_change_(records);
    };
    Revision revision = 0;
    try {
      revision = ledger_.scan(prefix_, put);
    } catch (const Unavailable&) {
      failing_ = true;
      throw;
    }
    failing_ = false;
    on_change_(records);
    ledger_.watch(prefix_, revision, apply, stop);
  }

  Key key_of(const Entry& entry) const { return {entry.key.substr(prefix_.size())}; }

  Ledger& ledger_;
  const std::string prefix_;
  const std::function<void(const Records&)> on_change_;
  std::atomic<bool> failing_ = false;
  std::jthread thread_;
};

}  // namespace harrow::schedule
