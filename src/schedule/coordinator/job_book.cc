#include "schedule/coordinator/job_book.h"

#include <cmath>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/replanning.h"
#include "schedule/narrow_checkpoint.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

Discard discard_of(const CheckpointId& checkpoint, const std::vector<CapturePlacement>& captures) {
  Discard discard{checkpoint};
  for (const CapturePlacement& capture : captures) {
    discard.holders.insert(capture.holders.begin(), capture.holders.end());
  }
  return discard;
}

std::uint64_t slices_in(const JobShape& shape, std::uint64_t task) {
  const std::uint64_t first = task % shape.ranges() * shape.slices_per_range;
  return std::min(shape.slices_per_range, shape.slices - first);
}

std::uint64_t slices_in(const JobShape& shape, const TaskSet& tasks) {
  const auto slices_before = [&](std::uint64_t task) {
    return task / shape.ranges() * shape.slices + task % shape.ranges() * shape.slices_per_range;
  };
  std::uint64_t slices = 0;
  for (const auto& [begin, end] : tasks.runs) slices += slices_before(end) - slices_before(begin);
  return slices;
}

double share_left(const JobShape& shape, const TaskSet& done, const Manifests& manifests) {
  std::map<std::uint64_t, double> steps;  // By slot, of its furthest checkpoint.
  for (const auto& [place, manifest] : manifests) {
    double& most = steps[slot_at(place) - job_keys::key_offset_in(place)];
    most = std::max(most, manifest.step + manifest.steps_within);
  }
  const double invariant_steps = shape.invariant_steps;
  double slices = slices_in(shape, done);
  std::map<std::uint64_t, double> invariants;  // By run, the share of them.
  for (const auto& [begin, end] : done.runs) {
    for (auto run = begin / shape.ranges(); run * shape.ranges() < end; ++run) invariants[run] = 1;
  }
  for (const auto& [slot, saved] : steps) {
    const bool is_invariant = slot >= kFirstInvariantSlot;
    double& share = invariants[is_invariant ? slot - kFirstInvariantSlot : slot / shape.ranges()];
    share = std::max(share, saved >= invariant_steps ? 1 : saved / invariant_steps);
    if (!is_invariant && !done.contains(slot))
      slices += std::fdim(saved, invariant_steps) / std::max<double>(shape.slice_steps, 1);
  }
  double work = slices / shape.slices * (1 - shape.invariant_work);
  for (const auto& [run, share] : invariants) work += share * shape.invariant_work;
  return std::fdim(1, work / shape.work_of_runs());
}

JobBook::JobBook(const Claim& claim)
    : job_(claim.job),
      epoch_(claim.epoch),
      plan_(claim.plan),
      entry_(claim.entry),
      key_offset_(key_offset_of(claim.entry.following)),
      keeps_stand_ins_(claim.entry.following && claim.entry.following->keeps_work),
      done_(claim.done),
      done_by_all_plans_(claim.done_by_all_plans),
      slices_run_(slices_in(entry_.shape, done_)),
      written_{.progress = claim.progress,
               .gangs = std::vector<GangStatus>(claim.gangs_cut_short),
               .demand = claim.entry.demand},
      progress_revision_(claim.progress_revision),
      manifests_(claim.manifests) {
  written_.progress.epoch = epoch_;
  written_.progress.sequence = 0;
}

void JobBook::add_sum(std::uint64_t task, Content sum) {
  waiting_sums_.emplace_back(task, std::move(sum));
}

bool JobBook::set_sum_aside(std::uint64_t task) {
  return done_.contains(task) && sums_aside_.insert(task).second;
}

void JobBook::take_sum_back(std::uint64_t task) {
  sums_aside_.erase(task);
  drop_checkpoints(task);
}

bool JobBook::all_committed(std::uint64_t tasks) const {
  return sums_in_flight_ == 0 && sums_aside_.empty() && done_.size() == tasks;
}

double JobBook::share_left(const JobShape& shape, const AbsentHolders& away) const {
  TaskSet sums = done_;
  for (const std::uint64_t task : sums_aside_) {
    if (!away.contains(task)) sums.erase(task);
  }
  return schedule::share_left(shape, sums, manifests_);
}

double JobBook::share_left_within_reach(const JobShape& shape, const AbsentHolders& away) const {
  TaskSet sums = done_;
  for (const std::uint64_t task : sums_aside_) sums.erase(task);
  Manifests manifests = manifests_;
  std::erase_if(manifests, [&](const auto& one) { return away.contains(one.second.id); });
  return schedule::share_left(shape, sums, manifests);
}

std::vector<const Manifest*> JobBook::checkpoints(std::uint64_t slot) const {
  std::vector<const Manifest*> kept;
  for (std::uint64_t place = 0; place < kPlacesOfASlot; ++place) {
    const auto found = manifests_.find((slot | key_offset_) + place * kPlaceStride);
    if (found != manifests_.end()) kept.push_back(&found->second);
  }
  std::ranges::sort(kept, [](auto* one, auto* other) { return other->position < one->position; });
  return kept;
}

