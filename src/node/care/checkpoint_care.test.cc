#include "node/care/checkpoint_care.h"

#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "node/care/drain.h"
#include "node/care/testing/care.h"
#include "node/tunables.h"

namespace harrow {
namespace {

using schedule::Manifest;

const std::string kContent = random_content(600 * KiB);  // It makes four shards.

class CareOfCheckpoints : public Care {
 protected:
  CareOfCheckpoints() {
    ledger_.commit(
        {.puts = {{job_keys::queue(job_), encode(QueueEntry{.demand = {.started = true}})}}});
    spdlog::default_logger()->sinks().push_back(log_);
  }
  ~CareOfCheckpoints() override { spdlog::default_logger()->sinks().pop_back(); }

  // Each capture has its shards on the first of these nodes and the three after it.
  Manifest save(const std::vector<std::size_t>& firsts, const std::string& content = kContent) {
    Manifest manifest{.id = {job_, gang_, ++saved_}};
    const std::vector<Peer> peers = nodes_.peers();
    for (const std::size_t first : firsts) {
      StoreNode& node = nodes_[first];
      manifest.captures.push_back(node.captures.protect(manifest.id, manifest.captures.size(),
                                                        node.write_scratch(content),
                                                        {&peers[first], &peers[first] + 4}));
    }
    return manifest;
  }

  void commit(const Manifest& manifest) { ledger_.commit({.puts = {{key_, encode(manifest)}}}); }
  Manifest committed() { return decode<Manifest>(ledger_.get(key_)->value); }

  bool is_whole(Rank rank) {
    const Manifest manifest = committed();
    return nodes_[0].captures.examine(manifest.id, rank, manifest.captures[rank], nodes_.peers()) ==
           CaptureHealth::kWhole;
  }

  bool logged(std::string_view phrase) {
    return std::ranges::any_of(log_->last_formatted(), [&](const std::string& line) {
      return line.find(phrase) != line.npos;
    });
  }

  const JobId job_{"job"};
  Epoch gang_{1};
  std::uint64_t saved_ = 0;
  const std::string key_ = job_keys::checkpoint(job_, 0);
  const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
  LiveNodes live_nodes_{ledger_};
};

// The manifest is written last by its coordinator, or by a repairer that then leaves office.
TEST_F(CareOfCheckpoints, AHolderThatWasWipedBeforeTheManifestWasLastWrittenIsNotTrusted) {
  const Manifest manifest = save({1, 2});
  nodes_[3].wipe();
  commit(manifest);
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_TRUE(is_whole(0) && is_whole(1));
}

TEST_F(CareOfCheckpoints, DamageIsFoundByANewRepairerAndTakesNoMoreRoomToMend) {
  commit(save({1, 2}));
  const auto stored = [&] {
    Bytes sum = 0;
    for (std::size_t node = 0; node < 8; ++node) {
      if (node != 3) sum += store::size_of(nodes_[node].disk.folder() / "shards");
    }
    return sum;
  };
  const Bytes whole = stored() + store::size_of(nodes_[3].disk.folder());
  nodes_[3].corrupt();
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_TRUE(is_whole(0) && is_whole(1));
  EXPECT_LE(stored(), whole);
}

TEST_F(CareOfCheckpoints, OneThatCannotBeMendedHoldsUpNoOtherCaptureAndIsNotCalledProtected) {
  commit(save({1, 4}));
  nodes_[1].kill();  // These two keep their leases.
  nodes_[2].kill();
  kill(4);
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return is_whole(1) && logged("cannot yet repair"); }));
  EXPECT_FALSE(eventually([&] { return logged("is protected again"); }, Seconds{3}));
}

TEST_F(CareOfCheckpoints, OneThatMustNarrowLeavesNoOldShardsInTheWayOfItsSuccessor) {
  commit(save({0}));
  for (const std::size_t node : {3, 4, 5, 6, 7}) kill(node);
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_TRUE(is_whole(0));
  for (const std::size_t node : {0, 1, 2}) {
    EXPECT_THAT(store::entries_of(nodes_[node].disk.folder() / "shards" / "job.1.1"),
                testing::SizeIs(1));
  }
}

