// The files of a node's member: etcd's data, its era, and data that is no longer used but is kept.
// Each change leaves a usable state wherever a crash interrupts it. See docs/formats/ledger.md.
#pragma once

#include <optional>

#include "ledger/etcd/etcd_process.h"
#include "ledger/roster.h"

namespace harrow {

class MemberFolder {
 public:
  explicit MemberFolder(Path folder) : folder_(std::move(folder)) {}

  Path data() const { return etcd_data_in(folder_); }
  Path era_file() const;
  bool has_data() const;

  // Of the data. Nothing if that is not recorded, or the record is damaged. Throws if it cannot
  // be read.
  std::optional<Era> era() const;
  // Creates the folders too.
  void begin_era(Era era);

  // The latest era that a recovery has claimed, or 0 if none can be read. It outlasts the data.
  Era claimed_era() const;
  void claim_era(Era era);

  void discard();
  // Moves the data to where only an operator will look.
  void set_aside();

  // A trial works on a copy of the data. Ending it sets the original aside. Undoing it, which does
  // nothing if there is none, brings back the original and its era.
  void begin_trial();
  // The same, in a folder without data. Undoing it leaves none.
  void begin_trial_anew();
  void end_trial();
  void undo_trial();
  Path data_without_trial() const;  // Where the data lies that undoing it would leave.

 private:
  Path original() const { return folder_ / "before-recovery"; }
  Path new_place_aside() const;

  const Path folder_;
};

}  // namespace harrow
