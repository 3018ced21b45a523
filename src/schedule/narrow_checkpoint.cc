#include "schedule/narrow_checkpoint.h"

namespace harrow::schedule {

Bytes bytes_in(const Manifest& manifest) {
  Bytes bytes = 0;
  for (const CapturePlacement& one : manifest.captures) bytes += one.size;
  return bytes;
}

const Manifest* narrow_stand_in(const Manifest& wide, std::span<const Manifest* const> others) {
  const Manifest* best = nullptr;
  for (const Manifest* other : others) {
    const bool serves = other->position < wide.position && !other->position.within.begun() &&
                        2 * bytes_in(*other) <= bytes_in(wide) && 2 * other->step >= wide.step;
    if (serves && (!best || best->position < other->position)) best = other;
  }
  return best;
}

CheckpointChoices choices_among(const Manifests& manifests) {
  std::map<std::uint64_t, std::vector<const Manifest*>> slots;
  for (const auto& [place, manifest] : manifests) slots[slot_at(place)].push_back(&manifest);
  CheckpointChoices choices{manifests, manifests};
  for (const auto& [place, manifest] : manifests) {
    const Manifest* narrow = narrow_stand_in(manifest, slots.at(slot_at(place)));
    if (!narrow) continue;
    choices.furthest.erase(narrow->slot);
    choices.narrow.erase(place);
  }
  if (choices.narrow.size() == manifests.size()) choices.narrow.clear();
  return choices;
}

}  // namespace harrow::schedule
