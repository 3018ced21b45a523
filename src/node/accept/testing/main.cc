// ended_planning LAST_VISIT UPLOAD...: takes each upload through all of a node's confined work, and
// ends that work at every place where it can end (base/testing/breaching.h). It leaves files in the
// current folder. tests/test_ended_planning.py runs it.
#include <spdlog/spdlog.h>

#include "base/file_chunks.h"
#include "base/testing/breaching.h"
#include "ledger/memory_ledger.h"
#include "node/accept/instant_job.h"
#include "node/accept/job_planner.h"
#include "plan/memory_bound.h"
#include "store/testing/local_stores.h"

// `operator new` is ours, and `operator delete` the sanitizer's. A small process is quickly copied.
extern "C" const char* sanitizer_options() asm("__asan_default_options");
extern "C" const char* sanitizer_options() {
  return "alloc_dealloc_mismatch=0:new_delete_type_mismatch=0:detect_leaks=0:"
         "quarantine_size_mb=1:malloc_context_size=0";
}

namespace harrow {
namespace {

constexpr std::size_t kNodes = 64;

// The planner of one node, in a cluster that exists only in its ledger.
class LonePlanner {
 public:
  LonePlanner() {
    for (std::size_t node = 0; node < kNodes; ++node) {
      NodeProfile profile;
      profile.id.value = profile.host = fmt::format("n{}", node);
      profile.address = server_.address().text();
      profile.memory_cap = config_.memory_cap;
      profile.threads = profile.host_cores = 1;
      profile.pinned = kNominalRates;
      profile.disk_size = 100 * GiB;
      self_ = register_node(ledger_, profile, ledger_.grant_lease(std::chrono::hours(24)));
    }
    server_.start();  // It keeps the cached plans.
  }
  ~LonePlanner() { server_.stop(); }

  // Says what has become of it.
  std::string take(const Path& file) {
    Upload upload;
    upload.body = std::make_shared<File>(File::create("upload"));
    upload.body->write(0, bytes_of(read_file(file)));
    upload.checksum = checksum_of(*upload.body, "");
    upload.caller.administrator = true;
    const std::string options = take_options(*upload.body, MiB);
    upload.options = options;
    const Submission submission = read_submission(upload, options);
    const TemporaryFolder folder(".");

    bool is_instant = false;
    attempt([&] {
      is_instant = contract_instantly(config_, parts_, upload, submission, {}).has_value();
      if (!is_instant) throw Unsuited(Unsuited::Reason::kNotInstant);
    });
    attempt([&] { planner_.fingerprint(upload, submission, folder.path(), {}); });
    const auto refusal = attempt([&] { planner_.prepare(upload, submission, folder.path(), {}); });
    return refusal.value_or(is_instant ? "instant" : "planned");
  }

 private:
  // Returns the refusal, if any. A copy must learn that it has too little memory.
  static std::optional<std::string> attempt(const std::function<void()>& work) {
    std::optional<std::string> refusal;
    try {
      work();
    } catch (const Error& error) {
      const bool lacks_memory =
          dynamic_cast<const TooLarge*>(&error) || dynamic_cast<const Unsuited*>(&error);
      if (breaching::is_copy && lacks_memory) ::_exit(0);
      refusal = error.what();
    }
    if (!breaching::is_copy) return refusal;
    fmt::print(stderr, "a breach became: {}\n", refusal.value_or("a success"));
    ::_exit(1);
  }

  const NodeConfig config_{.id = {"n0"}, .memory_cap = 64 * MiB};
  MemoryLedger ledger_;
  LiveNode self_;
  StoreNode store_{"n0", "n0", 100 * GiB};
  HttpServer server_{{{"127.0.0.1", 0}, "secret"}};
  GangPort port_{server_};
  GangMemory gang_memory_{gang_allowance(config_.memory_cap)};
  const NodeParts parts_{.ledger = ledger_,
                         .server = server_,
                         .client = store_.client,
                         .gang_port = port_,
                         .gang_memory = gang_memory_,
                         .disk = store_.disk,
                         .blobs = store_.blobs,
                         .captures = store_.captures,
                         .self = [this] { return self_; }};
  JobPlanner planner_{config_, parts_};
};

}  // namespace
}  // namespace harrow

int main(int count, char** arguments) {
  using namespace harrow;
  if (count < 3) return 2;
  breaching::last_visit = std::stoul(arguments[1]);
  spdlog::set_level(spdlog::level::off);
  LonePlanner planner;
  for (const char* file : std::span(arguments + 2, count - 2)) {
    fmt::print("{}: {}\n", file, planner.take(file));
  }
  breaching::await_copies();
  fmt::print("tried: {}\nfatal: {}\n", breaching::tried, breaching::fatal);
}