TEST_F(CareOfCheckpoints, ShardsThatANodeLacksDoNotHoldUpItsDrain) {
  const Manifest manifest = save({1});
  commit(manifest);
  for (const std::size_t node : {1, 2, 3}) nodes_[node].captures.remove(manifest.id);
  kill(3);
  const auto duties = [&](std::size_t node) {
    return read_drain(parts_, live_[node].profile.id)->duties;
  };
  EXPECT_THAT(duties(2), testing::IsEmpty());
  EXPECT_THAT(duties(3), testing::ElementsAre("shards of checkpoints on it: 1"));
  EXPECT_THAT(duties(4), testing::ElementsAre("shards of checkpoints on it: 1"));
}

TEST_F(CareOfCheckpoints, ShardsThatANodeCannotListStillHoldUpItsDrain) {
  commit(save({1}));
  mark_as_draining(ledger_, live_[2].profile.id);
  const UnreadableFolder unreadable(nodes_[2].disk.folder() / "shards" / "job.1.1");
  EXPECT_FALSE(read_drain(parts_, live_[2].profile.id)->safe_to_stop());
}

TEST_F(CareOfCheckpoints, TheLastShardOfALostCheckpointDoesNotHoldUpADrain) {
  const Manifest manifest = save({1});
  commit(manifest);
  for (const std::size_t node : {1, 2, 3}) nodes_[node].captures.remove(manifest.id);
  mark_as_draining(ledger_, live_[4].profile.id);
  const CheckpointCare care(parts_, live_nodes_);
  const auto is_safe = [&] { return read_drain(parts_, live_[4].profile.id)->safe_to_stop(); };
  ASSERT_TRUE(eventually(is_safe));
  kill(1);
  EXPECT_FALSE(eventually([&] { return !is_safe(); }, 2 * kCheckpointCarePeriod));
}

TEST_F(CareOfCheckpoints, OneThatIsLostToDamageHoldsUpNoDrainAndCountsAgainOnceItIsReadRightly) {
  commit(save({1}));
  const auto flip_bits = [&] {
    for (const std::size_t node : {1, 2, 3}) nodes_[node].corrupt();
  };
  const auto is_safe = [&](std::size_t node) {
    return read_drain(parts_, live_[node].profile.id)->safe_to_stop();
  };
  flip_bits();
  mark_as_draining(ledger_, live_[4].profile.id);
  {
    const CheckpointCare care(parts_, live_nodes_);
    ASSERT_TRUE(eventually([&] { return is_safe(4); }));
  }
  flip_bits();
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_THAT(read_drain(parts_, live_[1].profile.id)->duties,
              testing::ElementsAre("shards of checkpoints on it: 1"));
}

TEST_F(CareOfCheckpoints, OneWhoseHoldersAreOnlyAwayStillHoldsUpADrain) {
  commit(save({1}));
  for (const std::size_t node : {1, 2, 3}) kill(node);
  mark_as_draining(ledger_, live_[4].profile.id);
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return logged("cannot yet repair"); }));
  EXPECT_FALSE(read_drain(parts_, live_[4].profile.id)->safe_to_stop());
}

// The repairer's view of the nodes is from before the second drain.
TEST_F(CareOfCheckpoints, ShardsAreNotHandedToNodesThatWereDrainedMeanwhile) {
  const Manifest manifest = save({1});
  commit(manifest);
  MemoryLedger earlier;
  for (const LiveNode& node : live_) {
    register_node(earlier, node.profile, earlier.grant_lease(std::chrono::hours{1}));
  }
  for (const std::size_t node : {2, 3, 4}) mark_as_draining(earlier, live_[node].profile.id);
  for (const std::size_t node : {2, 3, 4, 5, 6, 7}) {
    mark_as_draining(ledger_, live_[node].profile.id);
  }
  const LiveNodes view(earlier);
  const CheckpointCare care(parts_, view);
  ASSERT_TRUE(eventually([&] { return logged("drained") || logged("is protected again"); }));
  EXPECT_EQ(committed().captures, manifest.captures);
}

TEST_F(CareOfCheckpoints, AResultsRepairThatADrainOvertookIsNotCalledAFailure) {
  result_on({1, 2, 3});
  kill(1);
  ledger_.interrupt(job_keys::kBlobs, [&] {
    for (const std::size_t node : {0, 4, 5, 6, 7})
      mark_as_draining(ledger_, live_[node].profile.id);
  });
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return logged("was drained while the repair"); }));
  EXPECT_TRUE(logged("is repaired anew"));
}

