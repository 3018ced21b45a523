#include "ledger/etcd/etcd_trial.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "base/rest.h"
#include "ledger/etcd/database_tree.h"
#include "ledger/etcd/etcd_ledger.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/etcd/log_summary.h"
#include "ledger/etcd/member_client.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using Mode = EtcdLaunch::Mode;

void expect(bool holds, std::string_view otherwise) {
  if (!holds) throw Unavailable("{}", otherwise);
}

// One member with credentials of its own, so that no node can reach it.
class Trial {
 public:
  explicit Trial(const Address& node)
      : member_{.id = {random_word()}, .node = node},
        gateway_(ledger_credentials(random_hex(32), node.ip)) {}

  void run() {
    std::filesystem::create_directories(data_ / "member");
    std::filesystem::permissions(data_, std::filesystem::perms::owner_all);
    create_lone_log(data_, member_, cluster_);
    start(Mode::kAlone);
    try_records();
    process_.reset();
    try_files();
    start(Mode::kResume);
    expect(client_.entry("kept").has_value(), "it lost a write when it was killed");
    expect(client_.members() == Members{member_}, "it ignores an entry that was added to its log");
  }

 private:
  void start(Mode mode) {
    process_.emplace(EtcdLaunch{mode, folder_.path(), member_.node}, gateway_.credentials());
    for (const auto began = Clock::now();; rest(kRetryInterval, {})) {
      if (!process_->running()) throw Unavailable("it ended {}", process_->ending());
      expect(Clock::now() - began < kRecoveryTimeout, "it does not elect itself");
      const auto status = client_.probe().status;
      if (status && status->leads())
        return expect(status->cluster == cluster_, "it renames its cluster");
    }
  }

  void try_records() {
    EtcdLedger ledger(gateway_, {member_.node});
    const LeaseId lease = ledger.grant_lease(std::chrono::hours{1});
    const Transaction write{.conditions = {absent("kept")},
                            .puts = {{"kept", "value"}, {"leased", "", lease}}};
    const Outcome first = ledger.commit_or_throw(write);
    expect(first.committed() && !ledger.commit_or_throw(write).committed(),
           "it misjudges a transaction's conditions");
    ledger.revoke_lease(lease);
    expect(!ledger.get("leased"), "a key outlasts its lease");
    expect(
        ledger.read_page({.prefix = "leased", .limit = 1, .revision = first.revision}).total == 1,
        "it does not read an earlier revision");
    expect(client_.log_syncs().has_value(), "it does not tell how long its log's syncs take");
    expect(!client_.quota(), "its quota cannot be turned off");
    client_.hash(first.revision);
  }

  void try_files() {
    const std::optional<LogSummary> log = summarize_log(data_);
    if (!log || log->latest != Members{member_} || log->end.index <= 1) {
      throw Unavailable("its log has another layout");
    }
    expect(!find_damaged_page(data_ / "member" / "snap" / "db"), "its database has another layout");
    ++member_.tag;
    append_and_commit(data_, {log->term + 1, log->end.index + 1}, member_);
  }

  const TemporaryFolder folder_;
  const Path data_ = etcd_data_in(folder_.path());
  const std::uint64_t cluster_ = random_word();
  Member member_;
  Gateway gateway_;
  MemberClient client_{gateway_, member_.node};
  std::optional<EtcdProcess> process_;
};

}  // namespace

void require_fit_etcd(const Address& node, const Path& folder) {
  const EtcdProgram etcd = find_etcd();
  const Path note = folder / "etcd-tried";
  if (etcd.is_tested || (std::filesystem::exists(note) && read_file(note) == etcd.version)) return;
  try {
    Trial(node).run();
  } catch (const Error& error) {
    throw Unavailable(
        "{} is etcd {}, which Harrow was not tested with, and it has failed a trial: {}; install "
        "Debian's etcd-server, or Harrow's wheel, which holds one",
        etcd.path.string(), etcd.version, error.what());
  }
  try {
    write_file_durably(note, etcd.version);
  } catch (const Unavailable& error) {
    spdlog::warn("etcd will be tried at the next start too: {}", error.what());
  }
}

}  // namespace harrow
