// Tells a node's own folder from a copy of it. The birthmark is a file that holds its own birth
// time. `mv` within a file system and `chown` keep that time, but `cp`, `tar` and `rsync` cannot.
// A copy that is put back over the folder may keep it too, and shows by other traces: `cp` frees
// the room that the mark holds beyond its end, and `rsync` leaves files that predate their birth,
// or writes out the zeros in the unused part of etcd's log.
//
// A copy may be of any age, so its log does not vote: see restart_rules.h. A folder stays a copy,
// also across restarts, until it is adopted. A folder counts as an original if its birthmark is
// missing or damaged, or if either file system has no birth times. A block snapshot is not noticed.
#pragma once

#include <atomic>

#include "base/file.h"

namespace harrow {

inline constexpr char kBirthmarkFile[] = "birthmark";

// One thread at a time may renew it, and one adopt it. Nothing here throws.
class Birthmark {
 public:
  // Reads the one in `folder`, and renews it. `log` is the folder of etcd's data.
  Birthmark(const Path& folder, const Path& log);

  bool is_copy() const { return is_copy_; }

  // Writes an original's birthmark anew. A copy that is put back with none of those traces shows
  // only if there has been a renewal since it was made.
  void renew();

  // Makes a copy an original, once its log is gone or has been found fit to vote.
  void adopt();

 private:
  void write();

  const Path file_;
  std::atomic<bool> is_copy_;
};

}  // namespace harrow
