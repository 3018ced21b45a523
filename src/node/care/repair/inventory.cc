#include "node/care/repair/inventory.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/hang_detection/watched_thread.h"
#include "ledger/entries.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "store/tunables.h"

namespace harrow::repair {

constexpr char kScrubbedKey[] = "care/scrubbed";

bool scrub_is_due(const std::string& key, Seconds interval, Seconds after, Seconds until) {
  const Seconds own = std::chrono::milliseconds(checksum(bytes_of(key)) >> 32);
  return std::floor((until + own) / interval) != std::floor((after + own) / interval);
}

// What fell due while no node had the office is made up for.
Inventory::Inventory(const NodeParts& parts, const LiveNodes& live, const Condition& in_office)
    : parts_(parts),
      live_(live),
      in_office_(in_office),
      mover_(parts, in_office),
      recorded_scrub_(decode_entry<Seconds>(parts.ledger.get(kScrubbedKey)).value_or(wall_now())),
      scrubbed_until_(std::min(recorded_scrub_, wall_now() - kResignationGap)) {}

bool Inventory::is_due() {
  return Clock::now() >= next_ || live_.snapshot() != live_at_start_ ||
         (left_files_out_ && mover_.take_progress());
}

void Inventory::take(const std::stop_token& stop) {
  const auto began = Clock::now();
  live_at_start_ = live_.snapshot();
  next_ = {};
  // The interval follows from the store's weight, which the first inventory has yet to find.
  scrub_until_ = published_ ? wall_now() : scrubbed_until_;
  not_to_ask_.clear();
  voters_.clear();
  parts_.ledger.scan(kVoterPrefix, [&](const Entry& mark) {
    voters_.insert({mark.key.substr(kVoterPrefix.size())});
  });

  FileCounts counts;
  Bytes weight = 0;
  bool had_room = true;
  Seconds waited{};  // For silent holders, which loads nobody.
  for (Listing listing; !listing.is_last;) {
    hang_detection::beat();
    const auto live = live_.snapshot();
    std::vector<BlobEntry> page = read_blobs_after(parts_.ledger, listing.after, kFilesPerPage);
    listing.is_last = page.size() < kFilesPerPage;
    for (const BlobEntry& entry : page) weight += entry.blob.size + kWeightOfAFile;

    const auto asked_at = Clock::now();
    const std::size_t silent_before = not_to_ask_.size();
    listing.files = ask_holders(std::move(page), *live, stop);
    if (not_to_ask_.size() > silent_before) waited += Clock::now() - asked_at;

    const Mover::Intake intake = mover_.take(listing, health_of(*live));
    had_room &= intake.had_room;
    for (const Need need : intake.needs) {
      counts.under_copied += need <= Need::kThirdCopy;
      counts.misplaced += need == Need::kBetterPlace;
      counts.lost += need == Need::kSearch;
    }
    if (!listing.is_last) listing.after = listing.files.back().entry.key;
  }

  if (counts != published_) {
    if (counts.lost > published_.value_or(FileCounts{}).lost) {
      spdlog::warn("{} files have no good copy on any live node", counts.lost);
    }
    publish_file_counts(parts_.ledger, counts, in_office_);
    published_ = counts;
  }
  // A node that holds nothing any more is not asked, and so could never be heard again.
  std::erase_if(silences_, [&](const auto& one) { return !not_to_ask_.contains(one.first); });
  scrubbed_until_ = scrub_until_;
  weight_ = weight;
  if (scrubbed_until_ - recorded_scrub_ >= kScrubRecordPeriod) {
    parts_.ledger.commit(
        {.conditions = {in_office_}, .puts = {{kScrubbedKey, encode(scrubbed_until_)}}});
    recorded_scrub_ = scrubbed_until_;
  }
  left_files_out_ = !had_room;
  next_ = after_rest(Clock::now() - began - waited, live_at_start_->size() * kInventoryGapPerNode);
}

std::vector<FileState> Inventory::ask_holders(std::vector<BlobEntry> page,
                                              const LiveNodes::Snapshot& live,
                                              const std::stop_token& stop) {
  std::vector<StoredBlob> blobs;
  std::set<Blob> to_scrub;
  std::set<NodeId> holders;
  for (const BlobEntry& entry : page) {
    blobs.push_back(stored_blob(entry.job, entry.blob));
    holders.insert(entry.blob.holders.begin(), entry.blob.holders.end());
    if (scrub_is_due(entry.key, store::scrub_interval(weight_), scrubbed_until_, scrub_until_)) {
      to_scrub.insert(blobs.back().blob);
    }
  }
  std::vector<Peer> asked;
  for (const NodeId& holder : holders) {
    if (live.contains(holder) && !not_to_ask_.contains(holder) &&
        live.at(holder).profile.standing != Standing::kUnreachable) {
      asked.push_back(peer_of(live.at(holder).profile));
    }
  }
  MissingCopies missing = parts_.blobs.look_for_copies(blobs, asked, stop, to_scrub);
  note_silences(asked, missing.silent, live, stop);

  std::vector<FileState> files;
  files.reserve(page.size());
  for (std::size_t i = 0; i < page.size(); ++i) {
    files.push_back({std::move(page[i]), missing.blobs[blobs[i].blob]});
  }
  return files;
}

// The roll call spares the wait for a dead holder's lease to end.
void Inventory::note_silences(const std::vector<Peer>& asked, const std::set<NodeId>& silent,
                              const LiveNodes::Snapshot& live, const std::stop_token& stop) {
  std::vector<Peer> called;
  for (const Peer& peer : asked) {
    if (!silent.contains(peer.id)) {
      silences_.erase(peer.id);
      continue;
    }
    Silence& silence = silences_[peer.id];
    const Incarnation incarnation = live.at(peer.id).incarnation;
    silence = {incarnation, silence.of == incarnation ? silence.since : Clock::now()};
    not_to_ask_.insert(peer.id);
    called.push_back(peer);
  }
  for (const Peer& dead : call_roll(parts_.client, called, stop).dead) {
    silences_.at(dead.id).is_dead = true;
  }
}

Health Inventory::health_of(const LiveNodes::Snapshot& live) const {
  Health health;
  for (const auto& [id, node] : live) {
    NodeHealth& verdict = health[id] = {peer_of(node.profile)};
    verdict.peer.voter = voters_.contains(id);
    const auto found = silences_.find(id);
    if (found != silences_.end() && found->second.of == node.incarnation) {
      const Silence& silence = found->second;
      const bool is_gone = silence.is_dead || Clock::now() - silence.since >= kLongestHolderSilence;
      verdict.fitness = is_gone ? Fitness::kUnfit : Fitness::kSuspect;
    }
    if (node.profile.standing == Standing::kUnreachable) verdict.fitness = Fitness::kUnfit;
  }
  return health;
}

}  // namespace harrow::repair
