// The command's scratch files, which may be far larger than memory and must never outlast it.
#pragma once

#include <sys/types.h>

#include "base/file.h"

namespace harrow {

// The folder that the user chose for a result that may be large. If `result_file` is empty, that of
// temporary files.
Path scratch_disk_for(const Path& result_file);

// A temporary folder that is removed however this process ends, even by SIGKILL. A small shell, in
// a session of its own, waits for a pipe from this process to close, and then removes the folder.
class ScratchFolder {
 public:
  explicit ScratchFolder(const Path& result_file);
  ~ScratchFolder();

  const Path& path() const { return folder_.path(); }
  Bytes free_bytes() const { return std::filesystem::space(path()).available; }

 private:
  TemporaryFolder folder_;
  pid_t remover_ = 0;
  int pipe_to_remover_ = -1;
};

}  // namespace harrow
