// The repairer and the collector, on real stores and a ledger in memory.
#include "node/care/repairer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "ledger/jobs/lifecycle.h"
#include "node/care/collector.h"
#include "node/care/testing/care.h"
#include "node/tunables.h"
#include "schedule/allocator/allocator.h"
#include "store/tunables.h"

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

TEST_F(Care, ARepairThatHasToWaitHoldsUpNoOther) {
  const StoredBlob first = result_on({1, 2, 3}), second = result_on({1, 4, 5});
  kill(1);
  std::atomic<bool> overlapped = false;
  const auto second_is_on_three_disks = [&] {
    std::size_t copies = 0;
    for (const std::size_t node : {0, 2, 3, 4, 5, 6, 7})
      copies += nodes_[node].blobs.verify(second.blob);
    return copies == 3;
  };
  ledger_.before_writing(job_keys::result_blob(first.blob.job),
                         [&] { overlapped = eventually(second_is_on_three_disks, Seconds{20}); });
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return copies_of(first) + copies_of(second) == 6; }));
  EXPECT_TRUE(overlapped);
}

TEST_F(Care, ManyRepairsShareFewCommits) {
  std::vector<StoredBlob> results;
  while (results.size() < 100) results.push_back(result_on({1, 2, 3}));
  kill(1);
  const auto is_repaired = [&](const StoredBlob& stored) {
    return std::ranges::count(entry_of(stored).blob.holders, live_[1].profile.id) == 0;
  };
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return std::ranges::all_of(results, is_repaired); }));
  std::set<Revision> commits;
  for (const StoredBlob& stored : results) commits.insert(entry_of(stored).modified);
  EXPECT_LT(commits.size(), results.size() / 2);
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
  // It gives the verdict on the repairer's report.
  const schedule::Allocator allocator(
      ledger_, {ledger_, schedule::kAllocatorRole, parts_.self, parts_.may_allocate});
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
    return std::ranges::none_of(entry_of(stored).blob.holders, [&](const NodeId& holder) {
      return holder == live_[1].profile.id || holder == live_[2].profile.id;
    });
  };
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return std::ranges::all_of(results, is_repaired); }));
  for (const StoredBlob& stored : results) EXPECT_EQ(copies_of(stored), 3);
}

TEST_F(Care, WipedAndRottenCopiesAreFoundAndWhatIsLostIsCounted) {
  const StoredBlob damaged = result_on({1, 2, 3}), wiped = result_on({4, 5, 6});
  write_file_durably(nodes_[1].blobs.find(damaged.blob).value(), "rot");
  nodes_[4].wipe();
  lose(result_on({5, 6, 7}));
  const Revision before = entry_of(wiped).modified;
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] {
    return std::min(entry_of(wiped).modified, entry_of(damaged).modified) > before &&
           read_file_counts(ledger_) == FileCounts{.lost = 1};
  }));
  EXPECT_EQ(copies_of(damaged) + copies_of(wiped), 6);
}

// Only reading finds the damage. The rotten copy is a pipe at first, so that its read lasts until
// the test ends it.
TEST_F(Care, AWipedDiskDoesNotWaitUntilTheOtherBlobsHaveBeenRead) {
  const StoredBlob damaged = result_on({1, 2, 3});
  const std::vector<StoredBlob> wiped{result_on({4, 5, 6}), result_on({1, 2, 4})};
  const Path copy = nodes_[1].blobs.find(damaged.blob).value();
  const Path pipe = nodes_[1].folder.path() / "pipe";
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  // From before its node's start, so it is read at once.
  std::filesystem::last_write_time(pipe, last_write_time(pipe) - std::chrono::hours{1});
  std::filesystem::remove(copy);
  std::filesystem::create_hard_link(pipe, copy);
  nodes_[4].wipe();
  const Revision before = entry_of(wiped.back()).modified;
  const auto is_repaired = [&](const StoredBlob& one) { return entry_of(one).modified > before; };

  Repairer repairer(parts_);
  EXPECT_TRUE(tend_until(repairer, [&] { return read_file_counts(ledger_).under_copied > 0; }));
  EXPECT_TRUE(eventually([&] { return std::ranges::all_of(wiped, is_repaired); }));
  EXPECT_EQ(copies_of(wiped[0]) + copies_of(wiped[1]), 6);
  // Nor was the reader waited for and given up: it answers meanwhile.
  EXPECT_THAT(nodes_[0].blobs.look_for_copies({damaged}, nodes_.peers(), {}, {damaged.blob}).silent,
              testing::IsEmpty());
  EXPECT_FALSE(is_repaired(damaged));

  std::filesystem::rename(nodes_[1].write_scratch("rot"), copy);
  const auto end_the_read = [&] {  // It fails unless one is under way.
    const int writer = ::open(pipe.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC);
    return writer >= 0 && ::close(writer) == 0;
  };
  ASSERT_TRUE(eventually(end_the_read));
  ASSERT_TRUE(tend_until(repairer, [&] { return is_repaired(damaged); }));
  for (const StoredBlob& one : wiped) EXPECT_LT(entry_of(one).modified, entry_of(damaged).modified);
  EXPECT_EQ(copies_of(damaged), 3);
}

// By the ledger, the store is so large that a round of the scrub takes most of a day.
class InALongScrub : public Care {
 protected:
  static constexpr Bytes kStored = 100'000 * GiB;
  static constexpr Seconds kLongAgo{-600}, kJustNow{-5}, kMuchLater{3600};

  InALongScrub() {
    StoredBlob ballast = result_due(kMuchLater, {5, 6, 7});
    ballast.blob.size = kStored;
    ledger_.commit({.puts = {{entry_of(ballast).key, encode(record_of(ballast))}}});
  }

