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

Manifests take_stand_ins(Manifests& manifests) {
  std::map<std::uint64_t, std::vector<const Manifest*>> slots;
  for (const auto& [place, manifest] : manifests) slots[slot_at(place)].push_back(&manifest);
  Manifests stand_ins;
  for (const auto& [place, manifest] : manifests) {
    if (const Manifest* narrow = narrow_stand_in(manifest, slots.at(slot_at(place))))
      stand_ins[narrow->slot] = *narrow;
  }
  for (const auto& [place, manifest] : stand_ins) manifests.erase(place);
  return stand_ins;
}

}  // namespace harrow::schedule
