#include "ledger/format_key.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/version.h"
#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/nodes/keys.h"
#include "ledger/roster.h"

namespace harrow {
namespace {

std::uint32_t format_of(const Entry& entry) {
  return decode<Version>(entry.value).format;
}

bool is_own_format(const Entry& entry) {
  return format_of(entry) == own_version().format;
}

bool was_overruled(const Entry& entry) {
  return entry.modified != entry.created;
}

// Ends every lease, and deletes what else a node writes of its own accord. No node of our format
// registers before the roster is there. Returns whether it found anything.
bool remove_strangers(Ledger& ledger) {
  std::vector<Entry> entries;
  ledger.scan("", [&](Entry entry) { entries.push_back(std::move(entry)); });
  if (std::ranges::count(entries, kRosterKey, &Entry::key) > 0) return false;
  bool found = false;
  for (const Entry& entry : entries) {
    if (entry.lease != LeaseId{}) {
      ledger.revoke_lease(entry.lease);
    } else if (entry.key.starts_with(kKnownPrefix) || entry.key.starts_with(kRatesPrefix)) {
      ledger.commit_or_throw({.conditions = {absent(kRosterKey)}, .deletes = {entry.key}});
    } else {
      continue;
    }
    found = true;
  }
  return found;
}

// Whether it committed. `arrival` was read before the nodes were.
bool raise_format(Ledger& ledger, const Entry& format, const std::optional<Entry>& arrival,
                  const Version& to) {
  Transaction rise{.conditions = {unchanged(kFormatKey, format), unchanged(kArrivalKey, arrival)},
                   .puts = {{kFormatKey, encode(to)}}};
  if (format_of(format) < 9 && to.format >= 9) {
    rise.puts.push_back({job_keys::kRecordedFrom, new_job_id(ledger).value});
  }
  const Outcome outcome = ledger.commit_or_throw(rise);
  if (outcome.committed()) spdlog::info("the cluster has been upgraded to Harrow {}", to.text());
  return outcome.committed();
}

// For a ledger whose records this build opens, but beside whose nodes it cannot run.
void take_over(Ledger& ledger, const Entry& format) {
  const std::optional<Entry> arrival = ledger.get(kArrivalKey);
  const Page live = ledger.read_page({.prefix = kLivePrefix, .limit = 1});
  if (!live.entries.empty()) {
    throw Unavailable(
        "{} nodes, such as {}, are still listed as running Harrow {}; the upgrade to {} goes on "
        "once all have been stopped",
        live.total, live.entries[0].key.substr(kLivePrefix.size()),
        decode<Version>(format.value).text(), own_version().text());
  }
  raise_format(ledger, format, arrival, own_version());
}

// For a ledger that is being restored. Returns the key.
Entry put_back_format(Ledger& ledger) {
  while (true) {
    const std::optional<Entry> entry = ledger.get(kFormatKey);
    // One below that of any peer is for take_over.
    if (entry && (format_of(*entry) >= active_format() || format_of(*entry) < kOldestPeerFormat))
      return *entry;
    ledger.commit_or_throw({.conditions = {unchanged(kFormatKey, entry)},
                            .puts = {{kFormatKey, encode(version_of(active_format()))}}});
  }
}

}  // namespace

Version version_of(std::uint32_t format) {
  return format == own_version().format ? own_version() : Version{format, "of an earlier release"};
}

void require_peer_format(const Entry& entry) {
  const auto cluster = decode<Version>(entry.value);
  if (can_open(cluster.format) && cluster.format >= kOldestPeerFormat) return;
  throw Incompatible(
      "this node runs Harrow {}, but its cluster runs {}; install a release of format {}{}",
      own_version().text(), cluster.text(), cluster.format,
      can_open(cluster.format) ? ", or restart all nodes with this one" : "");
}

Transaction agree_on_format(Ledger& ledger) {
  const Reads first = ledger.get_all({kFormatKey, kRestoringKey});
  const bool is_recovered = first[1].has_value();
  std::optional<Entry> entry = is_recovered ? put_back_format(ledger) : first[0];
  if (!entry) {
    ledger.commit_or_throw(
        {.conditions = {absent(kFormatKey)}, .puts = {{kFormatKey, encode(own_version())}}});
    entry = ledger.get(kFormatKey);
  }
  if (!is_recovered && (!is_own_format(entry.value()) || was_overruled(*entry))) {
    const Reads reads = ledger.get_all({kFormatKey, kRosterKey});
    if (!reads[1]) throw Unavailable("the ledger is being founded");
    entry = reads[0].value();
  }
  if (can_open(format_of(*entry)) && format_of(*entry) < kOldestPeerFormat) {
    take_over(ledger, *entry);
    entry = ledger.get(kFormatKey).value();
  }
  require_peer_format(*entry);
  raise_active_format(format_of(*entry));
  return {.conditions = {unchanged(kFormatKey, entry)}, .puts = {{kArrivalKey, ""}}};
}

std::uint32_t advance_format(Ledger& ledger, const Version& own) {
  const Reads reads = ledger.get_all({kFormatKey, kArrivalKey, kRestoringKey});
  if (!reads[0]) throw Unavailable("the ledger is being founded");
  const std::uint32_t active = format_of(*reads[0]);
  // A node that is merely off may hold copies, so it is not locked out.
  const auto lags = [&](const NodeStatus& node) {
    return node.profile.format < own.format && (node.alive || !node.profile.draining);
  };
  if (active >= own.format || reads[2] || std::ranges::any_of(read_all_nodes(ledger), lags))
    return active;
  return raise_format(ledger, *reads[0], reads[1], own) ? own.format : active;
}

bool FormatClaim::settle(Ledger& ledger) try {
  const Reads reads = ledger.get_all({kFormatKey, kRosterKey});
  if (reads[1]) return true;
  const std::optional<Entry>& entry = reads[0];
  if (!entry || !is_own_format(*entry)) {
    if (entry) {
      spdlog::warn("a node of Harrow {} has reached the new ledger first, and is turned away",
                   decode<Version>(entry->value).text());
    }
    const Outcome outcome =
        ledger.commit_or_throw({.conditions = {unchanged(kFormatKey, entry), absent(kRosterKey)},
                                .puts = {{kFormatKey, encode(own_version())}}});
    return !entry && outcome.committed();
  }
  if (!was_overruled(*entry)) return true;
  if (remove_strangers(ledger) || !quiet_since_) {
    quiet_since_ = Clock::now();
    return false;
  }
  return Clock::now() >= *quiet_since_ + quiet_time_;
} catch (const Unavailable& error) {
  spdlog::debug("settling the ledger's format: {}", error.what());
  return false;
}

}  // namespace harrow
