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
  Follower(Ledger& ledger, std::string prefix, std::function<void(const Records&)> on_change,
           Seconds between_readings = kLongestSilence)
      : ledger_(ledger),
        prefix_(std::move(prefix)),
        on_change_(std::move(on_change)),
        interval_(between_readings),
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
    try {
      read();
    } catch (const Unavailable&) {
      failing_ = true;
      throw;
    }
    failing_ = false;
    on_change_(records_);
    ledger_.watch(prefix_, read_at_, std::bind_front(&Follower::on_news, this), stop);
  }

  void read() {
    read_due_ = Clock::now() + interval_;
    Records records;
    read_at_ = ledger_.scan(prefix_, [&](const Entry& entry) { put(entry, records); });
    records_ = std::move(records);
  }

  void on_news(std::vector<Change> changes) {
    std::erase_if(changes, [&](const Change& one) { return one.entry.modified <= read_at_; });
    for (const Change& change : changes) {
      if (change.kind == Change::Kind::kPut) {
        put(change.entry, records_);
      } else {
        records_.erase(key_of(change.entry));
      }
    }
    if (!changes.empty()) on_change_(records_);
    if (Clock::now() < read_due_) return;
    // A watch may leave changes out. A new one would cost every node a handshake.
    try {
      read();
    } catch (const Unavailable& error) {
      return spdlog::debug("reading {} again: {}", prefix_, error.what());
    }
    on_change_(records_);
  }

  void put(const Entry& entry, Records& records) const {
    records[key_of(entry)] = {decode<Record>(entry.value), entry.created, entry.modified};
  }

  Key key_of(const Entry& entry) const { return {entry.key.substr(prefix_.size())}; }

  Ledger& ledger_;
  const std::string prefix_;
  const std::function<void(const Records&)> on_change_;
  const Seconds interval_;
  Records records_;
  Revision read_at_ = 0;
  std::chrono::time_point<Clock, Seconds> read_due_;
  std::atomic<bool> failing_ = false;
  std::jthread thread_;
};

}  // namespace harrow::schedule
