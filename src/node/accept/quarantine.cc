#include "node/accept/quarantine.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <mutex>

#include "base/codec.h"
#include "base/confinement.h"
#include "ledger/jobs/not_now.h"
#include "node/crash_trace.h"
#include "node/tunables.h"

namespace harrow {
namespace {

std::atomic<bool> armed, crashed, reported;
std::atomic<pid_t> accepting_thread;
std::atomic<bool> reporter_may_go;
struct sigaction actions_before[NSIG];
// So that the handler runs after a stack overflow too.
std::byte handler_stack[64 * KiB];

void release_reporter() {
  reporter_may_go = true;
  reporter_may_go.notify_all();
}

// A signal that is sent to the whole process reaches any thread, and is no fault of that thread's.
// SIGBUS tells of this node's memory or disk.
bool points_at_the_upload(const siginfo_t& signal) {
  if (signal.si_code == SI_USER || signal.si_code == SI_QUEUE || signal.si_signo == SIGBUS) {
    return false;
  }
  return ::gettid() == accepting_thread || Confinement::current() != nullptr;
}

// The crash may have left a lock held that the reporter needs, so the wait has a limit.
void on_crash(int number, siginfo_t* signal, void*) {
  if (armed && points_at_the_upload(*signal)) {
    crashed = true;
    release_reporter();
    constexpr std::chrono::microseconds kStep{10'000};
    for (auto left = kCrashReportTime / kStep; left > 0 && !reported; --left) {
      ::usleep(kStep.count());
    }
  }
  ::sigaction(number, &actions_before[number], nullptr);
  ::raise(number);
}

void handle_crashes() {
  static std::once_flag once;
  std::call_once(once, [] {
    struct sigaction action {};
    action.sa_sigaction = on_crash;
    action.sa_flags = SA_ONSTACK | SA_SIGINFO;
    for (const int number : kCrashSignals) ::sigaction(number, &action, &actions_before[number]);
  });
}

void report(Ledger& ledger, const std::string& key, const NodeId& self, const std::string& user) {
  try {
    const LeaseId lease = ledger.grant_lease(kQuarantineTime);
    ledger.commit({.puts = {{key, self.value, lease}}});
    spdlog::critical("crashed while accepting an upload of {}, which all nodes now refuse", user);
  } catch (const Error& error) {
    spdlog::critical("crashed while accepting an upload of {}: {}", user, error.what());
  }
  reported = true;
}

}  // namespace

std::string Quarantine::key_of(const Upload& upload) {
  const std::string identity = encode(std::pair(upload.caller.owner, upload.checksum));
  return "jobs/quarantine/" + digest(bytes_of(identity)).hex();
}

Quarantine::Quarantine(Ledger& ledger, const NodeId& self, const Upload& upload) {
  const std::string key = key_of(upload);
  if (const std::optional<Entry> victim = ledger.get(key)) {
    throw NotNow(
        "node {} crashed while it planned this very submission, so no node takes it for {} "
        "minutes; that is a bug in Harrow, so please report it, with the network and the options",
        victim->value, kQuarantineTime / std::chrono::minutes(1));
  }
  reporter_may_go = false;
  reporter_ = std::thread([&ledger, key, self, user = upload.caller.owner] {
    reporter_may_go.wait(false);
    if (crashed) report(ledger, key, self, user);
  });
  const stack_t stack{.ss_sp = handler_stack, .ss_size = sizeof handler_stack};
  ::sigaltstack(&stack, &stack_before_);
  handle_crashes();
  accepting_thread = ::gettid();
  armed = true;
}

Quarantine::~Quarantine() {
  armed = false;
  ::sigaltstack(&stack_before_, nullptr);
  release_reporter();
  reporter_.join();
}

}  // namespace harrow
