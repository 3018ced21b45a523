#include "cli/scratch.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"

namespace harrow {
namespace {

// A batch system sends SIGTERM to every process of a job, the remover included.
constexpr char kRemoveAtEndOfInput[] =
    "trap '' HUP INT TERM; read line; command -p rm -rf -- \"$0\"";

// Returns 0, or the number of the error.
int start_remover(const Path& folder, int input, pid_t& process) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, input, STDIN_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  const char* arguments[] = {"/bin/sh", "-c", kRemoveAtEndOfInput, folder.c_str(), nullptr};
  const int error = posix_spawn(&process, arguments[0], &files, &attributes,
                                const_cast<char**>(arguments), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  return error;
}

}  // namespace

// A link, such as /dev/fd/3 for a file with no name, is followed to where the bytes will go.
Path scratch_disk_for(const Path& result_file) {
  if (result_file.empty()) return std::filesystem::temp_directory_path();
  const Path folder = std::filesystem::absolute(result_file).parent_path();
  if (!std::filesystem::is_symlink(result_file)) return folder;
  return (folder / std::filesystem::read_symlink(result_file)).parent_path();
}

ScratchFolder::ScratchFolder(const Path& result_file) : folder_(scratch_disk_for(result_file)) {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) {
    throw Unavailable("cannot make a pipe: {}", std::strerror(errno));
  }
  const int error = start_remover(path(), ends[0], remover_);
  ::close(ends[0]);
  pipe_to_remover_ = ends[1];
  if (error == 0) return;
  ::close(pipe_to_remover_);
  throw Unavailable("cannot start /bin/sh: {}", std::strerror(error));
}

ScratchFolder::~ScratchFolder() {
  ::close(pipe_to_remover_);
  ::waitpid(remover_, nullptr, 0);
}

}  // namespace harrow
