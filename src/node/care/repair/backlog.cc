#include "node/care/repair/backlog.h"

#include <algorithm>

namespace harrow::repair {

void Backlog::set_health(Health health) {
  if (health == planner_.health()) return;
  planner_ = Planner(std::move(health));
  for (auto& [key, item] : items_) reassess(item);
}

bool Backlog::take(Listing listing) {
  std::set<std::string> listed;
  for (FileState& file : listing.files) {
    Item& item = items_[*listed.insert(file.entry.key).first];
    if (file.entry.modified < item.file.entry.modified) continue;
    item.file.entry = std::move(file.entry);
    item.file.lacking = std::move(file.lacking);
    reassess(item);
  }
  HARROW_CHECK(listing.is_last || !listed.empty());
  std::erase_if(items_, [&](const auto& one) {
    const auto& [key, item] = one;
    const bool in_range = key > listing.after && (listing.is_last || key <= *listed.rbegin());
    return !item.moving && (item.need == Need::kNothing || (in_range && !listed.contains(key)));
  });
  return trim();
}

// Files that keep failing make way first, or they could fill it for ever.
bool Backlog::trim() {
  if (items_.size() <= capacity_) return true;
  std::vector<decltype(items_)::iterator> idle;
  for (auto item = items_.begin(); item != items_.end(); ++item) {
    if (!item->second.moving) idle.push_back(item);
  }
  std::ranges::sort(idle, {}, [](auto item) {
    return std::tuple(item->second.file.failures >= kFailuresToLowerDemands, item->second.need,
                      std::string_view(item->first));
  });
  for (; items_.size() > capacity_ && !idle.empty(); idle.pop_back()) items_.erase(idle.back());
  return false;
}

std::vector<Batch> Backlog::start_moves(Clock::time_point now, std::uint64_t seed) {
  std::vector<const FileState*> ready;
  for (const auto& [key, item] : items_) {
    if (item.need == Need::kNothing || item.moving || now < item.not_before) continue;
    ready.push_back(&item.file);
  }
  if (ready.empty()) return {};
  std::vector<Batch> batches = planner_.plan(ready, busy_, seed);
  for (const Batch& batch : batches) {
    HARROW_CHECK(busy_.insert(batch.front().to.id).second);
    for (const Move& move : batch) items_.at(move.entry.key).moving = true;
  }
  return batches;
}

void Backlog::recorded(const Move& move, Revision revision) {
  Item& item = end_move(move);
  if (item.file.entry.modified >= revision) return;
  item.file = {move.entry, std::move(item.file.lacking)};
  item.file.entry.blob.holders = move.holders;
  item.file.entry.modified = revision;
  item.file.lacking.erase(move.to.id);
  reassess(item);
}

unsigned Backlog::failed(const Move& move, Clock::time_point now) {
  Item& item = end_move(move);
  std::vector<NodeId>& failed_on = item.file.failed_on;
  failed_on.push_back(move.to.id);
  if (failed_on.size() > kRememberedFailures) failed_on.erase(failed_on.begin());
  // The second try is the first that may go beyond a budget.
  const Need least_urgent = item.file.failures == 0 ? Need::kBetterPlace : Need::kRelief;
  const Seconds step = item.need <= least_urgent ? kRetryStep : kIdleRetryStep;
  const Seconds wait = step * std::min(++item.file.failures, kMostRetrySteps);
  item.not_before = now + std::chrono::duration_cast<Clock::duration>(wait);
  return item.file.failures;
}

void Backlog::dropped(const Move& move) {
  end_move(move);
  items_.erase(move.entry.key);
}

Backlog::Item& Backlog::end_move(const Move& move) {
  Item& item = items_.at(move.entry.key);
  HARROW_CHECK(std::exchange(item.moving, false));
  return item;
}

// With another need, a file is tried as if for the first time.
void Backlog::reassess(Item& item) const {
  const Need need = planner_.need_of(item.file);
  if (std::exchange(item.need, need) == need) return;
  item.file.failures = 0;
  item.not_before = {};
}

}  // namespace harrow::repair
