#include "ledger/nodes/live_nodes.h"

#include <spdlog/spdlog.h>

#include "base/rest.h"
#include "base/start_thread.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

void apply(const Change& change, LiveNodes::Snapshot& nodes) {
  const NodeId id{change.entry.key.substr(kLivePrefix.size())};
  if (change.kind == Change::Kind::kPut) {
    nodes[id] = live_node_of(change.entry);
  } else {
    nodes.erase(id);
  }
}

}  // namespace

LiveNodes::LiveNodes(Ledger& ledger, std::function<void()> on_change)
    : ledger_(ledger),
      on_change_(std::move(on_change)),
      thread_([this](std::stop_token stop) { follow(stop); }) {}

std::shared_ptr<const LiveNodes::Snapshot> LiveNodes::snapshot() const {
  std::lock_guard lock(mutex_);
  return snapshot_;
}

void LiveNodes::follow(std::stop_token stop) {
  const auto on_changes = [this](const std::vector<Change>& changes) {
    Snapshot nodes = *snapshot();
    for (const Change& change : changes) apply(change, nodes);
    publish(std::move(nodes));
  };
  do {
    try {
      Snapshot nodes;
      const Revision revision = ledger_.scan(kLivePrefix, [&](Entry entry) {
        apply({Change::Kind::kPut, std::move(entry)}, nodes);
      });
      publish(std::move(nodes));
      // No witness confirms a watch, and a damaged member's may miss changes for good.
      std::stop_source end;
      const std::stop_callback if_stopped(stop, [&] { end.request_stop(); });
      const auto timer = start_thread([&](std::stop_token over) {
        if (rest(kLongestSilence, over)) end.request_stop();
      });
      ledger_.watch(kLivePrefix, revision, on_changes, end.get_token());
    } catch (const Error& error) {
      spdlog::debug("following the live nodes: {}", error.what());
    }
  } while (rest(kRetryInterval, stop));
}

void LiveNodes::publish(Snapshot nodes) {
  {
    std::lock_guard lock(mutex_);
    if (snapshot_ && *snapshot_ == nodes) return;
    snapshot_ = std::make_shared<const Snapshot>(std::move(nodes));
  }
  if (on_change_) on_change_();
}

}  // namespace harrow
