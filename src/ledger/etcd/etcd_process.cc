#include "ledger/etcd/etcd_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <functional>
#include <future>
#include <sstream>

#include "base/error.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using Strings = std::vector<std::string>;

// Leases end if etcd is starved. The nodes give way to it anyway (base/priority.h); where the
// system permits, other programs must too.
constexpr int kNiceness = -10;

// Whenever etcd has any work, Go's monitor thread wakes every 20 us. With timers that may be this
// late, it wakes a few times instead of dozens.
constexpr std::chrono::nanoseconds kTimerSlack = std::chrono::milliseconds(2);

// Those of Debian 12 and 13. docs/formats/ledger.md says what to run before adding another.
constexpr std::array kTestedEtcdVersions = {"3.4.23", "3.5.16"};

Strings identity_flags(const EtcdLaunch& launch) {
  using Mode = EtcdLaunch::Mode;
  if (launch.mode == Mode::kResume || launch.mode == Mode::kAlone) {
    // With "existing" and no peers, an etcd that finds no data stops instead of founding a cluster.
    return {"--initial-advertise-peer-urls=" + peer_url(launch.node),
            "--initial-cluster-state=existing",
            fmt::format("--force-new-cluster={}", launch.mode == Mode::kAlone)};
  }
  const Member* self = find_member(launch.members, launch.node);
  HARROW_CHECK(self != nullptr);
  Strings cluster;
  for (const Member& member : launch.members) {
    cluster.push_back(fmt::format("{}={}", member.node.text(), tagged_peer_url(member)));
  }
  return {
      "--initial-advertise-peer-urls=" + tagged_peer_url(*self),
      fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
      fmt::format("--initial-cluster-state={}", launch.mode == Mode::kFound ? "new" : "existing")};
}

Strings tls_flags(const Path& folder, const Credentials& credentials) {
  Strings flags = {"--client-cert-auth", "--peer-client-cert-auth",
                   // A member connects from whichever address the system picks.
                   "--experimental-peer-skip-client-san-verification"};
  for (const auto& [name, text] :
       {std::pair("trusted-ca", credentials.authority), std::pair("cert", credentials.certificate),
        std::pair("key", credentials.key)}) {
    const Path path = folder / fmt::format("{}.pem", name);
    std::filesystem::remove(path);  // Someone may have an old file open, or a link to it.
    File::create(path).write(0, std::as_bytes(std::span(text)));
    flags.push_back(fmt::format("--{}-file={}", name, path.string()));
    flags.push_back(fmt::format("--peer-{}-file={}", name, path.string()));
  }
  return flags;
}

Strings command_line(const EtcdLaunch& launch, const Credentials& credentials) {
  Strings words = {
      find_etcd().path,
      "--name=" + launch.node.text(),
      "--data-dir=" + etcd_data_in(launch.folder).string(),
      "--listen-client-urls=" + client_url(launch.node),
      "--advertise-client-urls=" + client_url(launch.node),
      "--listen-peer-urls=" + peer_url(launch.node),
      // A member that was cut off does not unseat the leader when it returns.
      "--pre-vote",
      // etcd's check forbids adding a member while one is down. voters/membership_rules.h has ours.
      "--strict-reconfig-check=false",
      // With room for the receipt, stamps and checksums that a transaction gains on its way.
      fmt::format("--max-txn-ops={}", 2 * kMaxOperations),
      fmt::format("--max-request-bytes={}", kMaxTransactionBytes + 768 * KiB),
      fmt::format("--experimental-watch-progress-notify-interval={}s", kWatchHeartbeat.count()),
      // History and log are cut back as it runs, and the space is reused.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      // After a recovery, new members must copy the database. If they replayed the log instead, any
      // damage to that database would make them differ from it, and none would pass its audit.
      fmt::format("--snapshot-count={}", launch.mode == EtcdLaunch::Mode::kAlone ? 1 : 10000),
      "--max-wals=2",
      // None: voters/space_keeper.h has ours.
      "--quota-backend-bytes=-1",
      "--logger=zap",
      "--log-level=warn",
  };
  for (const Strings& flags : {identity_flags(launch), tls_flags(launch.folder, credentials)}) {
    words.insert(words.end(), flags.begin(), flags.end());
  }
  return words;
}

File open_log(const Path& folder) {
  std::error_code ignored;
  std::filesystem::create_directories(folder, ignored);
  std::filesystem::rename(folder / "etcd.log", folder / "etcd.previous.log", ignored);
  File log = File::create(folder / "etcd.log");
  fcntl(log.descriptor(), F_SETFL, O_APPEND);
  return log;
}

