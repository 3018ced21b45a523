// For tests of background care: real stores, and a ledger in memory. Node 0 does the caring.
#pragma once

#include <gmock/gmock.h>

#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "ledger/testing/eventually.h"
#include "node/care/repairer.h"
#include "store/testing/local_stores.h"

namespace harrow {

class InterruptedLedger : public MemoryLedger {
 public:
  // Once, between the next read of a page under `prefix` and its answer.
  void interrupt(std::string prefix, std::function<void()> event) {
    prefix_ = std::move(prefix);
    event_ = std::move(event);
  }

  Page read_page(const PageRequest& request) override {
    Page page = MemoryLedger::read_page(request);
    if (request.prefix == prefix_ && event_) std::exchange(event_, {})();
    return page;
  }

  // Once. Set it before any other thread uses the ledger.
  void before_writing(std::string key, std::function<void()> event) {
    key_ = std::move(key);
    write_event_ = std::move(event);
  }

  Outcome commit(const Transaction& transaction) override {
    if (std::ranges::count(transaction.puts, key_, &Put::key) > 0 && write_event_) {
      std::exchange(write_event_, {})();
    }
    return MemoryLedger::commit(transaction);
  }

 private:
  std::string prefix_, key_;
  std::function<void()> event_, write_event_;
};

// While it lasts, listing the folder fails, as on a bad disk or for want of descriptors.
class UnreadableFolder {
 public:
  explicit UnreadableFolder(Path folder) : folder_(std::move(folder)) {
    std::filesystem::rename(folder_, aside_.path() / "folder");
    std::filesystem::create_symlink(folder_, folder_);
  }
  ~UnreadableFolder() {
    EXPECT_TRUE(std::filesystem::remove(folder_)) << folder_ << " was removed";
    std::filesystem::rename(aside_.path() / "folder", folder_);
  }

 private:
  const Path folder_;
  const TemporaryFolder aside_;
};

class Care : public testing::Test {
 protected:
  explicit Care(bool started = true) : nodes_(8, started) {
    for (const Peer& peer : nodes_.peers()) {
      const NodeProfile profile{.id = peer.id, .host = peer.host, .address = peer.address.text()};
      live_.push_back(register_node(ledger_, profile, ledger_.grant_lease(std::chrono::hours{1})));
    }
  }

  // Results are checked in the order in which they are made.
  StoredBlob result_on(const std::vector<std::size_t>& holders) {
    const JobId job{fmt::format("job{:04}", results_++)};
    std::vector<Peer> peers;
    for (const std::size_t holder : holders) peers.push_back(nodes_[holder].peer);
    StoreNode& first = nodes_[holders.front()];
    const StoredBlob stored = first.blobs.put(job, first.write_scratch(job.value), peers);
    ledger_.commit({.puts = {{job_keys::result_blob(job), encode(record_of(stored))}}});
    return stored;
  }

  BlobEntry entry_of(const StoredBlob& stored) {
    return read_blob(ledger_, job_keys::result_blob(stored.blob.job)).value();
  }

  void kill(std::size_t node) {
    nodes_[node].kill();
    evict(ledger_, live_[node]);
  }

  void lose(const StoredBlob& stored) {
    for (const NodeId& holder : stored.holders) nodes_[holder].blobs.remove(stored.blob);
  }

  std::size_t copies_of(const StoredBlob& stored) {
    return nodes_[0]
        .blobs.ask_holders(stored_blob(stored.blob.job, entry_of(stored).blob), nodes_.peers())
        .confirmed.size();
  }

  bool tend_until(Repairer& repairer, const std::function<bool()>& condition) {
    return eventually([&] {
      repairer.tend({});
      return condition();
    });
  }

  LocalStores nodes_;
  InterruptedLedger ledger_;
  std::vector<LiveNode> live_;
  std::size_t results_ = 0;
  HttpServer unstarted_{{{"127.0.0.1", 0}, "secret"}};
  GangPort port_{unstarted_};
  GangMemory memory_{0};
  const NodeParts parts_{.ledger = ledger_,
                         .server = nodes_[0].server,
                         .client = nodes_[0].client,
                         .gang_port = port_,
                         .gang_memory = memory_,
                         .disk = nodes_[0].disk,
                         .blobs = nodes_[0].blobs,
                         .captures = nodes_[0].captures,
                         .self = [this] { return live_[0]; },
                         .may_allocate = [] { return true; }};
};

}  // namespace harrow
