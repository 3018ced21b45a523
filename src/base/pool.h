// The memory that a gang member computes in: one mapping, sized by the plan's bound, so that the
// process can never hold more than it was promised. For one thread, but see writable().
#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <ranges>
#include <set>
#include <span>

#include "base/pins.h"
#include "base/units.h"

namespace harrow {

class Pool;

// Memory in one or more separate stretches of the pool, given back when it ends.
class Allocation {
 public:
  using Stretches = boost::container::small_vector<std::span<std::byte>, 1>;

  Allocation() = default;
  Allocation(Allocation&& other) noexcept;
  Allocation& operator=(Allocation&& other) noexcept;
  ~Allocation();

  auto stretches() const {
    return std::views::transform(stretches_, [](auto stretch) { return std::as_bytes(stretch); });
  }
  bool contiguous() const { return stretches_.size() == 1; }
  const std::byte* data() const { return stretches_.front().data(); }

  // The only way to change it. This first waits until it is not pinned, and so what it returns is
  // good until the next Pool::pin(). Several threads may call it at once.
  const Stretches& writable();
  std::byte* writable_data() { return writable().front().data(); }

  void copy_to(std::byte* target) const;
  void copy_from(const std::byte* source);

 private:
  friend class Pool;

  Pool* pool_ = nullptr;
  Stretches stretches_;
  std::uint64_t pin_ = 0;  // Among all that its pool has made, from 1.
};

// For what only reads, but has no const in its type: a kernel's input, or a message that is sent.
inline std::span<std::byte> only_to_read(std::span<const std::byte> bytes) {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast)
}

// The front of the mapping is laid out by the plan. The rest is allocated at run time. An
// allocation is contiguous when it can be and scattered when it must be, so fragmentation never
// makes one fail, and counting bytes is enough to prove that a program fits.
class Pool {
 public:
  // Every allocation is rounded up to one cache line.
  static constexpr Bytes kGrain = 64;

  // The allocated part can grow to `most_allocated`. Until then that takes only addresses.
  Pool(Bytes planned_bytes, Bytes allocated_bytes, Bytes most_allocated = 0);
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool();

  std::span<std::byte> planned() const { return {mapping_, planned_bytes_}; }
  std::span<std::byte> whole() const { return {mapping_, mapped_bytes_}; }
  std::span<std::byte> reserved() const { return {mapping_, reserved_bytes_}; }
  Bytes size() const { return mapped_bytes_; }
  // Counts those that are only pinned, since allocate() waits for them.
  Bytes free_bytes() const { return free_bytes_ + parked_bytes_; }

  // Of the allocated part. It never shrinks.
  void grow_to(Bytes allocated_bytes);

  // Throws Bug if less is free: the plan's bound was wrong.
  Allocation allocate(Bytes bytes);

  // The same as allocating or freeing each in turn, but neighbours cost only one search together.
  void allocate_each(std::span<Allocation* const> allocations, Bytes bytes);
  void free_each(std::span<Allocation* const> allocations);

  // So much is about to be allocated. If that needs pinned room, its readers are told to hurry now,
  // and not only when the room is nearly gone.
  void foresee(Bytes bytes);

  // Moves these allocations down over the holes before them, so that free room is in one stretch if
  // there are no others. Nothing may point into them.
  void compact(std::span<Allocation* const> allocations);

  // Pins these, in order: see base/pins.h. First waits for any earlier pins.
  std::shared_ptr<Pins> pin(std::span<Allocation* const> allocations);
  // For pins to be released, in all.
  Seconds time_waited() const { return time_waited_; }

 private:
  friend class Allocation;

  // It grows and shrinks where it is, which never changes its order among the others.
  struct Hole {
    mutable std::byte* start = nullptr;
    mutable Bytes length = 0;

    bool operator<(const Hole& other) const { return start < other.start; }
  };
  using FreeList = std::set<Hole>;

  // Given back by its owner, but still pinned.
  struct Parked {
    std::span<std::byte> stretch;
    std::uint64_t pin = 0;
  };

  bool is_pinned(std::uint64_t pin) const;
  void await_release(std::uint64_t pin);
  void await_all_pins();
  void park(std::span<std::byte> stretch, std::uint64_t pin);
  void unpark_first();
  FreeList::iterator first_fit(Bytes bytes);
  void note_exception(std::byte* start);
  void drop_exceptions();
  std::span<std::byte> take(FreeList::iterator stretch, Bytes bytes);
  void move_down(std::span<std::byte>& stretch, std::uint64_t pin);
  void give_back(std::span<std::byte> stretch);

  std::byte* mapping_ = nullptr;
  Bytes mapped_bytes_ = 0;
  Bytes reserved_bytes_ = 0;  // The mapping, with what it can grow by.
  Bytes planned_bytes_ = 0;
  Bytes allocated_start_ = 0;
  Bytes free_bytes_ = 0;
  FreeList free_;  // By address; neighbours are merged.

  // No free stretch that starts before `none_before_` has `sought_` bytes, unless it starts at one
  // of the `exceptions_`. Those are a heap with the lowest on top, and some may be out of date.
  Bytes sought_ = 0;
  std::byte* none_before_ = nullptr;
  boost::container::static_vector<std::byte*, 1024> exceptions_;

  std::shared_ptr<Pins> pins_ = std::make_shared<Pins>(0);
  std::uint64_t first_pin_ = 1;  // Of those.
  Bytes pinned_bytes_ = 0;  // Of those, at first. With less than this free, readers must hurry.
  std::deque<Parked> parked_;
  Bytes parked_bytes_ = 0;
  std::mutex waiting_;  // So that a wait of several threads counts once.
  std::atomic<Seconds> time_waited_{};
};

}  // namespace harrow