  // Its name is chosen so that its moment in the round is within a second before `from_now`.
  // A holder reads those that are due in the order in which they were made.
  StoredBlob result_due(Seconds from_now, const std::vector<std::size_t>& holders) {
    const Seconds moment = wall_now() + from_now, round = store::scrub_interval(kStored);
    JobId job;
    std::size_t attempt = 0;
    do {
      job = {fmt::format("job{:04}-{}", results_, attempt++)};
    } while (!repair::scrub_is_due(job_keys::result_blob(job), round, moment - Seconds{1}, moment));
    ++results_;
    std::vector<Peer> peers;
    for (const std::size_t holder : holders) peers.push_back(nodes_[holder].peer);
    StoreNode& first = nodes_[holders.front()];
    const StoredBlob stored = first.blobs.put(job, first.write_scratch(job.value), peers);
    for (const std::size_t holder : holders) {
      std::filesystem::last_write_time(copy_on(holder, stored), written_);
    }
    ledger_.commit({.puts = {{job_keys::result_blob(job), encode(record_of(stored))}}});
    return stored;
  }

  // Without reading it, as BlobStore::find does.
  Path copy_on(std::size_t node, const StoredBlob& stored) {
    return nodes_[node].disk.folder() / "blobs" / stored.blob.job.value / stored.blob.digest.hex();
  }

  bool was_read_on(std::size_t node, const StoredBlob& stored) {
    std::error_code set_aside;
    return last_write_time(copy_on(node, stored), set_aside) != written_;
  }

  // After the nodes' start, which the file system's coarser clock may not show.
  const std::filesystem::file_time_type written_ = std::filesystem::file_time_type::clock::now();
};

TEST_F(InALongScrub, ItGoesOnWhereItWasAfterAChangeOfOfficeAndARestartOfTheRepairer) {
  const StoredBlob behind = result_due(kLongAgo, {1, 2, 3});
  const StoredBlob ahead = result_due(kMuchLater, {1, 2, 3});
  std::optional<Repairer> repairer(std::in_place, parts_);
  const auto expect_it_to_go_on = [&](const char* when) {
    SCOPED_TRACE(when);
    const StoredBlob next = result_due(kJustNow, {1, 2, 3});
    EXPECT_TRUE(tend_until(*repairer, [&] {
      return was_read_on(1, next) && was_read_on(2, next) && was_read_on(3, next);
    }));
    for (const std::size_t node : {1, 2, 3}) {
      EXPECT_FALSE(was_read_on(node, behind));
      EXPECT_FALSE(was_read_on(node, ahead));
    }
  };
  expect_it_to_go_on("at first");

  const LiveNode self = std::exchange(live_[0], live_[7]);
  repairer->tend({});
  live_[0] = self;
  expect_it_to_go_on("in office again");

  repairer.emplace(parts_);
  expect_it_to_go_on("restarted");
}

TEST_F(InALongScrub, ADiskWithOneBadCopyIsCheckedThroughBeforeTheScrubComesToAnother) {
  std::vector<StoredBlob> on_rotten{result_due(kJustNow, {1, 2, 3})};
  // In the scrub's order, one bad copy elsewhere lies among those of the rotten disk.
  const StoredBlob elsewhere = result_due(kMuchLater, {4, 5, 6});
  for (const Seconds due : {2 * kMuchLater, 3 * kMuchLater, kLongAgo}) {
    on_rotten.push_back(result_due(due, {1, 2, 3}));
  }
  const auto spoil = [&](std::size_t node, const StoredBlob& stored) {
    write_file_durably(copy_on(node, stored), "rot");
    std::filesystem::last_write_time(copy_on(node, stored), written_);
  };
  for (const StoredBlob& stored : on_rotten) spoil(1, stored);
  spoil(4, elsewhere);
  const Revision before = entry_of(on_rotten.back()).modified;
  const auto is_repaired = [&](const StoredBlob& one) { return entry_of(one).modified > before; };

  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return std::ranges::all_of(on_rotten, is_repaired); }));
  EXPECT_FALSE(was_read_on(4, elsewhere));
  EXPECT_FALSE(is_repaired(elsewhere));
  for (const StoredBlob& stored : on_rotten) EXPECT_EQ(copies_of(stored), 3);

  // As when its moment has come.
  nodes_[0].blobs.look_for_copies({elsewhere}, nodes_.peers(), {}, {elsewhere.blob});
  ASSERT_TRUE(tend_until(repairer, [&] { return is_repaired(elsewhere); }));
  EXPECT_EQ(copies_of(elsewhere), 3);
}

TEST_F(Care, ACopyThatWasOnlyFetchedSavesAResult) {
  const StoredBlob stored = result_on({1, 2, 3});
  nodes_[6].blobs.fetch(stored.blob, nodes_.peers(stored.holders));
  for (const std::size_t node : {1, 2, 3}) kill(node);
  Repairer repairer(parts_);
  EXPECT_TRUE(tend_until(repairer, [&] { return copies_of(stored) == 3; }));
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

TEST_F(Care, ASurplusCopyStaysWhileItIsTheOnlyOneOffTheVoters) {
  const StoredBlob stored = result_on({1, 2, 3});
  const std::vector<Peer> holders = nodes_.peers(stored.holders);
  const Path copy = nodes_[0].blobs.fetch(stored.blob, holders);
  std::filesystem::last_write_time(copy, last_write_time(copy) - std::chrono::hours{1});
  for (const Peer& holder : holders) nodes_[0].voters.push_back(holder.address);
  Collector(parts_, nodes_[0].peer.id).collect();
  EXPECT_TRUE(nodes_[0].blobs.find(stored.blob));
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

}  // namespace
}  // namespace harrow
