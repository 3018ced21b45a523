// One etcd, as a child of this process and in its process group. It dies with this object, and with
// this process however that ends.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "base/file.h"
#include "ledger/etcd/member.h"
#include "wire/tls/credentials.h"

namespace harrow {

struct EtcdLaunch {
  enum class Mode {
    kFound,   // With no data, as one of `members`, all of them new.
    kJoin,    // With no data, as one of `members`, to which it has been added.
    kResume,  // From its data, as whoever it was. Unsafe by itself: see docs/ledger.md.
    kAlone,   // From its data, dropping every other member.
  };

  Mode mode = Mode::kFound;
  Path folder;  // Gets data/, the credentials and etcd.log.
  Address node;
  Members members;
};

inline Path etcd_data_in(const Path& folder) {
  return folder / "data";
}

struct EtcdProgram {
  Path path;
  std::string version;
  bool is_tested = false;  // Or else it is a later patch of a release that is: see etcd_trial.h.
};

// The program: the one beside ours, as in the wheel, or else the first on the PATH. Throws
// Unavailable if there is none, or if its version is neither.
EtcdProgram find_etcd();

class EtcdProcess {
 public:
  // Throws Unavailable as `find_etcd` does, or if etcd cannot be started.
  EtcdProcess(const EtcdLaunch& launch, const Credentials& credentials);
  // Kills it, which loses nothing that it has acknowledged, and waits until it is gone.
  ~EtcdProcess();

  pid_t pid() const { return pid_; }
  bool running() const { return running_; }

  // Does not wait: a thread that is stuck on a disk may outlive the others for long.
  void kill() const;

  // Once it is no longer running: "with status 1", or "by signal 9".
  std::string ending() const;

  // Call now and then, to keep etcd.log within its limit.
  void trim_log();

 private:
  File log_;
  pid_t pid_ = 0;
  siginfo_t ending_{};  // Written before `running_` is cleared.
  std::atomic<bool> running_ = true;
  std::jthread parent_;  // The kernel ties a child's life to the thread that made it.
};

}  // namespace harrow
