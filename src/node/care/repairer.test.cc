// The repairer and the collector, on real stores and a ledger in memory.
#include "node/care/repairer.h"

#include <gtest/gtest-spi.h>

#include "ledger/jobs/lifecycle.h"
#include "node/care/collector.h"
#include "node/care/testing/care.h"
#include "node/tunables.h"

namespace harrow {
namespace {

TEST_F(Care, ABlobThatIsBeyondRepairNeitherHoldsUpLaterOnesNorEndsTheRepairersOffice) {
  lose(result_on({1, 2, 3}));
  const StoredBlob later = result_on({1, 4, 5});
  kill(1);
  Repairer repairer(parts_);
  EXPECT_TRUE(
      tend_until(repairer, [&] { return read_tenures(ledger_).empty() || copies_of(later) == 3; }));
  EXPECT_THAT(read_tenures(ledger_), testing::SizeIs(1));
}

TEST_F(Care, TheBlobWithTheFewestCopiesIsRepairedFirst) {
  const StoredBlob two_left = result_on({1, 3, 4}), one_left = result_on({1, 2, 5});
  kill(1);
  kill(2);
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return copies_of(two_left) + copies_of(one_left) == 6; }));
  EXPECT_LT(entry_of(one_left).modified, entry_of(two_left).modified);
}

// A known issue, which is expected to fail: see
// journal/bugs/N910-repair-is-slow-on-saturated-cores.md.
TEST_F(Care, ARepairThatHasToWaitHoldsUpNoOther) {
  const StoredBlob first = result_on({1, 2, 3}), second = result_on({1, 4, 5});
  kill(1);
  std::optional<bool> overlapped;
  ledger_.before_writing(job_keys::result_blob(first.blob.job), [&] {
    std::this_thread::sleep_for(Seconds{0.5});
    overlapped = copies_of(second) == 3;
  });
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return copies_of(first) + copies_of(second) == 6; }));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(overlapped.value()), "overlapped");
}

TEST_F(Care, CopiesOnANodeThatPassesOnlySmallMessagesAreMadeAnew) {
  HttpServer server{{{"127.0.0.1", 0}, "secret"}};
  const Peer peer{NodeId{"deaf"}, "host", server.address()};
  const TemporaryFolder folder;
  Disk disk(folder.path() / "store", GiB);
  BlobStore blobs(peer, disk, server, nodes_[0].client);
  std::vector<HttpReply> never_sent;
  server.route_deferred({"POST", "/cluster/echo"}, [&](const HttpRequest&, HttpReply reply) {
    never_sent.push_back(std::move(reply));
  });
  server.start();
  register_node(ledger_, {.id = peer.id, .host = peer.host, .address = peer.address.text()},
                ledger_.grant_lease(std::chrono::hours{1}));
  const StoredBlob stored = nodes_[1].blobs.put(JobId{"job"}, nodes_[1].write_scratch("result"),
                                                {nodes_[1].peer, nodes_[2].peer, peer});
  ledger_.commit({.puts = {{job_keys::result_blob(stored.blob.job), encode(record_of(stored))}}});
  Repairer repairer(parts_);
  EXPECT_TRUE(tend_until(
      repairer, [&] { return std::ranges::count(entry_of(stored).blob.holders, peer.id) == 0; }));
  EXPECT_EQ(copies_of(stored), 3);
  server.stop();
}

TEST_F(Care, ARepairerThatCannotReadTheLedgersPagesLeavesItsOffice) {
  Repairer repairer(parts_);
  const auto fail_a_turn = [&] {
    ledger_.interrupt(job_keys::kBlobs, [] { throw Unavailable("the page is too large"); });
    try {
      repairer.tend({});
    } catch (const Unavailable&) {
    }
    return read_tenures(ledger_).empty();
  };
  EXPECT_TRUE(eventually(fail_a_turn));
}

TEST_F(Care, AndSoDoesOneWhoseEchoesReachNobody) {
  for (std::size_t node = 1; node < live_.size(); ++node) nodes_[node].pause();
  Repairer repairer(parts_);
  EXPECT_TRUE(tend_until(repairer, [&] { return read_tenures(ledger_).empty(); }));
}

// Waiting for it once for each would take over three minutes.
TEST_F(Care, ASilentHolderIsNotWaitedForOnceForEachBlob) {
  std::vector<StoredBlob> results;
  while (results.size() < 40) results.push_back(result_on({1, 2, 3}));
  kill(1);
  nodes_[2].pause();
  const auto is_repaired = [&](const StoredBlob& stored) {
    return std::ranges::count(entry_of(stored).blob.holders, live_[1].profile.id) == 0;
  };
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return std::ranges::all_of(results, is_repaired); }));
  EXPECT_EQ(copies_of(results.back()), 3);
}