const Manifest* JobBook::find_checkpoint(const CheckpointId& id) const {
  for (const auto& [place, manifest] : manifests_) {
    if (manifest.id == id) return &manifest;
  }
  return nullptr;
}

const Manifest* JobBook::stand_in_for(const Manifest& wide, std::uint64_t slot) const {
  return keeps_stand_ins_ ? narrow_stand_in(wide, checkpoints(slot)) : nullptr;
}

// Those that it makes needless, once it is known to be whole.
std::vector<const Manifest*> JobBook::predecessors(const Manifest& successor,
                                                   std::uint64_t slot) const {
  const Manifest* stand_in = stand_in_for(successor, slot);
  std::vector<const Manifest*> needless = checkpoints(slot);
  std::erase_if(needless, [&](const Manifest* other) {
    return other == &successor || other == stand_in || successor.position < other->position;
  });
  return needless;
}

bool JobBook::do_without_stand_ins() {
  std::set<std::uint64_t> places;
  for (const auto& [place, manifest] : manifests_) {
    if (const Manifest* narrow = stand_in_for(manifest, slot_at(place)))
      places.insert(narrow->slot);
  }
  for (const std::uint64_t place : places) drop_checkpoint(place);
  keeps_stand_ins_ = false;
  return !places.empty();
}

void JobBook::set_checkpoint(std::uint64_t slot, Manifest manifest) {
  for (const Manifest* older : predecessors(manifest, slot)) drop_checkpoint(older->slot);
  const std::vector<const Manifest*> ahead = checkpoints(slot);
  if (ahead.size() == kPlacesOfASlot) drop_checkpoint(ahead.back()->slot);
  add_checkpoint(slot, std::move(manifest));
}

// In a full slot, only the earliest can have been found whole, or the one that it stands in for.
void JobBook::add_checkpoint(std::uint64_t slot, Manifest manifest) {
  const std::vector<const Manifest*> kept = checkpoints(slot);
  if (kept.size() == kPlacesOfASlot) {
    const std::size_t second = kept.size() - 2;
    drop_checkpoint(kept[stand_in_for(*kept[second], slot) ? second - 1 : second]->slot);
  }
  std::uint64_t place = slot | key_offset_;
  while (manifests_.contains(place)) place += kPlaceStride;
  manifest.slot = place;
  manifests_[place] = std::move(manifest);
  changed_slots_.insert(place);
}

void JobBook::drop_predecessors(const CheckpointId& id) {
  const Manifest* successor = find_checkpoint(id);
  if (!successor) return;
  for (const Manifest* other : predecessors(*successor, slot_at(successor->slot)))
    drop_checkpoint(other->slot);
}

std::vector<Manifest> JobBook::with_predecessors() const {
  std::vector<Manifest> successors;
  for (const auto& [place, manifest] : manifests_) {
    if (!predecessors(manifest, slot_at(place)).empty()) successors.push_back(manifest);
  }
  return successors;
}

void JobBook::drop_checkpoints(std::uint64_t slot) {
  for (const Manifest* manifest : checkpoints(slot)) drop_checkpoint(manifest->slot);
}

void JobBook::drop_checkpoint(std::uint64_t place) {
  const auto old = manifests_.extract(place);
  if (!old) return;
  discards_waiting_.push_back(discard_of(old.mapped().id, old.mapped().captures));
  changed_slots_.insert(place);
}

const std::optional<Transaction>& JobBook::write(Snapshot snapshot) {
  if (in_flight_) return in_flight_;
  Transaction transaction;
  if (snapshot.going_back) {
    HARROW_CHECK(waiting_sums_.empty() && !has_waiting_checkpoints());
    transaction = *snapshot.going_back;
  } else if (snapshot.is_last()) {
    transaction = snapshot.end ? ending(job_, *snapshot.end) : falling_back(*snapshot.fallback);
    while (!manifests_.empty()) drop_checkpoint(manifests_.begin()->first);
    changed_slots_.clear();
  } else {
    transaction = std::exchange(snapshot.dropping, {});
    write_sums(transaction);
    write_checkpoints(transaction);
    // A gang stays listed, and its nodes in use, until its manifests are in the ledger. Otherwise
    // their shards could be collected, or this coordinator be relieved before it has written them.
    if (has_waiting_checkpoints()) {
      snapshot.gangs = written_.gangs;
      snapshot.progress.newest_gang = written_.progress.newest_gang;
      snapshot.demand = written_.demand;
    }
  }

  snapshot.progress.epoch = epoch_;
  snapshot.progress.sequence = written_.progress.sequence;
  const std::uint64_t slices = std::min(slices_run_ / entry_.shape.runs, entry_.shape.slices);
  snapshot.progress.slices_done =
      std::max(written_.progress.slices_done, written_.progress.slices_shown(entry_.shape, slices));
  if (transaction.puts.empty() && transaction.deletes.empty() && !is_news(snapshot)) {
    return in_flight_;
  }
  ++snapshot.progress.sequence;
  write_snapshot(snapshot, transaction);
  written_ = std::move(snapshot);

  transaction.conditions.push_back(value_is(job_keys::plan_hash(job_), plan_.hex()));
  transaction.conditions.push_back(modified_at(job_keys::epoch(job_), epoch_.value));
  transaction.conditions.push_back(modified_at(job_keys::progress(job_), progress_revision_));
  transaction.reads = {job_keys::progress(job_)};
  if (!has_waiting_checkpoints()) discards_in_flight_ = std::exchange(discards_waiting_, {});
  return in_flight_ = std::move(transaction);
}

