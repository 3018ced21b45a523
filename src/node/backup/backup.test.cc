// Backups and restores of records alone, which something else overtakes.
#include "node/backup/backup.h"

#include "base/version.h"
#include "ledger/archive/closure.h"
#include "ledger/archive/salvage.h"
#include "ledger/format_key.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/roster.h"
#include "node/backup/claim.h"
#include "node/backup/ended_jobs.h"
#include "node/backup/service.h"
#include "node/backup/tunables.h"
#include "node/care/testing/care.h"

namespace harrow::backup {
namespace {

constexpr char kTurnKey[] = "backup/turn";

// A node that serves backups, and three that hold its archive.
struct Cluster {
  Cluster() {
    server.start();
    ledger.commit({.puts = {{kFormatKey, encode(own_version())}}});
    self = join({"self"}, server.address());
    for (const Peer& peer : stores.peers()) join(peer.id, peer.address);
  }
  ~Cluster() { server.stop(); }

  LiveNode join(const NodeId& id, const Address& address) {
    const NodeProfile profile{.id = id, .address = address.text(), .memory_cap = GiB};
    return register_node(ledger, profile, ledger.grant_lease(std::chrono::hours{1}));
  }

  JobId finish_job(const std::string& key = "") {
    const JobId job = create_job(
        ledger, {.record = {.id = new_job_id(ledger), .owner = "ann"}, .idempotency_key = key});
    ledger.commit(ending(job, {.state = JobState::kDone, .result = JobResult{}}));
    return job;
  }

  // Before the turn is written for that time. The first is when it is taken.
  void at_write_of_turn(int number, const std::function<void()>& event) {
    ledger.before_writing(
        kTurnKey, [=, this] { number > 1 ? at_write_of_turn(number - 1, event) : event(); });
  }

  void lose_turn() { ledger.revoke_lease(ledger.get(kTurnKey).value().lease); }
  Summary back_up(const Folder& folder) const { return write_backup(parts, folder, {}, {}); }
  Summary restore(const Folder& folder) const { return restore_backup(parts, writer, folder, {}); }

  HttpResult post(const std::string& target) const {
    return HttpClient({.token = token})
        .send({.to = server.address(),
               .method = "POST",
               .target = target,
               .timeout = std::chrono::minutes(3)});
  }

  // It writes all its files, but no head.
  void fail_to_back_up(const Folder& folder) {
    at_write_of_turn(3, [&] { lose_turn(); });
    EXPECT_THROW(back_up(folder), Unavailable);
  }

  const std::string token = std::string(64, 'a');
  LocalStores stores{3};
  InterruptedLedger ledger;
  LiveNode self;
  HttpServer server{
      {.address = {"127.0.0.1", 0},
       .cluster_secret = "secret",
       .authenticate = [](auto, auto&) { return std::optional(Caller{.administrator = true}); },
       .tokens_named = [this](auto) { return std::vector{token}; }}};
  GangPort port{server};
  GangMemory memory{0};
  const NodeParts parts{.ledger = ledger,
                        .server = server,
                        .client = stores[0].client,
                        .gang_port = port,
                        .gang_memory = memory,
                        .disk = stores[0].disk,
                        .blobs = stores[0].blobs,
                        .captures = stores[0].captures,
                        .self = [this] { return self; }};
  const archive::Writer writer{parts, [this] { return std::vector{server.address()}; }};
  Service service{parts, writer};
};

class Backups : public testing::Test {
 protected:
  std::set<Path> files() const {
    std::set<Path> all;
    folder_.for_each_file([&](const Path& file) { all.insert(file); });
    return all;
  }

