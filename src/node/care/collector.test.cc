// Which files go, on real stores and a ledger in memory. The collector is on node 0.
#include "node/care/collector.h"

#include "ledger/durable_ledger.h"
#include "ledger/format_key.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/roster.h"
#include "node/care/testing/care.h"
#include "node/tunables.h"

namespace harrow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class Collecting : public Care {
 protected:
  // Each time as a node that has just started. Returns the jobs that still have files.
  std::vector<JobId> collect() {
    for (const auto& file : std::filesystem::recursive_directory_iterator(store_)) {
      std::filesystem::last_write_time(file, file.last_write_time() - std::chrono::hours{1});
    }
    Collector(parts_, nodes_[0].peer.id).collect();
    return nodes_[0].blobs.jobs();
  }

  JobId send(const std::string& name, BlobKind kind = BlobKind::kOther, std::size_t sender = 1) {
    const JobId job{name};
    nodes_[sender].blobs.put(job, nodes_[sender].write_scratch(name),
                             {nodes_[0].peer, nodes_[1].peer, nodes_[2].peer}, {}, {}, kind);
    return job;
  }

  StoredBlob known_result() {
    const StoredBlob stored = result_on({0, 1, 2});
    ledger_.commit({.puts = {{job_keys::record(stored.blob.job), "its record"}}});
    return stored;
  }

  void forget(const StoredBlob& stored) {
    ledger_.commit({.deletes = {entry_of(stored).key, job_keys::record(stored.blob.job)}});
  }

  void cancel(const JobId& job) {
    ledger_.commit(
        {.puts = {{job_keys::end(job), ""}, {job_keys::record(job), encode(JobRecord{})}},
         .deletes = {job_keys::plan_hash(job)}});
  }

  // As a user does.
  void remove(const JobId& job) {
    cancel(job);
    ASSERT_TRUE(delete_job(ledger_, job));
  }

  void begin_to_accept(const JobId& job) {
    ledger_.commit({.puts = {{job_keys::accepting(job), "", live_[1].lease},
                             {job_keys::unaccepted(job), ""}}});
  }

  void begin_era(Era era) { ledger_.commit({.puts = {{kRosterKey, encode(Roster{.era = era})}}}); }

  const Path store_ = nodes_[0].disk.folder();
};

TEST_F(Collecting, TheFilesOfAJobThatTheLedgerDoesNotKnowStayThoughNobodyHasSeenThemBefore) {
  const JobId input = send("input"), result = send("result", BlobKind::kResult);
  const StoredBlob forgotten = known_result(), deleted = known_result();
  forget(forgotten);
  remove(deleted.blob.job);
  EXPECT_THAT(collect(), UnorderedElementsAre(input, result, forgotten.blob.job));
  begin_era(1);
  EXPECT_THAT(collect(), UnorderedElementsAre(input, result, forgotten.blob.job));
  cancel(input);
  remove(result);
  EXPECT_THAT(collect(), ElementsAre(forgotten.blob.job));
}

TEST_F(Collecting, SoDoItsCheckpoints) {
  const JobId job{"job"};
  std::filesystem::create_directories(store_ / "shards" / "job.1.1");
  write_file_durably(store_ / "shards" / "job.1.1" / "0-0-of-3", "a shard");
  collect();
  EXPECT_THAT(nodes_[0].captures.list(), testing::SizeIs(1));
  cancel(job);
  collect();
  EXPECT_THAT(nodes_[0].captures.list(), IsEmpty());
}

TEST_F(Collecting, AnUploadGoesOnceTheNodeThatWasAcceptingItHasFailed) {
  begin_to_accept({"upload"});
  const JobId job = send("upload");
  EXPECT_THAT(collect(), ElementsAre(job));
  kill(1);
  EXPECT_THAT(collect(), IsEmpty());
}

TEST_F(Collecting, ButNotIfARecoveredLogEndsWhileItWasBeingAccepted) {
  begin_to_accept({"upload"});
  const JobId job = send("upload");
  ledger_.commit({.deletes = records_of_jobs_being_accepted(ledger_)});
  kill(1);
  EXPECT_THAT(collect(), ElementsAre(job));
}

// The voters were rolled back to that moment, or a restore of the lost job was cut short.
TEST_F(Collecting, NorIfItsResultShowsThatItWasAccepted) {
  begin_to_accept({"finished"});
  const JobId job = send("finished", BlobKind::kResult);
  kill(1);
  EXPECT_THAT(collect(), ElementsAre(job));
  remove(job);
  EXPECT_THAT(collect(), IsEmpty());
}

TEST_F(Collecting, NorIfItsHoldersWereToldThatItWasAccepted) {
  begin_to_accept({"accepted"});
  const JobId job = send("accepted");
  const Peer& holder = nodes_[0].peer;
  nodes_[1].blobs.tell_of_acceptance({holder}, {{holder.id, {job}}});
  kill(1);
  EXPECT_THAT(collect(), ElementsAre(job));
  remove(job);
  EXPECT_THAT(collect(), IsEmpty());
  EXPECT_FALSE(nodes_[0].blobs.was_told_of_acceptance(job));
}

