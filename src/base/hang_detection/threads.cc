#include "base/hang_detection/threads.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>
#include <filesystem>

namespace harrow::hang_detection {
namespace {

using State = ThreadSample::State;

constexpr char kThreads[] = "/proc/self/task/";

// Empty if the thread has ended.
std::string start_of(const std::filesystem::path& file) {
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return "";
  std::array<char, 64> text;
  const ssize_t count = ::read(descriptor, text.data(), text.size());
  ::close(descriptor);
  return std::string(text.data(), std::max<ssize_t>(count, 0));
}

enum class CpuClock : unsigned { kOutsideKernel = 5, kAll = 6 };

// The kernel's name for a thread's clock. pthread_getcpuclockid would need the thread's handle.
std::optional<Seconds> cpu_time(pid_t thread, CpuClock kind = CpuClock::kAll) {
  const auto clock = static_cast<clockid_t>(~unsigned(thread) << 3 | unsigned(kind));
  timespec time;
  if (::clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// A thread that waits for a file system in user space sleeps like an idle one. Its call tells.
State state_in_call(const std::string& call) {
  long number = 0;
  if (std::from_chars(call.data(), call.data() + call.size(), number).ec != std::errc()) {
    return State::kRunnable;
  }
  switch (number) {
    case SYS_futex:
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
      return State::kAsleep;
#ifdef SYS_poll  // Newer architectures have only the later forms.
    case SYS_poll:
    case SYS_select:
    case SYS_epoll_wait:
#endif
    case SYS_ppoll:
    case SYS_pselect6:
    case SYS_epoll_pwait:
    case SYS_rt_sigtimedwait:
    case SYS_wait4:
    case SYS_waitid:
    case SYS_restart_syscall:  // A timed wait, after the process was paused.
      return State::kListening;
    default:
      return State::kHeld;
  }
}

State state_of(char letter, const std::filesystem::path& folder) {
  switch (letter) {
    case 'S':
      return state_in_call(start_of(folder / "syscall"));
    case 'D':
      return State::kHeld;
    case 'T':
    case 't':
      return State::kStopped;
    default:
      return State::kRunnable;
  }
}

// Its stat begins "123 (name) S".
std::optional<ThreadSample> sample_thread(const std::filesystem::path& folder) {
  const std::string stat = start_of(folder / "stat");
  const std::size_t open = stat.find('('), close = stat.rfind(") ");
  if (close == std::string::npos) return std::nullopt;
  const pid_t id = std::stoi(stat);
  const std::optional<Seconds> cpu = cpu_time(id);
  if (!cpu) return std::nullopt;
  ThreadSample sample{id, stat.substr(open + 1, close - open - 1),
                      state_of(stat[close + 2], folder), *cpu};
  if (sample.state == State::kStopped) {
    const std::string call = start_of(folder / "syscall");  // Begins with -1 outside any.
    sample.stopped_off_disk = call.starts_with('-') || state_in_call(call) != State::kHeld;
  }
  return sample;
}

// It would have to run to enter a call, or to stop. If it has been woken and not yet run, it is not
// hung either. That does not hold for a watched thread, which is stuck if it merely sleeps.
bool is_still_idle(const ThreadSample& last) {
  const bool idle = last.state == State::kAsleep || last.state == State::kListening;
  return idle && !last.pulse && cpu_time(last.id) == last.cpu;
}

// Listing is costly. The threads are the same if none has ended and
// they are as many, which the folder's count of links tells.
std::vector<pid_t> list_threads(const std::vector<ThreadSample>& earlier) {
  std::vector<pid_t> ids;
  struct stat folder {};
  if (::stat(kThreads, &folder) == 0 && folder.st_nlink == earlier.size() + 2 &&
      std::ranges::all_of(earlier, [](const auto& one) { return cpu_time(one.id).has_value(); })) {
    for (const ThreadSample& one : earlier) ids.push_back(one.id);
    return ids;
  }
  std::error_code error;
  for (std::filesystem::directory_iterator task(kThreads, error); !error && task != end(task);
       task.increment(error)) {
    ids.push_back(std::stoi(task->path().filename()));
  }
  return ids;
}

}  // namespace

std::vector<ThreadSample> sample_threads(const std::vector<ThreadSample>& earlier) {
  const std::map<pid_t, Pulse> pulses = read_pulses();
  std::vector<ThreadSample> samples;
  for (const pid_t id : list_threads(earlier)) {
    const auto last = std::ranges::find(earlier, id, &ThreadSample::id);
    const bool known = last != earlier.end() && !pulses.contains(id) && is_still_idle(*last);
    std::optional<ThreadSample> sample =
        known ? *last : sample_thread(kThreads + std::to_string(id));
    if (!sample) continue;
    if (pulses.contains(id)) {
      sample->pulse = pulses.at(id);
      sample->user_cpu = cpu_time(id, CpuClock::kOutsideKernel).value_or(Seconds{});
    }
    samples.push_back(std::move(*sample));
  }
  return samples;
}

}  // namespace harrow::hang_detection