// A new repairer reads every blob through, in order. Only that finds the damage.
TEST_F(Care, AWipedDiskDoesNotWaitUntilTheOtherBlobsHaveBeenRead) {
  const StoredBlob damaged = result_on({1, 2, 3});
  write_file_durably(nodes_[1].blobs.find(damaged.blob).value(), "rot");
  const StoredBlob wiped = result_on({4, 5, 6});
  nodes_[4].wipe();
  // Both must then move, which the ledger shows.
  for (const std::size_t node : {1, 4}) mark_as_draining(ledger_, live_[node].profile.id);
  const Revision before = entry_of(wiped).modified;
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] {
    return std::min(entry_of(wiped).modified, entry_of(damaged).modified) > before;
  }));
  EXPECT_LT(entry_of(wiped).modified, entry_of(damaged).modified);
}

TEST_F(Care, ARepairThatHasFailedIsTriedAgain) {
  const StoredBlob stored = result_on({1, 2, 3}), later = result_on({1, 4, 5});
  const Path copy = nodes_[2].blobs.find(stored.blob).value();
  const std::string content = read_file(copy);
  lose(stored);
  kill(1);
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return copies_of(later) == 3; }));
  write_file_durably(copy, content);
  EXPECT_TRUE(tend_until(repairer, [&] { return copies_of(stored) == 3; }));
}

// The round is at the last blob, and does not come to the others in this turn.
TEST_F(Care, TheScrubGoesOnWhereItsLastRepairerWasAndSamplesEachHolder) {
  const StoredBlob sample = result_on({1, 2, 3}), behind = result_on({1, 2, 3});
  result_on({4, 5, 6});
  const StoredBlob unsampled = result_on({4, 5, 6});
  result_on({4, 5, 6});
  Repairer repairer(parts_);
  const auto tend_in_turn = [&](const std::function<bool()>& condition) {
    ledger_.commit({.puts = {{"care/scrubbed-up-to", entry_of(unsampled).key}}});
    return tend_until(repairer, condition);
  };
  const auto round_has_ended = [&] { return !ledger_.get("care/scrubbed-up-to"); };
  ASSERT_TRUE(tend_in_turn(round_has_ended));

  // It leaves office, and takes it again.
  const LiveNode self = std::exchange(live_[0], live_[7]);
  repairer.tend({});
  live_[0] = self;
  for (const StoredBlob& stored : {sample, behind}) nodes_[1].blobs.remove(stored.blob);
  nodes_[4].blobs.remove(unsampled.blob);
  ASSERT_TRUE(tend_in_turn([&] { return copies_of(behind) == 3; }));
  EXPECT_EQ(copies_of(sample), 3);
  EXPECT_EQ(copies_of(unsampled), 2);
}

TEST_F(Care, ASurplusCopyOfAResultStaysUntilItsHoldersHaveConfirmedTheirs) {
  const StoredBlob sound = result_on({1, 2, 3}), worn = result_on({1, 2, 3});
  const StoredBlob orphaned = result_on({4, 5, 6});
  for (const StoredBlob& stored : {sound, worn, orphaned}) {
    const Path copy = nodes_[0].blobs.fetch(stored.blob, nodes_.peers(stored.holders));
    std::filesystem::last_write_time(
        copy, std::filesystem::last_write_time(copy) - std::chrono::hours{1});
  }
  nodes_[1].blobs.remove(worn.blob);
  for (const std::size_t node : {4, 5, 6}) kill(node);
  Collector(parts_, nodes_[0].peer.id).collect();
  EXPECT_FALSE(nodes_[0].blobs.find(sound.blob));
  EXPECT_TRUE(nodes_[0].blobs.find(worn.blob));
  EXPECT_TRUE(nodes_[0].blobs.find(orphaned.blob));
}

TEST_F(Care, ADamagedCopyOfAResultGoesOnlyOnceThereAreThreeGoodOnes) {
  const StoredBlob stored = result_on({0, 1, 2});
  nodes_[0].corrupt();
  ASSERT_FALSE(nodes_[0].blobs.find(stored.blob));
  const auto is_kept = [&] {
    Collector(parts_, nodes_[0].peer.id).collect();
    return nodes_[0].blobs.has_damaged(stored.blob);
  };
  EXPECT_TRUE(is_kept());
  nodes_[3].blobs.fetch(stored.blob, {nodes_[1].peer});
  StoredBlob moved = stored;
  moved.holders[0] = nodes_[3].peer.id;
  ledger_.commit({.puts = {{entry_of(stored).key, encode(record_of(moved))}}});
  EXPECT_FALSE(is_kept());
}

