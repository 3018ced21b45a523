#include "node/care/caretaker.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/election.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "schedule/peers.h"

namespace harrow {
namespace {

constexpr char kRole[] = "caretaker";

// When work that took `spent` may be done again, to stay within its share of the time.
Clock::time_point after_rest(Seconds spent, Seconds least = {}) {
  const Seconds rest = std::max(least, spent / kCareTimeShare - spent);
  return Clock::now() + std::chrono::duration_cast<Clock::duration>(rest);
}

}  // namespace

Caretaker::Caretaker(const NodeParts& parts) : parts_(parts) {}

void Caretaker::tend(std::stop_token stop) {
  if (!hold_office()) return live_.reset();
  if (!live_) live_ = std::make_unique<LiveNodes>(parts_.ledger);
  const auto live = live_->snapshot();
  if (!live) return;
  if (Clock::now() >= next_scan_) repair_doubtful(*live, stop);
  if (Clock::now() >= next_scrub_) scrub_some(*live, stop);
}

bool Caretaker::hold_office() {
  const std::optional<LiveNode> self = parts_.self();
  if (!self || !(live_ || parts_.may_allocate())) return false;
  return campaign(parts_.ledger, kRole, *self).incarnation == self->incarnation;
}

void Caretaker::repair_doubtful(const LiveNodes::Snapshot& live, std::stop_token stop) {
  Seconds reading{};
  std::set<std::string> forgotten = failed_;
  for (std::string after; !stop.stop_requested();) {
    const auto began = Clock::now();
    const std::vector<BlobEntry> page = read_blobs_after(parts_.ledger, after, kBlobsPerPage);
    reading += Clock::now() - began;
    for (const BlobEntry& entry : page) {
      forgotten.erase(entry.key);
      if (failed_.contains(entry.key) || needs_repair(entry.blob, live, trusted_)) {
        repair(entry, live, stop);
      }
    }
    if (page.size() < kBlobsPerPage) break;
    after = page.back().key;
  }
  for (const std::string& key : forgotten) failed_.erase(key);
  for (const auto& [id, node] : live) trusted_ = std::max(trusted_, node.incarnation);
  next_scan_ = after_rest(reading);
}

// Finds what no restart announces: rot, and files removed under a running node.
void Caretaker::scrub_some(const LiveNodes::Snapshot& live, std::stop_token stop) {
  const auto began = Clock::now();
  const auto page = read_blobs_after(parts_.ledger, scrubbed_up_to_, kBlobsPerPage);
  for (const BlobEntry& entry : page) {
    repair(entry, live, stop);
    scrubbed_up_to_ = entry.key;
    if (Clock::now() - began > kRepairPeriod) break;
  }
  if (page.empty()) scrubbed_up_to_.clear();
  next_scrub_ = after_rest(Clock::now() - began, page.empty() ? kScrubPeriod : Seconds::zero());
}

void Caretaker::repair(const BlobEntry& entry, const LiveNodes::Snapshot& live,
                       std::stop_token stop) {
  std::vector<Peer> peers;
  for (const auto& [id, node] : live) peers.push_back(peer_of(node.profile));
  try {
    const auto holders = parts_.blobs.repair(stored_blob(entry.job, entry.blob), peers, stop);
    if (!std::ranges::is_permutation(holders, entry.blob.holders)) {
      if (!replace_holders(parts_.ledger, entry, holders)) return;
      spdlog::info("job {}: {} is now held by {}", entry.job, entry.key, fmt::join(holders, ", "));
    }
    failed_.erase(entry.key);
  } catch (const Unavailable& error) {
    if (stop.stop_requested()) throw;
    if (failed_.insert(entry.key).second) {
      spdlog::warn("job {}: cannot yet repair {}: {}", entry.job, entry.key, error.what());
    }
  }
}

}  // namespace harrow