// The job has a coordinator, on node 0, and one gang.
class CareOfARunningJob : public CareOfCheckpoints {
 protected:
  CareOfARunningJob() {
    const Outcome claim = ledger_.commit(
        {.puts = {{job_keys::epoch(job_), ""},
                  {job_keys::loan(job_), encode(Loan{.coordinator = ref_of(live_[0])})}}});
    gang_ = {claim.revision << schedule::kGangSerialBits | 1};
    list_gang(0);
  }

  void list_gang(std::uint64_t checkpoints) {
    const std::vector<GangStatus> gangs{{.epoch = gang_, .checkpoints = checkpoints}};
    ledger_.commit({.puts = {{job_keys::gangs(job_), encode(gangs)},
                             {job_keys::progress(job_), encode(Progress{.newest_gang = gang_})}}});
  }

  bool is_safe_once_drained(std::size_t node) {
    mark_as_draining(ledger_, live_[node].profile.id);
    return read_drain(parts_, live_[node].profile.id)->safe_to_stop();
  }
};

TEST_F(CareOfARunningJob, ADrainWaitsForACheckpointThatIsOnItsWay) {
  const Manifest on_its_way = save({1});
  for (const std::size_t node : {2, 3, 4}) {
    if (is_safe_once_drained(node)) kill(node);
  }
  commit(on_its_way);
  list_gang(1);
  ASSERT_TRUE(is_whole(0));

  const CheckpointCare care(parts_, live_nodes_);
  for (const std::size_t node : {2, 3, 4}) {
    ASSERT_TRUE(eventually([&] { return is_safe_once_drained(node); }));
    kill(node);
  }
  EXPECT_TRUE(is_whole(0));
}

TEST_F(CareOfARunningJob, ShardsOfACheckpointThatWasGivenUpDoNotHoldUpADrain) {
  save({1});
  list_gang(1);
  EXPECT_TRUE(is_safe_once_drained(2));
  nodes_[2].kill();
  EXPECT_FALSE(is_safe_once_drained(2)) << "it is listed as live, and may have others";
  kill(2);
  EXPECT_TRUE(is_safe_once_drained(2));
}

TEST_F(CareOfARunningJob, ADrainIsNotMisledByACheckpointThatIsSupersededWhileItIsRead) {
  const Manifest first = save({1}), second = save({1});
  commit(first);
  list_gang(1);
  ledger_.interrupt(job_keys::checkpoints(job_), [&] {
    commit(second);
    list_gang(2);
    nodes_[2].captures.remove(first.id);
  });
  EXPECT_FALSE(is_safe_once_drained(2));
  EXPECT_EQ(committed().id, second.id);
}

class CareOfLargeCheckpoints : public CareOfCheckpoints {
 protected:
  Manifest save_large(const std::vector<std::size_t>& firsts) { return save(firsts, content_); }

  bool reads_back(Rank rank) {
    const Manifest manifest = committed();
    std::string read(content_.size(), 0);
    nodes_[0]
        .captures.open(manifest.id, manifest.captures, nodes_.peers())
        ->read(rank, 0, std::as_writable_bytes(std::span(read)));
    return read == content_;
  }

  const std::string content_ = random_content(kLeastCheckpointToHandOut);
};

TEST_F(CareOfLargeCheckpoints, CapturesAreRebuiltAwayFromTheRepairer) {
  commit(save_large({1, 2, 2}));
  evict(ledger_, live_[0]);  // So it is given no shard to hold.
  nodes_[0].wipe();
  kill(3);
  LiveNodes others(ledger_);
  const CheckpointCare care(parts_, others);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_FALSE(std::filesystem::exists(nodes_[0].disk.folder()));
  kill(2);
  kill(4);
  EXPECT_TRUE(reads_back(0) && reads_back(1) && reads_back(2));
}

