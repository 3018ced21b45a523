#include "node/backup/carrying.h"

#include <algorithm>

#include "ledger/jobs/keys.h"
#include "node/backup/merging.h"
#include "schedule/coordinator/claim.h"

namespace harrow::backup {
namespace {

// How far an item's work has come.
struct Reach {
  struct Slot {
    Position position;  // These three are of its furthest checkpoint.
    double steps = 0;
    Piece furthest;
    std::vector<Piece> all;
  };

  schedule::TaskSet done;
  std::map<std::uint64_t, Slot> slots;
};

Reach reach_of(const Folder& folder, const Item& item) {
  Reach reach;
  for (const Piece& piece : item.work) {
    const auto work = folder.read<Work>(piece);
    for (const auto& [task, sum] : work.sums) reach.done.insert(task);
    const auto& saved = work.checkpoint;
    if (!saved) continue;
    Reach::Slot& slot = reach.slots[schedule::slot_at(saved->slot)];
    slot.all.push_back(piece);
    if (slot.all.size() > 1 && saved->position < slot.position) continue;
    slot.position = saved->position;
    slot.steps = static_cast<double>(saved->step) + saved->steps_within;
    slot.furthest = piece;
  }
  std::erase_if(reach.slots, [&](const auto& slot) { return reach.done.contains(slot.first); });
  return reach;
}

std::vector<Worth> worth_with(const Reach& reach, const Item& item) {
  std::map<std::uint64_t, double> steps;
  for (const auto& [number, slot] : reach.slots) steps[number] = slot.steps;
  return worths_of(item, reach.done, steps);
}

// Whether every task of `earlier` is one of `now`.
bool has_tasks_of(const Item& earlier, const Item& now) {
  if (now.plan().empty() || now.plan() != earlier.plan()) return false;
  const std::string key = job_keys::progress(now.job().value());
  const auto before = archive::record_at<Progress>(earlier.snapshot, key);
  const auto after = archive::record_at<Progress>(now.snapshot, key);
  return before && after &&
         std::ranges::mismatch(before->further_runs, after->further_runs).in1 ==
             before->further_runs.end();
}

bool is_sound(const Folder& folder, const Item& item, const Verifier& are_sound) try {
  std::vector<Piece> files;
  folder.visit_files(item, [&](const Piece& file) {
    folder.require(file);
    files.push_back(file);
  });
  return are_sound(files);
} catch (const Damaged&) {
  return false;
}

// A checkpoint that format 9 damaged as it took it has sound files. Only a gang that reads it can
// tell, and its job remembers that.
Item without_damaged_work(const Folder& folder, Item item, const Item& now) {
  const std::optional<JobId> job = now.job();
  const auto progress =
      job ? archive::record_at<Progress>(now.snapshot, job_keys::progress(*job)) : std::nullopt;
  std::erase_if(item.work, [&](const Piece& piece) {
    try {
      const auto saved = folder.read<Work>(piece).checkpoint;
      return saved && progress && progress->unreadable.contains(schedule::mark_of(*saved));
    } catch (const Damaged&) {
      return true;
    }
  });
  return item;
}

}  // namespace

bool carry_over(const Folder& folder, const Item& earlier, Item& now, const Verifier& are_sound) {
  Item former = without_damaged_work(folder, earlier, now);
  const Reach before = reach_of(folder, former);
  Reach after = reach_of(folder, now);
  if (outlasts(worth_with(before, former), worth_with(after, now)) &&
      is_sound(folder, former, are_sound)) {
    take_origin(now.snapshot, former.snapshot);
    now = std::move(former);
    return true;
  }
  if (!has_tasks_of(former, now)) return false;
  bool has_changed = false;
  for (const auto& [number, theirs] : before.slots) {
    const Reach::Slot& ours = after.slots[number];
    const bool is_passed =
        after.done.contains(number) || (!ours.all.empty() && !(ours.position < theirs.position));
    const archive::Snapshot snapshot{former.snapshot.subject};
    const Item alone{snapshot, {theirs.furthest}};
    if (is_passed || !is_sound(folder, alone, are_sound)) continue;
    for (const Piece& behind : ours.all) std::erase(now.work, behind);
    now.work.push_back(theirs.furthest);
    has_changed = true;
  }
  return has_changed;
}

}  // namespace harrow::backup