  const TemporaryFolder top_;
  const Folder folder_{top_.path() / "backup"};
  Cluster first_, second_;
};

TEST_F(Backups, OneThatAnotherClustersHasOvertakenDeletesNoneOfItsFiles) {
  first_.finish_job();
  const JobId job = second_.finish_job();
  second_.fail_to_back_up(folder_);
  first_.at_write_of_turn(2, [&] { second_.back_up(folder_); });
  EXPECT_THROW(first_.back_up(folder_), Refused);
  first_.restore(folder_);
  EXPECT_TRUE(first_.ledger.get(job_keys::end(job)));
}

TEST_F(Backups, ARepeatedOneRereadsJustTheJobsThatHaveChanged) {
  const JobId same = first_.finish_job("a"), claimed = first_.finish_job("b");
  const JobId deleted = first_.finish_job();
  first_.back_up(folder_);
  note_call(first_.ledger, "ann", "a late call", claimed);
  ASSERT_TRUE(delete_job(first_.ledger, deleted));
  const JobId later = first_.finish_job();

  const auto saved = folder_.read<Volume>(folder_.read_head(own_version().format).volumes.at(0));
  ASSERT_EQ(saved.size(), 3u);
  EXPECT_EQ(unchanged_among(first_.ledger, saved), std::set{archive::subject_of(same)});

  first_.back_up(folder_);
  second_.restore(folder_);
  for (const JobId& job : {same, claimed, later})
    EXPECT_TRUE(second_.ledger.get(job_keys::end(job)));
  EXPECT_FALSE(second_.ledger.get(job_keys::end(deleted)));
  EXPECT_EQ(find_job_by_call(second_.ledger, "ann", "a late call"), claimed);
}

std::uint64_t origin_of(Cluster& cluster, const JobId& job) {
  return decode<JobRecord>(cluster.ledger.get(job_keys::record(job)).value().value).origin;
}

TEST_F(Backups, ARepeatedOneHasTheOriginsOfItsOwnCluster) {
  const JobId same = first_.finish_job();
  const JobId cancelled =
      create_job(first_.ledger, {.record = {.id = new_job_id(first_.ledger), .owner = "ann"}});
  first_.ledger.commit(ending(cancelled, {.state = JobState::kCancelled}));
  first_.back_up(folder_);
  second_.finish_job();
  second_.restore(folder_);
  // The folder then has more of this job than the cluster, and keeps its own item.
  second_.ledger.commit(
      {.puts = {{job_keys::end(cancelled), encode(JobEnd{.state = JobState::kFailed})}}});
  second_.back_up(folder_);

  Cluster third;
  third.restore(folder_);
  EXPECT_EQ(decode<JobEnd>(third.ledger.get(job_keys::end(cancelled))->value).state,
            JobState::kCancelled);
  for (const JobId& job : {same, cancelled}) {
    EXPECT_NE(origin_of(second_, job), 0u);
    EXPECT_EQ(origin_of(third, job), origin_of(second_, job));
  }
}

TEST_F(Backups, AJobThatWasPlannedDuringARestoreIsNotListedBeforeTheRestoredOnes) {
  for (int i = 0; i < 20; ++i) first_.finish_job();
  const JobId restored = first_.finish_job(), planned = new_job_id(second_.ledger);
  ASSERT_LT(planned, restored);
  first_.back_up(folder_);
  second_.restore(folder_);
  EXPECT_THROW(create_job(second_.ledger, {.record = {.id = planned, .owner = "ann"}}),
               Unavailable);
  EXPECT_GT(second_.finish_job(), restored);
}

TEST_F(Backups, NorIfTheIdsHavePassedTheRestoredOnesMeanwhile) {
  for (int i = 0; i < 20; ++i) first_.finish_job();
  const JobId restored = first_.finish_job(), planned = new_job_id(second_.ledger);
  first_.back_up(folder_);
  while (new_job_id(second_.ledger) < restored) second_.ledger.commit({.puts = {{"other", ""}}});
  second_.restore(folder_);
  EXPECT_THROW(create_job(second_.ledger, {.record = {.id = planned, .owner = "ann"}}),
               Unavailable);
  EXPECT_GT(second_.finish_job(), restored);
}

TEST_F(Backups, OnlyTheLatestClaimReplacesTheHead) {
  const Claim earlier(folder_), later(folder_);
  EXPECT_THROW(earlier.commit(folder_.draft_head({})), Unavailable);
  EXPECT_FALSE(folder_.has_head());
  later.commit(folder_.draft_head({}));
  EXPECT_TRUE(folder_.has_head());
}

TEST_F(Backups, TheFilesOfAFailedTryGoBeforeTheNextNeedsTheirRoom) {
  first_.finish_job();
  first_.fail_to_back_up(folder_);
  const std::set<Path> left = files();
  first_.finish_job();
  first_.fail_to_back_up(folder_);
  ASSERT_FALSE(left.empty());
  for (const Path& file : files()) EXPECT_FALSE(left.contains(file)) << file;
}

TEST_F(Backups, NoneIsMadeOfALedgerThatIsBeingPutBack) {
  first_.finish_job();
  first_.at_write_of_turn(2, [&] {
    first_.ledger.commit({.puts = {{archive::kRestoredKey, ""}}});
  });
  EXPECT_THROW(first_.back_up(folder_), Unavailable);
  EXPECT_FALSE(folder_.has_head());
  EXPECT_EQ(first_.back_up(folder_).jobs, 1);
}

TEST_F(Backups, TheLastOfASalvagedLedgerIsNotWholeUntilTheMarkIsCleared) {
  first_.ledger.commit({.puts = {salvage_mark(archive::Doubt::kLogs, "few logs")}});
  first_.finish_job();
  const auto close = [&] { return write_backup(first_.parts, folder_, {.closes = true}, {}); };
  EXPECT_THAT(first_.back_up(folder_).warnings(),
              testing::ElementsAre(testing::HasSubstr("few logs")));
  EXPECT_EQ(close().lost_files, 1);
  archive::clear_salvage_mark(first_.ledger);
  EXPECT_EQ(close().lost_files, 0);
}

TEST_F(Backups, OneOfALaterFormatThanTheClustersIsNeitherRestoredNorReplaced) {
  first_.finish_job();
  first_.back_up(folder_);
  first_.ledger.commit({.puts = {{kFormatKey, encode(Version{kOldestPeerFormat})}}});
  EXPECT_THROW(first_.restore(folder_), Refused);
  EXPECT_THROW(first_.back_up(folder_), Refused);
}

TEST_F(Backups, ARestoreThatHasLostItsTurnAddsNoFinishedJob) {
  const JobId job = first_.finish_job();
  first_.back_up(folder_);
  second_.ledger.before_writing(job_keys::record(job), [&] { second_.lose_turn(); });
  EXPECT_THROW(second_.restore(folder_), Unavailable);
  EXPECT_FALSE(second_.ledger.get(job_keys::record(job)));
}

TEST_F(Backups, ASecondRestoreArchivesWhatAnInterruptedOneHasAdded) {
  const JobId job = first_.finish_job();
  first_.back_up(folder_);
  const Volume items = folder_.read<Volume>(folder_.read_head(own_version().format).volumes.at(0));
  archive::put_back(second_.ledger, items.at(0).snapshot);
  second_.restore(folder_);
  EXPECT_FALSE(second_.ledger.get(archive::kDue + archive::subject_of(job)));
}

TEST_F(Backups, TheJobsOfAnInterruptedRestoreKeepTheirOrder) {
  const JobId oldest = first_.finish_job();
  JobId newest;
  for (std::size_t i = 0; i < kItemsAtOnce; ++i) newest = first_.finish_job();
  first_.back_up(folder_);
  second_.ledger.before_writing(job_keys::record(newest), [&] { second_.lose_turn(); });
  EXPECT_THROW(second_.restore(folder_), Unavailable);
  EXPECT_EQ(second_.restore(folder_).jobs, 1);
  const auto origin_of = [&](const JobId& job) {
    return decode<JobRecord>(second_.ledger.get(job_keys::record(job)).value().value).origin;
  };
  EXPECT_EQ(origin_of(oldest), origin_of(newest));
}

TEST_F(Backups, ALostResultThatTheBackupHasWithOtherBitsIsNamed) {
  const JobId job = first_.finish_job();
  const auto give_result = [&](const Piece& file) {
    first_.ledger.commit(
        {.puts = {{job_keys::result_blob(job), encode(BlobRecord{file.digest, file.size})}}});
  };
  folder_.prepare();
  give_result(folder_.write_records(job, "bits"));
  ASSERT_EQ(first_.back_up(folder_).lost_files, 0);
  give_result(folder_.write_records(job, "other bits"));
  EXPECT_EQ(first_.restore(folder_).left_out, 1);
}

TEST_F(Backups, EveryRestoreNamesAJobWhoseResultIsNeitherHereNorInTheBackup) {
  const JobId job = first_.finish_job();
  const BlobRecord lost{digest(bytes_of(job.value)), job.value.size()};
  Item item{read_snapshots(first_.ledger, std::vector{archive::subject_of(job)}).at(0)};
  item.snapshot.entries[job_keys::result_blob(job)] = encode(lost);
  item.lost = {lost.digest};
  const Claim claim(folder_);
  Head head{own_version().format};
  head.volumes = {folder_.write_records({}, encode(Volume{item}))};
  claim.commit(folder_.draft_head(head));
  for (int tries = 0; tries < 2; ++tries) {
    const Summary summary = second_.restore(folder_);
    EXPECT_EQ(summary.lost_files, 1);
    EXPECT_THAT(summary.warnings(), testing::ElementsAre(testing::HasSubstr(job.value)));
  }
}

TEST_F(Backups, AReopeningIsConfirmedOnlyOnceItIsArchived) {
  write_backup(first_.parts, folder_, {.closes = true}, {});
  for (const LiveNode& node : read_live_nodes(first_.ledger)) {
    if (node.profile.id != first_.self.profile.id) first_.ledger.revoke_lease(node.lease);
  }
  EXPECT_THAT(first_.post("/v1/reopen").body, testing::HasSubstr("not yet archived"));
  for (const Peer& peer : first_.stores.peers()) first_.join(peer.id, peer.address);
  EXPECT_EQ(first_.post("/v1/reopen").status, 200);
  EXPECT_FALSE(first_.ledger.get(archive::kDue + archive::Subject(archive::kClosure)));
}

TEST_F(Backups, TwoJobsThatHaveHadOneKeyAreRestoredAgainAndAgain) {
  const JobId earlier = first_.finish_job("key");
  const Entry key_of_job = first_.ledger.get(job_keys::idempotency_of(earlier)).value();
  const std::string key = decode<KeyOfJob>(key_of_job.value).key;
  // As if it were deleted just after the backup has read it.
  first_.ledger.commit({.deletes = {key}});
  const JobId later = first_.finish_job("key");
  first_.back_up(folder_);
  EXPECT_EQ(second_.restore(folder_).jobs, 2);
  EXPECT_EQ(second_.restore(folder_).left_out, 0);
  EXPECT_EQ(second_.ledger.get(key).value().value, later.value);
}

TEST_F(Backups, ARestoreThatARecoveryHasOvertakenIsNotConfirmed) {
  const JobId job = first_.finish_job();
  first_.back_up(folder_);
  second_.ledger.before_writing(job_keys::record(job), [&] {
    second_.ledger.commit({.puts = {{kRosterKey, encode(Roster{.era = 1})}}});
  });
  EXPECT_THAT(second_.post("/v1/restore?folder=" + url_escape(folder_.path().string())).body,
              testing::HasSubstr("was recovered"));
}

}  // namespace
}  // namespace harrow::backup
