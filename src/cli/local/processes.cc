#include "cli/local/processes.h"

#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "cli/tunables.h"

namespace harrow {
namespace {

// Empty for a process that has ended, even if its parent has not yet noticed.
CommandLine command_line_of(pid_t process) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", process));
  CommandLine command;
  for (std::string word; std::getline(file, word, '\0');) command.push_back(word);
  return command;
}

// A dying process loses its command line before it lets go of its files and ports, and its first
// thread may be a zombie before the others are gone.
bool is_running(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  bool zombie = false;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:")) zombie = line.find_first_of("ZX") != std::string::npos;
    if (line.starts_with("Threads:")) return !zombie || std::stoi(line.substr(8)) > 1;
  }
  return false;
}

std::vector<pid_t> find_processes(const ProcessFilter& selects) {
  std::vector<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const pid_t process = std::atoi(entry.path().filename().c_str());
    if (process <= 0 || process == ::getpid()) continue;
    const CommandLine command = command_line_of(process);
    if (!command.empty() && selects(process, command)) found.push_back(process);
  }
  return found;
}

// False if some are still running after `patience`.
bool wait_for_all(std::vector<pid_t> processes, Seconds patience) {
  const auto deadline = Clock::now() + patience;
  while (true) {
    std::erase_if(processes, std::not_fn(is_running));
    if (processes.empty() || Clock::now() > deadline) return processes.empty();
    std::this_thread::sleep_for(kProcessPollPeriod);
  }
}

}  // namespace

Path own_program() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

void continue_in_new_session() {
  const pid_t child = ::fork();
  if (child < 0) throw Unavailable("cannot start a process: {}", std::strerror(errno));
  if (child == 0) {
    ::setsid();
    return;
  }
  int status = 0;
  const bool exited = ::waitpid(child, &status, 0) == child && WIFEXITED(status);
  std::_Exit(exited ? WEXITSTATUS(status) : EXIT_FAILURE);
}

pid_t start_detached(const CommandLine& command, const Path& log) {
  std::vector<char*> arguments;
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  pid_t process = 0;
  const int error =
      posix_spawn(&process, arguments[0], &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw Unavailable("cannot start {}: {}", command[0], std::strerror(error));
  return process;
}

bool has_file_open_in(pid_t process, const Path& folder) {
  namespace fs = std::filesystem;
  std::error_code error;  // The process may end meanwhile, or be another user's.
  const std::string inside = fs::canonical(folder, error).string() + "/";
  if (error) return false;
  for (fs::directory_iterator file(fmt::format("/proc/{}/fd", process), error), end;
       !error && file != end; file.increment(error)) {
    std::error_code closed;
    if (fs::read_symlink(file->path(), closed).string().starts_with(inside)) return true;
  }
  return false;
}

void end_processes(const ProcessFilter& selects, int first_signal, Seconds grace) {
  // Looks again after each round, because a process may have started another meanwhile.
  for (int signal = first_signal;; signal = SIGKILL) {
    const std::vector<pid_t> processes = find_processes(selects);
    if (processes.empty()) return;
    for (const pid_t process : processes) {
      ::kill(process, signal);
      ::kill(process, SIGCONT);
    }
    if (!wait_for_all(processes, signal == SIGKILL ? kKillPatience : grace) && signal == SIGKILL) {
      throw Unavailable("some of {} processes are still running {} s after being killed",
                        processes.size(), kKillPatience.count());
    }
  }
}

void wait_for_exit(pid_t process) {
  while (is_running(process)) std::this_thread::sleep_for(kParentPollPeriod);
}

void exit_with(pid_t process) {
  std::thread([process] {
    wait_for_exit(process);
    std::_Exit(EXIT_FAILURE);
  }).detach();
}

}  // namespace harrow