JobBook::Fate JobBook::settle(const Outcome& outcome) {
  if (!outcome.decided()) return Fate::kUndecided;
  // A rejection may only mean that an earlier copy of this transaction got there first.
  if (!is_ours(outcome.reads.front())) return Fate::kOver;
  progress_revision_ = outcome.reads.front()->modified;
  in_flight_.reset();
  sums_in_flight_ = 0;
  slots_in_flight_ = false;
  std::ranges::move(std::exchange(discards_in_flight_, {}), std::back_inserter(discards_ready_));
  return written_.is_last() ? Fate::kOver : Fate::kApplied;
}

std::vector<Discard> JobBook::take_discards() {
  return std::exchange(discards_ready_, {});
}

// A sum's key is its range's done mark. One that replaces another takes the same key.
void JobBook::write_sums(Transaction& transaction) {
  for (; !waiting_sums_.empty() && sums_in_flight_ < kSumsPerCommit; ++sums_in_flight_) {
    const auto& [task, sum] = waiting_sums_.front();
    const std::uint64_t number = key_offset_ + task;
    if (sums_aside_.erase(task) == 0) {
      transaction.conditions.push_back(absent(job_keys::sum(job_, number)));
      done_.insert(task);
      done_by_all_plans_.insert(number);
      slices_run_ += slices_in(entry_.shape, task);
    }
    transaction.puts.push_back({job_keys::sum(job_, number), encode(sum)});
    if (sum.blob) transaction.puts.push_back({job_keys::sum_blob(job_, number), encode(*sum.blob)});
    drop_checkpoints(task);
    write_slot(task, transaction);
    waiting_sums_.pop_front();
  }
  if (sums_in_flight_ > 0)
    transaction.puts.push_back({job_keys::done_tasks(job_), encode(done_by_all_plans_)});
}

// As many slots as there is room for, and at least one.
void JobBook::write_checkpoints(Transaction& transaction) {
  Bytes bytes = 0;
  for (std::size_t places = 0; has_waiting_checkpoints() && places < kPlacesPerCommit;) {
    const std::uint64_t slot = slot_at(*changed_slots_.begin());
    for (const Manifest* manifest : checkpoints(slot)) bytes += encode(*manifest).size();
    if (places > 0 && bytes > kManifestBytesPerCommit) return;
    places += write_slot(slot, transaction);
  }
}

// All its places change together, so that no checkpoint goes before its successor is there.
// Returns how many did.
std::size_t JobBook::write_slot(std::uint64_t slot, Transaction& transaction) {
  std::size_t written = 0;
  for (std::uint64_t number = 0; number < kPlacesOfASlot; ++number) {
    const std::uint64_t place = (slot | key_offset_) + number * kPlaceStride;
    if (changed_slots_.erase(place) == 0) continue;
    ++written;
    slots_in_flight_ = true;
    std::string key = job_keys::checkpoint(job_, place);
    if (const auto kept = manifests_.find(place); kept != manifests_.end()) {
      transaction.puts.push_back({std::move(key), encode(kept->second)});
    } else {
      transaction.deletes.push_back(std::move(key));
    }
  }
  return written;
}

void JobBook::write_snapshot(const Snapshot& snapshot, Transaction& transaction) {
  HARROW_CHECK(snapshot.progress.slices_done >= written_.progress.slices_done);
  HARROW_CHECK(snapshot.progress.steps_done >= written_.progress.steps_done);
  transaction.puts.push_back({job_keys::progress(job_), encode(snapshot.progress)});
  if (snapshot.is_last()) return;
  if (snapshot.gangs != written_.gangs) {
    transaction.puts.push_back({job_keys::gangs(job_), encode(snapshot.gangs)});
  }
  if (snapshot.demand != written_.demand) {
    entry_.demand = snapshot.demand;
    transaction.puts.push_back({job_keys::queue(job_), encode(entry_)});
  }
}

bool JobBook::is_news(const Snapshot& snapshot) const {
  return snapshot.is_sign_of_life || snapshot.progress != written_.progress ||
         snapshot.gangs != written_.gangs || snapshot.demand != written_.demand;
}

bool JobBook::is_ours(const std::optional<Entry>& progress) const {
  return progress && progress->value == encode(written_.progress);
}

}  // namespace harrow::schedule
