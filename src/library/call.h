// One job in the caller's process. It has a thread of its own, so that the caller stays free to
// handle Ctrl-C, and neither sees the other's floating-point modes.
#pragma once

#include <atomic>
#include <optional>
#include <stop_token>

#include "base/scratch_volume.h"
#include "embedded/exit_code.h"
#include "library/call_thread.h"

namespace harrow::library {

class Call {
 public:
  // See harrow_start().
  struct Request {
    std::string_view options;
    std::string_view machine;
    std::string_view headers;
    const std::uint64_t* places = nullptr;
  };

  explicit Call(const Request& request);
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call();

  void stop() { stop_.request_stop(); }
  // Whether it has ended. Only then are its code, report and result there.
  bool wait(Seconds time) { return thread_->wait(time); }
  bool is_searching() const { return is_searching_; }

  ExitCode code() const { return code_; }
  const std::string& report() const { return report_; }
  // A failure changes the code and the report.
  void read(std::span<std::byte> into);
  // See harrow_take().
  std::span<std::byte> take();

 private:
  void run(const Request& request, const std::stop_token& stop);
  void note_failure();

  ExitCode code_ = ExitCode::kSuccess;
  std::string report_;
  std::optional<ScratchVolume> scratch_;
  std::atomic<bool> is_searching_ = false;
  std::stop_source stop_;
  std::unique_ptr<CallThread> thread_;  // Last, since its work uses the rest.
};

}  // namespace harrow::library
