// Which results this node has served, so that `harrow down` removes none that nobody has. There is
// an empty file for each. Only a node whose folder was made by `harrow up` keeps them.
#pragma once

#include <fstream>

#include "base/file.h"
#include "base/ids.h"

namespace harrow {

class FetchNotes {
 public:
  explicit FetchNotes(const Path& node_folder) : folder_(node_folder / "fetched") {}

  void begin() const { std::filesystem::create_directory(folder_); }
  bool are_kept() const { return std::filesystem::exists(folder_); }

  // It may fail, or be lost in a crash. `down` then only keeps more than it must.
  void note(const JobId& job) const { const std::ofstream file(folder_ / job.value); }
  bool has(const JobId& job) const { return std::filesystem::exists(folder_ / job.value); }

 private:
  Path folder_;
};

}  // namespace harrow
