// The right to delete a folder's files and to replace its head. The turn excludes only the backups
// of one cluster, and a lock would stay with a node that hangs.
//
// A claim is a folder among the backup's files, and both deeds are renames into it or out of it.
// Each new claim removes all others, so from then on no earlier backup can do either.
#pragma once

#include "node/backup/folder.h"
#include "store/folders.h"

namespace harrow::backup {

class Claim {
 public:
  // Makes the folder if need be, and removes the half-written files of earlier tries. Whatever was
  // read of it before this may have changed.
  explicit Claim(const Folder& folder);

  bool stands() const;
  // Does nothing once the claim is lost.
  void discard(const Path& file) const;
  // Throws Unavailable once it is lost.
  void commit(const Path& draft_of_head) const;

 private:
  const Folder& folder_;
  const Path path_;
  const store::Discarder discarder_{path_};
};

}  // namespace harrow::backup
