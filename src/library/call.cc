#include "library/call.h"

#include <cfenv>
#include <nlohmann/json.hpp>

#include "base/confinement.h"
#include "base/counters.h"
#include "base/machine/machine.h"
#include "embedded/embedded_job.h"
#include "embedded/result_json.h"
#include "library/memory_entries.h"
#include "library/recent_plans.h"

namespace harrow::library {
namespace {

using nlohmann::json;

// Looking at the machine takes longer than a small job.
constexpr Seconds kLookInterval{0.25};

struct Machine {
  EmbeddedMemory memory;
  unsigned threads = 0;
  Clock::time_point seen_at;
};

Machine this_machine() {
  static std::mutex mutex;
  static Machine last;
  const std::lock_guard lock(mutex);
  if (last.threads == 0 || Clock::now() - last.seen_at > kLookInterval) {
    last = {EmbeddedMemory::within({}), usable_cores(), Clock::now()};
  }
  return last;
}

std::optional<Bytes> size_in(const json& machine, const char* name) {
  if (!machine.contains(name)) return std::nullopt;
  return parse_bytes(machine[name].is_string() ? machine[name].get<std::string>()
                                               : machine[name].dump());
}

unsigned count_in(const json& machine, const char* name, unsigned otherwise) {
  if (!machine.contains(name)) return otherwise;
  const json& count = machine[name];
  if (!count.is_number_unsigned() || count == 0 || count > UINT_MAX) {
    throw Refused("the option {} must be a positive whole number, not {:.60}", name, count.dump());
  }
  return count;
}

// Ends the work when asked, and finds by how much the process has grown.
class Watcher : public Supervisor {
 public:
  explicit Watcher(std::stop_token stop) : stop_(std::move(stop)) {}

  void check_alive() override {
    if (stop_.stop_requested()) throw Breach(Breach::Kind::kStopped);
  }

  void reached(const Position& /*position*/, const ExecutionStats& /*so_far*/) override {
    if (Clock::now() - looked_at_.load() < kLookInterval / 50) return;
    const std::lock_guard lock(mutex_);
    looked_at_ = Clock::now();
    most_ = std::max(most_, private_memory());
  }

  Bytes growth() const { return most_ - first_; }

 private:
  const std::stop_token stop_;
  const Bytes first_ = private_memory();
  std::mutex mutex_;
  Bytes most_ = first_;  // Guarded by the mutex.
  std::atomic<Clock::time_point> looked_at_ = Clock::now();
};

}  // namespace

Call::Call(const Request& request)
    : thread_(CallThread::start([this, request] {
        try {
          run(request, stop_.get_token());
        } catch (...) {
          note_failure();
        }
      })) {}

Call::~Call() {
  stop();
  CallThread::give_back(std::move(thread_));
}

void Call::read(std::span<std::byte> into) try {
  File::open(mantissa_in(scratch_.value())).read(0, into);
} catch (...) {
  note_failure();
}

std::span<std::byte> Call::take() {
  return scratch::find(mantissa_in(scratch_.value()))->take_memory();
}

void Call::run(const Request& request, const std::stop_token& stop) {
  // Another library may have left the caller flushing small numbers to zero, or rounding upwards.
  std::fesetenv(FE_DFL_ENV);

  const json limits = json::parse(request.machine);
  const Machine machine = this_machine();
  const std::optional<Bytes> cap = size_in(limits, "memory");
  if (cap) CallThread::free_what_is_kept();
  const auto find_plan = [&](const auto&... arguments) {
    is_searching_ = true;
    Plan plan = recent_or_new_plan(arguments..., stop);
    is_searching_ = false;
    return plan;
  };
  Submission submission = parse_submission(request.options);
  // A cluster limits this, but a user's own machine does not.
  if (limits.contains("planning_seconds"))
    submission.plan.planning_seconds = limits["planning_seconds"].get<double>();
  const EmbeddedJob job{
      .submission = std::move(submission),
      .search = {count_in(limits, "search_threads", 1), size_in(limits, "search_memory")},
      .memory = cap ? EmbeddedMemory::within(cap) : machine.memory,
      .threads = count_in(limits, "threads", machine.threads),
      .find_plan = find_plan,
      .recall_rough = [&](const auto&... all) { return recent_or_new_rough_plan(all..., stop); },
      .stop = stop};
  const auto unpack = [&](const LeafFile& leaves, const NetworkLimits& network_limits) {
    MemoryEntries entries(request.headers, request.places);
    return unpack_network(entries, MemoryBudget(network_limits.memory), leaves, network_limits);
  };

  const FilesStoppedBy interruption(stop);
  Watcher watcher(stop);
  const ScratchVolume& scratch =
      scratch_.emplace(std::filesystem::temp_directory_path(), job.memory.scratch);
  JobStatus status = job.run(unpack, scratch, watcher);
  status.progress.costs.peak_node_bytes = watcher.growth();
  json result = result_json(status);
  result["bytes"] = File::open(mantissa_in(scratch)).size();
  report_ = to_text(result);
}

void Call::note_failure() try { throw; } catch (const std::exception& error) {
  code_ = dynamic_cast<const Refused*>(&error)       ? ExitCode::kRefused
          : dynamic_cast<const Unavailable*>(&error) ? ExitCode::kUnavailable
                                                     : ExitCode::kFailure;
  report_ = error.what();
}

}  // namespace harrow::library
