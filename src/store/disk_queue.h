// A first-come queue for one disk, shared by all the nodes of a host that use it.
//
// It lets only as many bytes be under way as the disk has lately finished in a set time. So work
// that has its turn ends in about that time however many wait, and a write from outside the queue,
// such as the ledger's, waits no longer than that.
//
// It lies in shared memory, and takes no lock. A place that is not renewed lapses, so a paused or
// dead process holds up the others only briefly. Nothing in it bears on safety.
#pragma once

#include <array>
#include <atomic>
#include <stop_token>

#include "base/file.h"

namespace harrow::store {

struct DiskPace {
  Seconds target;  // For one turn.
  Seconds lapse;   // Of a place that is not renewed.
  Bytes least_window = 0, most_window = 0;
};

// For any number of threads and processes. All zeros is an empty queue.
class DiskQueue {
 public:
  // The host's queue of this name for the file system of `folder`, or failing that this process's.
  static DiskQueue& of(std::string_view name, const Path& folder);

  // The bytes that may be under way.
  Bytes window(const DiskPace& pace) const;

  class Turn {
   public:
    // Waits for it. Throws Unavailable when stopped. Two always fit, whatever their sizes.
    Turn(DiskQueue& queue, const DiskPace& pace, Bytes size, const std::stop_token& stop = {});
    Turn(const Turn&) = delete;
    ~Turn();

    bool has_waited() const { return has_waited_; }
    Bytes under_way() const { return under_way_; }

    // Says, from any thread, that the work is getting on.
    void renew();
    // Says that it is all done, so that its time tells the disk's rate. Time that is `excused`
    // cannot narrow the window.
    void finish(Seconds excused = {});

   private:
    Bytes bytes_ahead() const;

    DiskQueue& queue_;
    const DiskPace pace_;
    const std::uint32_t kibibytes_;
    const std::uint32_t ticket_;
    Bytes under_way_ = 0;  // When it began, with its own.
    Clock::time_point began_;
    bool has_waited_ = false;
  };

 private:
  struct alignas(8) Place {
    std::uint32_t renewed_at;  // In milliseconds, which wrap around.
    std::uint32_t kibibytes;   // 0 if it is free.
  };
  static_assert(std::atomic<Place>::is_always_lock_free);
  // A ticket looks back over half of these. The other half belongs to later ones.
  static constexpr std::uint32_t kPlaces = 4096;

  std::atomic<std::uint32_t> next_ticket_{};
  std::atomic<Bytes> window_{};
  std::array<std::atomic<Place>, kPlaces> places_{};
};

}  // namespace harrow::store
