#include "base/pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "base/pages.h"

namespace harrow {

Allocation::Allocation(Allocation&& other) noexcept {
  *this = std::move(other);
}

Allocation& Allocation::operator=(Allocation&& other) noexcept {
  std::swap(pool_, other.pool_);
  stretches_.swap(other.stretches_);
  std::swap(pin_, other.pin_);
  return *this;
}

Allocation::~Allocation() {
  for (std::span<std::byte> stretch : stretches_) {
    pool_->is_pinned(pin_) ? pool_->park(stretch, pin_) : pool_->give_back(stretch);
  }
}

const Allocation::Stretches& Allocation::writable() {
  if (pin_ > 0) pool_->await_release(pin_);
  return stretches_;
}

void Allocation::copy_to(std::byte* target) const {
  for (std::span<std::byte> stretch : stretches_) {
    hang_detection::copy_ticking(stretch.data(), stretch.size(), target);
    target += stretch.size();
  }
}

void Allocation::copy_from(const std::byte* source) {
  for (std::span<std::byte> stretch : writable()) {
    hang_detection::copy_ticking(source, stretch.size(), stretch.data());
    source += stretch.size();
  }
}

Pool::Pool(Bytes planned_bytes, Bytes allocated_bytes, Bytes most_allocated)
    : planned_bytes_(round_up(planned_bytes, kGrain)),
      free_bytes_(round_up(allocated_bytes, kGrain)) {
  // Another member reads a piece page by page, and the processor fetches ahead only within a page.
  constexpr Bytes kPage = 4 * KiB;
  allocated_start_ = round_up(planned_bytes_, free_bytes_ > 0 ? kPage : kGrain);
  mapped_bytes_ = std::max(allocated_start_ + free_bytes_, kGrain);
  reserved_bytes_ = std::max(mapped_bytes_, allocated_start_ + round_up(most_allocated, kGrain));
  mapping_ = map_huge_pages(reserved_bytes_);
  if (reserved_bytes_ > mapped_bytes_) use_only({mapping_, reserved_bytes_}, mapped_bytes_);
  if (free_bytes_ > 0) free_.insert({mapping_ + allocated_start_, free_bytes_});
  // To the address sanitizer the mapping would be one object. Other builds compile these away.
  ASAN_POISON_MEMORY_REGION(mapping_ + planned_bytes_, mapped_bytes_ - planned_bytes_);
}

Pool::~Pool() {
  pins_->raise_urge(Pins::Urge::kGiveUp);
  await_all_pins();
  ASAN_UNPOISON_MEMORY_REGION(mapping_, mapped_bytes_);
  ::munmap(mapping_, reserved_bytes_);
}

void Pool::grow_to(Bytes allocated_bytes) {
  const Bytes end = allocated_start_ + round_up(allocated_bytes, kGrain);
  if (end <= mapped_bytes_) return;
  HARROW_CHECK(end <= reserved_bytes_);
  use_only({mapping_, reserved_bytes_}, end);
  give_back({mapping_ + mapped_bytes_, end - mapped_bytes_});
  mapped_bytes_ = end;
}

Allocation Pool::allocate(Bytes bytes) {
  HARROW_CHECK(bytes > 0 && round_up(bytes, kGrain) <= free_bytes());
  Allocation allocation;
  allocation.pool_ = this;
  while (!parked_.empty() && !is_pinned(parked_.front().pin)) unpark_first();
  if (free_bytes_ < pinned_bytes_) pins_->raise_urge(Pins::Urge::kHurry);
  auto whole = first_fit(bytes);
  for (; whole == free_.end() && !parked_.empty(); whole = first_fit(bytes)) unpark_first();
  if (whole != free_.end()) {
    allocation.stretches_.push_back(take(whole, bytes));
    return allocation;
  }
  while (bytes > 0) {
    const Bytes count = std::min(bytes, free_.begin()->length);
    allocation.stretches_.push_back(take(free_.begin(), count));
    bytes -= count;
  }
  return allocation;
}

void Pool::allocate_each(std::span<Allocation* const> allocations, Bytes bytes) {
  const Bytes room = round_up(bytes, kGrain);
  for (auto next = allocations.begin(); next != allocations.end();) {
    Allocation& first = ** next++ = allocate(bytes);
    const auto hole = first.contiguous() ? free_.find({first.writable_data() + room}) : free_.end();
    if (hole == free_.end()) continue;
    const Bytes count = std::min<Bytes>(hole->length / room, allocations.end() - next);
    if (count == 0) continue;
    note_exception(hole->start + count * room);
    for (const auto end = next + count; next != end; ++next) {
      Allocation neighbour;
      neighbour.pool_ = this;
      neighbour.stretches_.push_back(take(hole, bytes));
      **next = std::move(neighbour);
    }
  }
}

void Pool::free_each(std::span<Allocation* const> allocations) {
  std::span<std::byte> joined;
  for (Allocation* allocation : allocations) {
    if (!allocation->contiguous() || is_pinned(allocation->pin_)) {
      if (!allocation->stretches_.empty()) *allocation = {};
      continue;
    }
    if (joined.data() + joined.size() != allocation->data()) {
      if (!joined.empty()) give_back(joined);
      joined = {allocation->writable_data(), 0};
    }
    joined = {joined.data(), joined.size() + round_up(allocation->stretches_[0].size(), kGrain)};
    allocation->stretches_.clear();
    allocation->pin_ = 0;
  }
  if (!joined.empty()) give_back(joined);
}

void Pool::foresee(Bytes bytes) {
  const Bytes never_pinned = mapped_bytes_ - planned_bytes_ - pinned_bytes_;
  if (bytes > never_pinned) pins_->raise_urge(Pins::Urge::kHurry);
}

void Pool::compact(std::span<Allocation* const> allocations) {
  while (!parked_.empty()) unpark_first();
  std::vector<std::pair<std::span<std::byte>*, std::uint64_t>> stretches;
  for (Allocation* allocation : allocations) {
    for (auto& stretch : allocation->stretches_) stretches.emplace_back(&stretch, allocation->pin_);
  }
  std::ranges::sort(stretches, {}, [](const auto& entry) {
    hang_detection::tick();
    return entry.first->data();
  });
  for (const auto& [stretch, pin] : stretches) move_down(*stretch, pin);
  drop_exceptions();  // The holes have moved up from where they were noted.
}

std::shared_ptr<Pins> Pool::pin(std::span<Allocation* const> allocations) {
  await_all_pins();
  first_pin_ += pins_->size();
  pins_ = std::make_shared<Pins>(allocations.size());
  pinned_bytes_ = 0;
  for (std::size_t i = 0; i < allocations.size(); ++i) {
    allocations[i]->pin_ = first_pin_ + i;
    for (const auto stretch : allocations[i]->stretches_) pinned_bytes_ += stretch.size();
  }
  return pins_;
}

bool Pool::is_pinned(std::uint64_t pin) const {
  return pin >= first_pin_ && !pins_->is_released(pin - first_pin_);
}

void Pool::await_release(std::uint64_t pin) {
  hang_detection::tick();
  if (!is_pinned(pin)) return;
  const hang_detection::Waiting for_reader;
  const std::lock_guard lock(waiting_);
  const Clock::time_point start = Clock::now();
  pins_->raise_urge(Pins::Urge::kHurry);
  pins_->await_release(pin - first_pin_);
  time_waited_ = time_waited() + (Clock::now() - start);
}

void Pool::await_all_pins() {
  for (std::size_t i = 0; i < pins_->size(); ++i) await_release(first_pin_ + i);
}

void Pool::park(std::span<std::byte> stretch, std::uint64_t pin) {
  parked_.push_back({stretch, pin});
  parked_bytes_ += round_up(stretch.size(), kGrain);
}

void Pool::unpark_first() {
  const auto [stretch, pin] = parked_.front();
  await_release(pin);
  parked_.pop_front();
  parked_bytes_ -= round_up(stretch.size(), kGrain);
  give_back(stretch);
}

void Pool::move_down(std::span<std::byte>& stretch, std::uint64_t pin) {
  hang_detection::tick();
  const auto next = free_.lower_bound({stretch.data()});
  if (next == free_.begin()) return;
  const auto [hole, length] = *std::prev(next);
  if (hole + length != stretch.data()) return;
  await_release(pin);

  ASAN_UNPOISON_MEMORY_REGION(hole, length);
  hang_detection::copy_ticking(stretch.data(), stretch.size(), hole);
  ASAN_POISON_MEMORY_REGION(hole, length);
  give_back(stretch);
  stretch = take(free_.find({hole}), stretch.size());
}

// An exchange asks for one size thousands of times, while its input leaves holes of another. Now
// and then some of those merge into one that fits, and the search must not begin again from there.
// The caller takes what this finds.
Pool::FreeList::iterator Pool::first_fit(Bytes bytes) {
  if (bytes != sought_) drop_exceptions();
  while (!exceptions_.empty()) {
    std::ranges::pop_heap(exceptions_, std::greater());
    const auto hole = free_.find({exceptions_.back()});
    exceptions_.pop_back();
    if (hole == free_.end() || hole->length < bytes) continue;
    note_exception(hole->start + round_up(bytes, kGrain));
    return hole;
  }
  const auto start = bytes >= sought_ ? free_.lower_bound({none_before_}) : free_.begin();
  const auto found = std::find_if(start, free_.end(),
                                  [&](const auto& stretch) { return stretch.length >= bytes; });
  sought_ = bytes;
  none_before_ = found == free_.end() ? mapping_ + mapped_bytes_ : found->start;
  return found;
}

void Pool::note_exception(std::byte* start) {
  if (exceptions_.size() == exceptions_.capacity()) drop_exceptions();
  if (start >= none_before_) return;
  exceptions_.push_back(start);
  std::ranges::push_heap(exceptions_, std::greater());
}

void Pool::drop_exceptions() {
  if (!exceptions_.empty()) none_before_ = std::min(none_before_, exceptions_.front());
  exceptions_.clear();
}

std::span<std::byte> Pool::take(FreeList::iterator stretch, Bytes bytes) {
  hang_detection::tick();
  const Bytes rounded = round_up(bytes, kGrain);
  const std::span<std::byte> taken(stretch->start, bytes);
  stretch->start += rounded;
  stretch->length -= rounded;
  if (stretch->length == 0) free_.erase(stretch);
  free_bytes_ -= rounded;
  ASAN_UNPOISON_MEMORY_REGION(taken.data(), taken.size());
  return taken;
}

void Pool::give_back(std::span<std::byte> stretch) {
  hang_detection::tick();
  ASAN_POISON_MEMORY_REGION(stretch.data(), stretch.size());
  std::byte* start = stretch.data();
  Bytes length = round_up(stretch.size(), kGrain);
  free_bytes_ += length;

  const auto next = free_.lower_bound({start});
  const bool joins_next = next != free_.end() && next->start == start + length;
  if (joins_next) length += next->length;
  const auto previous = next == free_.begin() ? free_.end() : std::prev(next);
  if (previous != free_.end() && previous->start + previous->length == start) {
    const bool fitted = previous->length >= sought_;
    start = previous->start;
    length = previous->length += length;
    if (joins_next) free_.erase(next);
    if (fitted) return;
  } else if (joins_next) {
    next->start = start;
    next->length = length;
  } else {
    free_.insert(next, {start, length});
  }
  if (length >= sought_) note_exception(start);
}

}  // namespace harrow