TEST_F(Care, ADamagedFileGoesWithTheSoundOnesWhenItsJobHasEnded) {
  const StoredBlob result = result_on({1, 2, 3});
  const JobId& job = result.blob.job;
  const StoredBlob leaves =
      nodes_[0].blobs.put(job, nodes_[0].write_scratch("leaves"), nodes_.peers());
  nodes_[0].corrupt();
  ASSERT_FALSE(nodes_[0].blobs.find(leaves.blob));
  ASSERT_TRUE(nodes_[0].blobs.has_damaged(leaves.blob));
  Collector(parts_, nodes_[0].peer.id).collect();
  EXPECT_FALSE(nodes_[0].blobs.has_damaged(leaves.blob));
}

class AfterARecovery : public Care {
 protected:
  // Each time as a node that has just started.
  void collect(Era heard) {
    for (const auto& file :
         std::filesystem::recursive_directory_iterator(nodes_[0].disk.folder())) {
      std::filesystem::last_write_time(file, file.last_write_time() - std::chrono::hours{1});
    }
    Collector(parts_, nodes_[0].peer.id, {}, [=] { return heard; }).collect();
  }

  void forget(const StoredBlob& stored) {
    ledger_.commit({.deletes = {entry_of(stored).key, job_keys::record(stored.blob.job)}});
  }

  // As a user does.
  void remove(const StoredBlob& stored) {
    ledger_.commit({.puts = {{job_keys::end(stored.blob.job), ""},
                             {job_keys::record(stored.blob.job), encode(JobRecord{})}}});
    ASSERT_TRUE(delete_job(ledger_, stored.blob.job));
  }

  StoredBlob known_result() {
    const StoredBlob stored = result_on({0, 1, 2});
    ledger_.commit({.puts = {{job_keys::record(stored.blob.job), "its record"}}});
    return stored;
  }
};

TEST_F(AfterARecovery, AFileThatFallsDueWhileARoundIsHeldUpIsNotPassedOver) {
  const StoredBlob stored = known_result();
  const Seconds gap = kFirstCollectionAge * 1.1;
  Seconds delay{};
  Collector collector(parts_, nodes_[0].peer.id, {}, [&] {
    std::this_thread::sleep_for(std::exchange(delay, {}));
    return Era{};
  });
  const auto age = std::chrono::ceil<std::chrono::milliseconds>(kLongestCollectionGap - gap);
  std::filesystem::last_write_time(nodes_[0].blobs.find(stored.blob).value(),
                                   std::filesystem::file_time_type::clock::now() - age);
  collector.collect();
  remove(stored);
  std::this_thread::sleep_for(gap);
  delay = 1.5 * gap;
  collector.collect();
  EXPECT_FALSE(nodes_[0].blobs.find(stored.blob));
}

TEST_F(AfterARecovery, AStoreThatCannotBeListedIsNotTakenToHaveNoForgottenJobs) {
  const StoredBlob stored = known_result();
  forget(stored);
  {
    const UnreadableFolder unreadable(nodes_[0].disk.folder() / "blobs");
    EXPECT_THROW(Collector(parts_, nodes_[0].peer.id, {}, [] { return 1; }).collect(), Unavailable);
  }
  collect(1);
  EXPECT_TRUE(nodes_[0].blobs.find(stored.blob));
}

TEST_F(AfterARecovery, AJobsFolderThatCannotBeListedIsKeptAndHoldsUpNoOther) {
  const StoredBlob stored = known_result(), garbage = known_result();
  collect(0);
  forget(stored);
  remove(garbage);
  const UnreadableFolder unreadable(nodes_[0].disk.folder() / "blobs" / stored.blob.job.value);
  Collector(parts_, nodes_[0].peer.id).collect();
  EXPECT_FALSE(nodes_[0].blobs.find(garbage.blob));
}

class AfterARevival : public AfterARecovery {
 protected:
  // As the membership manager does.
  void publish(std::uint64_t member, Era era = 0) {
    const Roster roster{.era = era, .members = {{.id = {member}}}};
    ledger_.commit({.puts = {{kRosterKey, encode(roster)}, {member_key({member})}}});
  }
};

