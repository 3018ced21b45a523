#include "ledger/testing/slow_disk.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cstring>
#include <filesystem>

#include "base/error.h"

namespace harrow {
namespace {

constexpr int kSystemCallStop = SIGTRAP | 0x80;
constexpr std::chrono::microseconds kIdlePause{200};

}  // namespace

SlowDisk::SlowDisk(pid_t process, std::string files, Seconds delay)
    : process_(process), files_(std::move(files)), delay_(delay) {
  std::promise<int> attached;
  std::future<int> outcome = attached.get_future();
  tracer_ = std::jthread([this, attached = std::move(attached)](std::stop_token stop) mutable {
    trace(std::move(attached), stop);
  });
  if (const int error = outcome.get()) {
    throw Unavailable("process {} cannot be traced: {}", process, std::strerror(error));
  }
}

void SlowDisk::trace(std::promise<int> attached, std::stop_token stop) {
  attached.set_value(attach());
  while (!stop.stop_requested()) {
    int status = 0;
    const pid_t thread = waitpid(-1, &status, __WALL | __WNOTHREAD | WNOHANG);
    if (thread < 0) return;
    if (thread == 0) std::this_thread::sleep_for(kIdlePause);
    if (thread > 0 && WIFSTOPPED(status)) handle_stop(thread, status);
    std::erase_if(held_, [&](const auto& held) {
      if (Clock::now() < held.second + delay_) return false;
      ptrace(PTRACE_SYSCALL, held.first, 0, 0);
      return true;
    });
  }
}

// Returns an errno, or 0. Goes round until it finds no thread that is new.
int SlowDisk::attach() const {
  constexpr long kOptions = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE;
  for (std::size_t seized = 0;;) {
    const std::size_t before = seized;
    std::error_code gone;
    for (const auto& task :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_), gone)) {
      const pid_t thread = std::stoi(task.path().filename());
      if (ptrace(PTRACE_SEIZE, thread, 0, kOptions) != 0) {
        if (seized == 0) return errno;
        continue;
      }
      ptrace(PTRACE_INTERRUPT, thread, 0, 0);
      ++seized;
    }
    if (seized == before) return gone.value();
  }
}

void SlowDisk::handle_stop(pid_t thread, int status) {
  const bool in_call = WSTOPSIG(status) == kSystemCallStop;
  if (in_call && begins_sync(thread)) {
    held_[thread] = Clock::now();
    return;
  }
  const bool is_signal = !in_call && status >> 16 == 0;
  ptrace(PTRACE_SYSCALL, thread, 0, is_signal ? WSTOPSIG(status) : 0);
}

bool SlowDisk::begins_sync(pid_t thread) const {
  __ptrace_syscall_info call{};
  ptrace(PTRACE_GET_SYSCALL_INFO, thread, sizeof call, &call);
  if (call.op != PTRACE_SYSCALL_INFO_ENTRY) return false;
  if (call.entry.nr != SYS_fdatasync && call.entry.nr != SYS_fsync) return false;
  std::error_code closed;
  const auto link = fmt::format("/proc/{}/fd/{}", process_, call.entry.args[0]);
  return std::filesystem::read_symlink(link, closed).string().find(files_) != std::string::npos;
}

}  // namespace harrow