TEST_F(CareOfLargeCheckpoints, OneThatMustNarrowLeavesNoOldShards) {
  commit(save_large({0}));
  for (const std::size_t node : {3, 4, 5, 6, 7}) kill(node);
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_TRUE(is_whole(0) && reads_back(0));
  for (const std::size_t node : {0, 1, 2}) {
    EXPECT_THAT(store::entries_of(nodes_[node].disk.folder() / "shards" / "job.1.1"),
                testing::SizeIs(1));
  }
}

// The manifest need not change for it.
TEST_F(CareOfLargeCheckpoints, ARebuildOntoTheWipedHolderItselfIsReported) {
  commit(save_large({0}));
  for (const std::size_t node : {4, 5, 6, 7}) kill(node);
  nodes_[3].wipe();
  LiveNodes four(ledger_);
  const CheckpointCare care(parts_, four);
  EXPECT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_TRUE(is_whole(0));
}

TEST_F(CareOfLargeCheckpoints, DamageIsMendedInEveryCapture) {
  commit(save_large({1, 2, 4}));
  nodes_[3].corrupt();
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_TRUE(is_whole(0) && is_whole(1) && is_whole(2));
}

TEST_F(CareOfLargeCheckpoints, TheRepairerMendsWhatTheHoldersCannot) {
  commit(save_large({1}));
  kill(4);
  for (const std::size_t node : {1, 2, 3}) {
    std::destroy_at(&nodes_[node].client);
    std::construct_at(&nodes_[node].client, HttpClientOptions{"127.0.0.1", "a wrong secret"});
  }
  const CheckpointCare care(parts_, live_nodes_);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_TRUE(is_whole(0) && reads_back(0));
}

TEST_F(CareOfLargeCheckpoints, TheCapturesAreSharedOutAndARebuilderThatIsGoneIsGivenUp) {
  const Manifest manifest = save({1, 1, 1});
  const std::vector<Peer> holders = nodes_.peers(manifest.captures[0].holders);
  Rebuilds rebuilds;
  for (Rank rank = 0; rank < 3; ++rank) {
    rebuilds.want({0, manifest.id, rank, manifest.captures[rank]}, 1, {&holders[0], &holders[3]});
  }
  nodes_[holders[0].id].kill();
  const auto outcomes = rebuilds.ask(nodes_[0].client, nodes_.peers(), {});
  ASSERT_THAT(outcomes, testing::SizeIs(1));
  EXPECT_FALSE(outcomes[0].mended);
}

TEST_F(CareOfLargeCheckpoints, ManySmallCapturesAreRebuiltAwayFromTheRepairer) {
  commit(save(std::vector<std::size_t>(divide_up(kLeastCheckpointToHandOut, kContent.size()), 1)));
  evict(ledger_, live_[0]);
  nodes_[0].wipe();
  kill(3);
  LiveNodes others(ledger_);
  const CheckpointCare care(parts_, others);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_FALSE(std::filesystem::exists(nodes_[0].disk.folder()));
}

TEST_F(CareOfLargeCheckpoints, ShardsAreMovedAwayFromTheRepairerForADrain) {
  commit(save_large({1}));
  evict(ledger_, live_[0]);
  nodes_[0].wipe();
  mark_as_draining(ledger_, live_[3].profile.id);
  LiveNodes others(ledger_);
  const CheckpointCare care(parts_, others);
  ASSERT_TRUE(eventually([&] { return logged("is protected again"); }));
  EXPECT_FALSE(std::filesystem::exists(nodes_[0].disk.folder()));
  EXPECT_THAT(committed().captures[0].holders,
              testing::Not(testing::Contains(live_[3].profile.id)));
}

TEST_F(CareOfCheckpoints, ShardsOfARepairThatWasNeverRecordedAreFoundOnceTheyAreNeeded) {
  const Manifest manifest = save({1});
  commit(manifest);
  kill(1);
  kill(2);
  CaptureStore& store = nodes_[0].captures;
  const std::vector<Peer> live = peers_of(read_live_nodes(ledger_));
  const CapturePlacement& placed = manifest.captures[0];
  store.mend(manifest.id, 0, placed, store.check_shards(manifest.id, 0, placed, live), live);
  kill(3);
  const CheckpointCare care(parts_, live_nodes_);
  EXPECT_TRUE(eventually([&] { return is_whole(0); }));
}

}  // namespace
}  // namespace harrow