TEST_F(Collecting, OnlyTheNewestRecordsOfAbandonedJobsAreKept) {
  for (int job = 1000; job < 3000; ++job) {
    ledger_.commit({.puts = {{job_keys::unaccepted({std::to_string(job)}), ""}}});
  }
  trim_abandoned_jobs(ledger_, 10);
  const Page kept = ledger_.read_page({.prefix = job_keys::kUnaccepted, .limit = 1});
  EXPECT_EQ(kept.total, 10);
  EXPECT_EQ(kept.entries.at(0).key, job_keys::unaccepted({"2990"}));
}

TEST_F(Collecting, NothingGoesOnTheWordOfALedgerThatIsGrowing) {
  const JobId job = send("deleted");
  remove(job);
  ledger_.commit({.puts = {{kGrowingKey, encode<std::uint32_t>(1)}}});
  EXPECT_THROW(collect(), Unavailable);
  EXPECT_THAT(nodes_[0].blobs.jobs(), ElementsAre(job));
  ledger_.commit({.deletes = {kGrowingKey}});
  EXPECT_THAT(collect(), IsEmpty());
}

TEST_F(Collecting, AResultOnItsWayGoesIfItsJobWasCancelledFirstOrThenDeleted) {
  const JobId cancelled = send("cancelled", BlobKind::kResult);
  const JobId deleted = send("deleted", BlobKind::kResult);
  cancel(cancelled);
  remove(deleted);
  EXPECT_THAT(collect(), IsEmpty());
  EXPECT_FALSE(nodes_[0].blobs.was_sent_result(deleted));
}

TEST_F(Collecting, AResultStaysThoughARecoveryMakesItsJobUnfinishedAndItIsThenCancelled) {
  const JobId own = send("own", BlobKind::kResult, 0), sent = send("sent", BlobKind::kResult);
  begin_era(1);
  cancel(own);
  cancel(sent);
  EXPECT_THAT(collect(), UnorderedElementsAre(own, sent));
  remove(own);
  EXPECT_THAT(collect(), ElementsAre(sent));
}

TEST_F(Collecting, AFileThatFallsDueWhileARoundIsHeldUpIsNotPassedOver) {
  const StoredBlob stored = known_result();
  const Seconds gap = kFirstCollectionAge * 1.1;
  Seconds delay{};
  NodeParts parts = parts_;
  parts.cluster_size = [&] {
    std::this_thread::sleep_for(std::exchange(delay, {}));
    return 0;
  };
  Collector collector(parts, nodes_[0].peer.id);
  const auto age = std::chrono::ceil<std::chrono::milliseconds>(kLongestCollectionGap - gap);
  std::filesystem::last_write_time(nodes_[0].blobs.find(stored.blob).value(),
                                   std::filesystem::file_time_type::clock::now() - age);
  collector.collect();
  remove(stored.blob.job);
  std::this_thread::sleep_for(gap);
  delay = 1.5 * gap;
  collector.collect();
  EXPECT_FALSE(nodes_[0].blobs.find(stored.blob));
}

TEST_F(Collecting, AJobsFolderThatCannotBeListedIsKeptAndHoldsUpNoOther) {
  const StoredBlob stored = known_result(), garbage = known_result();
  collect();
  forget(stored);
  remove(garbage.blob.job);
  const UnreadableFolder unreadable(store_ / "blobs" / stored.blob.job.value);
  Collector(parts_, nodes_[0].peer.id).collect();
  EXPECT_FALSE(nodes_[0].blobs.find(garbage.blob));
}

class CollectingAfterAnUpgrade : public Collecting {
 protected:
  CollectingAfterAnUpgrade() {
    ledger_.commit({.puts = {{kFormatKey, encode(Version{8, "old"})}}});
  }

  JobId send_new(BlobKind kind = BlobKind::kOther) { return send(new_job_id(ledger_).value, kind); }

  void upgrade() {
    for (LiveNode& node : live_) {
      node.profile.format = 9;
      node = register_node(ledger_, node.profile, ledger_.grant_lease(std::chrono::hours{1}));
    }
    ASSERT_EQ(advance_format(ledger_, {9, "new"}), 9);
  }
};

TEST_F(CollectingAfterAnUpgrade, OlderGarbageGoesUnlessTheOlderReleaseKeptIt) {
  const JobId garbage = send_new(), result = send_new(), accepted = send_new();
  const JobId sent = send_new(BlobKind::kResult), forgotten = send_new();
  for (const auto& [folder, job] :
       {std::pair("results", result), std::pair("accepted", accepted)}) {
    std::filesystem::create_directory(store_ / folder);
    write_file_durably(store_ / folder / job.value, "");
  }
  write_file_durably(store_ / "forgotten", encode(std::pair(Era{1}, std::set{forgotten})));
  begin_era(1);
  EXPECT_THAT(collect(), testing::Contains(garbage));
  upgrade();
  const JobId later = send_new();
  EXPECT_THAT(collect(), UnorderedElementsAre(result, accepted, sent, forgotten, later));
  remove(result);
  collect();
  EXPECT_FALSE(file_exists(store_ / "results" / result.value));
}

TEST_F(CollectingAfterAnUpgrade, ButNotAfterARecoveryThatTheOlderReleaseDidNotSee) {
  const JobId job = send_new();
  begin_era(1);
  upgrade();
  EXPECT_THAT(collect(), ElementsAre(job));
}

}  // namespace
}  // namespace harrow
