#include "schedule/coordinator/saved_work.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace harrow::schedule {

std::uint64_t SavedWork::invariant_slot(std::uint64_t task) const {
  return kFirstInvariantSlot + task / job_.shape.ranges();
}

const Manifest* SavedWork::checkpoint_in(std::uint64_t slot) const {
  for (const Manifest* manifest : book_.checkpoints(slot)) {
    if (!absent_.contains(manifest->id)) return manifest;
  }
  return nullptr;
}

const Manifest* SavedWork::resume_point(std::uint64_t task) const {
  const Manifest* own = checkpoint_in(task);
  return own ? own : checkpoint_in(invariant_slot(task));
}

std::uint64_t SavedWork::saved_step(std::uint64_t task) const {
  const Manifest* saved = resume_point(task);
  return saved ? saved->step : 0;
}

// Tasks are handed out in order, so if a pending one has been begun, the first has.
bool SavedWork::has_work_to_restore() const {
  if (!job_.pending.empty()) {
    const std::uint64_t next = TaskSet(job_.pending).take_first();
    if (job_.gangs.empty() ? resume_point(next) : checkpoint_in(next)) return true;
  }
  return std::ranges::any_of(std::views::values(job_.gangs), [](const Gang& gang) {
    return gang.is_starting() && gang.assignment.resume_from;
  });
}

void SavedWork::give_up_checkpoint(const Manifest& manifest) {
  if (!book_.find_checkpoint(manifest.id)) return;
  book_.drop_checkpoint(manifest.slot);
  absent_.remove(manifest.id);
}

// The disks were meant for a checkpoint and its successor. With a third on them that is set aside,
// none could ever supersede that, and the job would never save again. So once the job has passed
// it, those behind it go. The furthest stays until a later one is saved.
void SavedWork::make_room_for(std::uint64_t slot, const Position& position) {
  const std::vector<const Manifest*> kept = book_.checkpoints(slot);
  if (kept.size() < 2 || position < kept.front()->position) return;
  for (const Manifest* earlier : kept | std::views::drop(1)) {
    spdlog::warn(
        "job {}: it needs the room of its checkpoint at step {}, and keeps that at step {}",
        job_.id, earlier->step, kept.front()->step);
    give_up_checkpoint(Manifest(*earlier));
  }
}

void SavedWork::set_checkpoint_aside(const Manifest& manifest) {
  if (!book_.find_checkpoint(manifest.id)) return;
  spdlog::warn("job {}: its checkpoint at step {} is out of reach, and is set aside", job_.id,
               manifest.step);
  absent_.add(manifest.id, job_.now);
  // A younger one shows that the job has waited for this one before, and gone on without it.
  const Manifest* other = checkpoint_in(slot_at(manifest.slot));
  if (other && manifest.id < other->id) absent_.stop_waiting();
}

Missing SavedWork::missing(Seconds now) const {
  Missing missing{.input = job_.faults.missing_input()};
  for (const AbsentHolders::Work& work : absent_.due(now)) {
    if (const auto* task = std::get_if<std::uint64_t>(&work)) {
      missing.sums.push_back(*task);
    } else if (const Manifest* kept = book_.find_checkpoint(std::get<CheckpointId>(work))) {
      missing.checkpoints.push_back(*kept);
    }
  }
  return missing;
}

void SavedWork::note_work_saved() {
  for (const AbsentHolders::Work& work : absent_.all()) {
    const auto* checkpoint = std::get_if<CheckpointId>(&work);
    if (checkpoint && !book_.find_checkpoint(*checkpoint)) absent_.remove(work);  // Superseded.
  }
  absent_.note_work_saved();
}

std::set<std::pair<Epoch, std::uint64_t>> SavedWork::being_read() const {
  std::set<std::pair<Epoch, std::uint64_t>> read;
  for (const auto& [epoch, gang] : job_.gangs) {
    const std::optional<Manifest>& start = gang.assignment.resume_from;
    if (start && gang.reads(start->id)) read.emplace(start->id.epoch, start->id.number);
  }
  for (const CheckpointId& kept : backup_.kept(job_.now)) read.emplace(kept.epoch, kept.number);
  return read;
}

std::vector<Discard> SavedWork::take_discards() {
  std::ranges::move(book_.take_discards(), std::back_inserter(superseded_));
  if (superseded_.empty()) return {};
  const auto read = being_read();
  std::vector<Discard> discards;
  for (Discard& one : std::exchange(superseded_, {})) {
    const bool stays = read.contains({one.checkpoint.epoch, one.checkpoint.number});
    (stays ? superseded_ : discards).push_back(std::move(one));
  }
  return discards;
}

}  // namespace harrow::schedule
