#include "node/backup/claim.h"

namespace harrow::backup {

namespace fs = std::filesystem;

Claim::Claim(const Folder& folder) : folder_(folder), path_(folder.draft_path()) {
  folder.prepare();
  fs::create_directory(path_);
  folder.for_each_file([&](const Path& file) {
    if (file.extension() == path_.extension() && file != path_) fs::remove_all(file);
  });
}

bool Claim::stands() const {
  return fs::exists(path_);
}

void Claim::discard(const Path& file) const {
  const Path within = path_ / "discarded";
  std::error_code it_stays;
  fs::rename(file, within, it_stays);
  store::discard(within);
}

void Claim::commit(const Path& draft_of_head) const {
  const Path within = path_ / "head";
  store::move_file(draft_of_head, within);
  folder_.commit(within);
}

}  // namespace harrow::backup