TEST_F(AfterARevival, NothingGoesOnTheWordOfALedgerThatNeverHadTheLaterVoters) {
  publish(1);
  collect(0);
  publish(2);
  const StoredBlob later = known_result();
  collect(0);

  forget(later);
  ledger_.commit({.deletes = {member_key({2})}});
  publish(1);
  EXPECT_THROW(collect(0), Unavailable);
  publish(3);
  EXPECT_THROW(collect(0), Unavailable);
  ASSERT_TRUE(nodes_[0].blobs.find(later.blob));

  // The true ledger is back, has changed its voters again, and has deleted that job.
  publish(2);
  publish(4);
  ledger_.commit({.puts = {{job_keys::result_blob(later.blob.job), encode(record_of(later))}}});
  remove(later);
  collect(0);
  EXPECT_FALSE(nodes_[0].blobs.find(later.blob));
}

TEST_F(AfterARevival, ALedgerThatTheOperatorHasRecoveredIsBelieved) {
  publish(2);
  const StoredBlob stored = known_result();
  collect(0);
  ledger_.commit({.deletes = {member_key({2})}});
  publish(1, 1);
  collect(1);
  remove(stored);
  collect(1);
  EXPECT_FALSE(nodes_[0].blobs.find(stored.blob));
}

TEST_F(AfterARecovery, TheFilesOfForgottenJobsStayAndThoseOfJobsThatAreDeletedLaterGo) {
  const StoredBlob forgotten = known_result(), remembered = known_result();
  forget(forgotten);
  ledger_.commit({.puts = {{kRosterKey, encode(Roster{.era = 1})}}});
  collect(0);
  const StoredBlob later = known_result();
  remove(remembered);
  remove(later);
  collect(1);
  EXPECT_THAT(nodes_[0].blobs.jobs(), testing::ElementsAre(forgotten.blob.job));
}

TEST_F(AfterARecovery, AResultStaysThoughTheLedgerWentBackUnannounced) {
  const StoredBlob forgotten = known_result(), deleted = known_result();
  collect(0);
  forget(forgotten);
  remove(deleted);
  collect(0);
  EXPECT_THAT(nodes_[0].blobs.jobs(), testing::ElementsAre(forgotten.blob.job));
}

class WithAResultOnItsWay : public AfterARecovery {
 protected:
  // The collector is on node 0, and has not yet seen the job.
  JobId send(const std::string& name, std::size_t sender, BlobKind kind) {
    const JobId job{name};
    nodes_[sender].blobs.put(job, nodes_[sender].write_scratch(name),
                             {nodes_[0].peer, nodes_[1].peer, nodes_[2].peer}, {}, {}, kind);
    return job;
  }

  void cancel(const JobId& job) {
    const JobRecord record{.shape = {.share_of_disks = 0.1}};
    ledger_.commit({.puts = {{job_keys::end(job), ""}, {job_keys::record(job), encode(record)}}});
  }
};

TEST_F(WithAResultOnItsWay, ItStaysIfTheLedgerHasLostItsJobBeforeTheFirstCollection) {
  const JobId own = send("own", 0, BlobKind::kResult), sent = send("sent", 1, BlobKind::kResult);
  send("never-accepted", 1, BlobKind::kOther);
  collect(0);
  EXPECT_THAT(nodes_[0].blobs.jobs(), testing::UnorderedElementsAre(own, sent));
}

TEST_F(WithAResultOnItsWay, ItGoesIfItsJobWasCancelledFirstOrThenDeleted) {
  const JobId cancelled = send("cancelled", 1, BlobKind::kResult);
  const JobId deleted = send("deleted", 1, BlobKind::kResult);
  cancel(cancelled);
  cancel(deleted);
  ASSERT_TRUE(delete_job(ledger_, deleted));
  collect(0);
  EXPECT_THAT(nodes_[0].blobs.jobs(), testing::IsEmpty());
  EXPECT_FALSE(nodes_[0].blobs.was_sent_result(deleted));
}

TEST_F(AfterARecovery, AResultStaysThoughItsJobIsUnfinishedAgainAndIsThenCancelled) {
  const StoredBlob stored = known_result();
  const JobId& job = stored.blob.job;
  collect(0);
  ledger_.commit({.puts = {{job_keys::plan_hash(job), ""}}, .deletes = {entry_of(stored).key}});
  collect(1);
  ledger_.commit({.deletes = {job_keys::plan_hash(job)}});
  collect(1);
  EXPECT_TRUE(nodes_[0].blobs.find(stored.blob));
}

TEST_F(AfterARecovery, TheyStayEvenBeforeItsRosterIsWritten) {
  const StoredBlob forgotten = known_result();
  forget(forgotten);
  collect(1);
  EXPECT_TRUE(nodes_[0].blobs.find(forgotten.blob));
}

}  // namespace
}  // namespace harrow