// Runs in the child, which shares the parent's memory until the exec: system calls only.
[[noreturn]] void become_etcd(char* const* arguments, int log, pid_t parent) {
  // Go would start a thread for each of the host's cores, and they spin looking for work.
  const char* const environment[] = {"GOMAXPROCS=4", nullptr};
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  setpriority(PRIO_PROCESS, 0, kNiceness);
  prctl(PR_SET_TIMERSLACK, kTimerSlack.count());
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent) {
    execve(arguments[0], arguments, const_cast<char* const*>(environment));
  }
  _exit(127);
}

pid_t spawn(Strings words, int log) {
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const pid_t parent = getpid();
  // A forked copy of a full node would count against its memory cap.
  const pid_t child = vfork();
  if (child == 0) become_etcd(arguments.data(), log, parent);
  return child;
}

Path locate_etcd() {
  const Path beside = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const char* path = std::getenv("PATH");
  std::istringstream folders(fmt::format("{}:{}:/usr/bin", beside.string(), path ? path : ""));
  for (std::string folder; std::getline(folders, folder, ':');) {
    const Path candidate = Path(folder) / "etcd";
    if (access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  throw Unavailable("etcd is not on the PATH; install the package etcd-server");
}

// The first line that `etcd --version` prints is "etcd Version: 3.4.23".
std::string version_of(const Path& etcd, int tries = kVersionTries) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) throw Unavailable("cannot open a pipe: {}", strerror(errno));
  const pid_t child = spawn({etcd, "--version"}, ends[1]);
  close(ends[1]);
  std::string printed;
  char buffer[256];
  for (ssize_t size; (size = TEMP_FAILURE_RETRY(read(ends[0], buffer, sizeof buffer))) > 0;) {
    printed.append(buffer, size);
  }
  close(ends[0]);
  if (child < 0) throw Unavailable("the system has no room to start etcd as another process");
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  if (WIFSIGNALED(status) && tries > 1) return version_of(etcd, tries - 1);

  constexpr std::string_view kPrefix = "etcd Version: ";
  const std::string line = printed.substr(0, printed.find('\n'));
  if (!line.starts_with(kPrefix)) {
    throw Unavailable("{} does not tell its version; it printed \"{}\"", etcd.string(), line);
  }
  return line.substr(kPrefix.size());
}

bool is_patch_from(std::string_view version, std::string_view tested) {
  const std::size_t series = tested.rfind('.') + 1;
  const auto patch_of = [&](std::string_view text) {
    int patch = -1;
    const char* end = text.data() + text.size();
    return std::from_chars(text.data() + series, end, patch).ptr == end ? patch : -1;
  };
  return version.starts_with(tested.substr(0, series)) && patch_of(version) >= patch_of(tested);
}

}  // namespace

EtcdProgram find_etcd() {
  const Path etcd = locate_etcd();
  const std::string version = version_of(etcd);
  if (std::ranges::none_of(kTestedEtcdVersions, std::bind_front(is_patch_from, version))) {
    throw Unavailable(
        "{} is etcd {}, but Harrow reads etcd's log files and was tested only with {}; put one of "
        "those, or a later patch release of one, first on the PATH, or install Harrow's wheel, "
        "which holds one",
        etcd.string(), version, fmt::join(kTestedEtcdVersions, " and "));
  }
  return {etcd, version, std::ranges::count(kTestedEtcdVersions, version) > 0};
}

EtcdProcess::EtcdProcess(const EtcdLaunch& launch, const Credentials& credentials)
    : log_(open_log(launch.folder)) {
  std::promise<pid_t> promise;
  std::future<pid_t> spawned = promise.get_future();
  parent_ = std::jthread([this, words = command_line(launch, credentials),
                          promise = std::move(promise)]() mutable {
    const pid_t child = spawn(std::move(words), log_.descriptor());
    promise.set_value(child);
    // It is reaped only by the destructor, so that its pid cannot pass to another process.
    while (child > 0 && waitid(P_PID, child, &ending_, WEXITED | WNOWAIT) != 0 && errno == EINTR) {
    }
    running_ = false;
  });
  pid_ = spawned.get();
  if (pid_ < 0) throw Unavailable("the system has no room to start etcd as another process");
}

EtcdProcess::~EtcdProcess() {
  kill();
  parent_.join();
  waitpid(pid_, nullptr, 0);
}

void EtcdProcess::kill() const {
  ::kill(pid_, SIGKILL);
}

std::string EtcdProcess::ending() const {
  return fmt::format("{} {}", ending_.si_code == CLD_EXITED ? "with status" : "by signal",
                     ending_.si_status);
}

void EtcdProcess::trim_log() {
  if (log_.size() > kEtcdLogLimit) log_.resize(0);
}

}  // namespace harrow
