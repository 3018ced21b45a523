#include "schedule/files/job_files.h"

#include <gmock/gmock.h>

#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"
#include "schedule/coordinator/shell/coordinator_shell.h"
#include "schedule/link_test.h"
#include "schedule/peers.h"
#include "store/roll_call.h"
#include "store/testing/local_stores.h"

namespace harrow::schedule {
namespace {

const std::string kContent = random_content(2 * MiB);

// Every other transaction times out, once it is told to stall.
class StallingLedger : public MemoryLedger {
 public:
  void stall() { stalls_ = true; }

  unsigned requests = 0;

  Outcome commit(const Transaction& transaction) override {
    ++requests;
    if (stalls_ && ++calls_ % 2 == 1) throw Unavailable("the ledger did not answer");
    return MemoryLedger::commit(transaction);
  }

 private:
  bool stalls_ = false;
  unsigned calls_ = 0;
};

// Five nodes hold a checkpoint, and a sixth reads it.
class Restoring : public testing::Test {
 protected:
  Restoring() {
    const Path file = nodes_[0].write_scratch(kContent);
    manifest_.captures = {nodes_[0].captures.protect(manifest_.id, 0, file, holders_)};
    for (const Peer& peer : nodes_.peers()) {
      const NodeProfile profile{.id = peer.id, .host = peer.host, .address = peer.address.text()};
      register_node(ledger_, profile, ledger_.grant_lease(std::chrono::seconds{10}));
    }
  }

  std::string read() {
    std::string bytes(kContent.size(), '\0');
    files_.open(manifest_)->open(0)(0, 0, std::as_writable_bytes(std::span(bytes)));
    return bytes;
  }

  LocalStores nodes_{5};
  const std::vector<Peer> holders_ = nodes_.peers();
  StoreNode& reader_ = nodes_.add();
  StallingLedger ledger_;
  HttpServer unstarted_{{{"127.0.0.1", 0}, "secret"}};
  GangPort port_{unstarted_};
  GangMemory memory_{0};
  const NodeParts parts_{ledger_, reader_.server, reader_.client, port_,
                         memory_, reader_.disk,   reader_.blobs,  reader_.captures};
  Manifest manifest_{.id = {JobId{"job"}, Epoch{1}, 1}, .weights = {1}};
  JobFiles files_{parts_, manifest_.id.job, {}, {}};
};

TEST_F(Restoring, ACaptureIsReadAcrossItsSections) {
  ++manifest_.id.number;
  manifest_.captures.clear();
  for (const std::string& section :
       {kContent.substr(0, 1000), std::string(), kContent.substr(1000)}) {
    const Path file = nodes_[0].write_scratch(section);
    const Rank number = manifest_.captures.size();
    manifest_.captures.push_back(nodes_[0].captures.protect(manifest_.id, number, file, holders_));
  }
  EXPECT_TRUE(read() == kContent);
}

// The sender chose its candidates before the drain began, and no shard had arrived by then.
TEST_F(Restoring, ASectionIsNotLeftOnNodesThatWereDrainedWhileItWasSent) {
  for (const int drained : {0, 1, 2}) mark_as_draining(ledger_, nodes_[drained].peer.id);
  ++manifest_.id.number;
  const BodySource bytes = BodySource::from_file(reader_.write_scratch(kContent));
  ledger_.stall();
  manifest_.captures = {files_.protect(manifest_.id, 0, bytes, holders_)};
  for (const int drained : {0, 1, 2}) nodes_[drained].kill();
  EXPECT_TRUE(read() == kContent);
}

TEST_F(Restoring, ARecalledGangKeepsShardsOnItsDrainedMembers) {
  std::vector<Borrowed> gang;
  for (const Peer& peer : holders_) {
    gang.push_back({{peer.id}, peer.host, peer.address.text()});
    mark_as_draining(ledger_, peer.id);
  }
  const BodySource bytes = BodySource::from_file(reader_.write_scratch(kContent));
  JobFiles files(parts_, manifest_.id.job, gang, {});
  EXPECT_EQ(files.protect(manifest_.id, 1, bytes, holders_).holders.size(), 6);
}

TEST_F(Restoring, TheFewNodesThatStayAreFoundAmongManyThatAreDrained) {
  for (int number = 0; number < 500; ++number) {
    const NodeProfile profile{.id = {fmt::format("leaving{}", number)}, .address = "127.0.0.1:1"};
    register_node(ledger_, profile, ledger_.grant_lease(std::chrono::seconds{10}));
    mark_as_draining(ledger_, profile.id);
  }
  EXPECT_EQ(files_.sample_staying_peers().size(), 6);
}

// The writer and two others can take a copy, and no sample has both of those.
TEST_F(Restoring, AFileFindsTheFewNodesThatTakeItAmongManyThatDoNot) {
  ledger_.commit({.prefix_deletes = {"nodes/", kShuffledPrefix}});
  std::vector<NodeId> ring;
  for (std::size_t i = 0; i < 3 * kSampledNodes; ++i) ring.push_back({fmt::format("other{}", i)});
  std::ranges::sort(ring, {}, [](const NodeId& id) { return checksum(bytes_of(id.value)); });
  StoreNode first(ring[0].value, "host", GiB), second(ring[kSampledNodes].value, "host", GiB);
  for (std::size_t i = 0; i < ring.size(); ++i) {
    NodeProfile profile{.id = ring[i], .address = fmt::format("127.0.0.{}:1", i + 1)};
    for (const StoreNode* roomy : {&first, &second}) {
      if (roomy->peer.id == profile.id) profile.address = roomy->peer.address.text();
    }
    register_node(ledger_, profile, ledger_.grant_lease(std::chrono::seconds{10}));
  }
  const auto keep = [&] {
    const ScratchFile file(reader_.disk, kContent.size());
    File::create(file.path()).write(0, bytes_of(kContent));
    return files_.keep(file, {}).blob.value().holders;
  };
  EXPECT_THAT(keep(),
              testing::UnorderedElementsAre(reader_.peer.id, first.peer.id, second.peer.id));
  mark_as_draining(ledger_, second.peer.id);
  EXPECT_THROW(keep(), Unavailable);
}

TEST_F(Restoring, HoldersThatHaveAllLostTheirLeasesStillServe) {
  for (const LiveNode& node : read_live_nodes(ledger_)) evict(ledger_, node);
  EXPECT_TRUE(read() == kContent);
  for (const int dead : {0, 1, 2}) nodes_[dead].kill();
  EXPECT_THROW(read(), HoldersAway);
}

TEST_F(Restoring, TheLedgerNeedNotKnowHoldersThatAreInTheGang) {
  ledger_.commit({.prefix_deletes = {"nodes/"}});
  std::vector<Borrowed> gang;
  for (const Peer& peer : holders_) gang.push_back({{peer.id}, peer.host, peer.address.text()});
  EXPECT_NO_THROW(JobFiles(parts_, manifest_.id.job, gang, {}).open(manifest_));
  EXPECT_THROW(read(), HoldersAway);
}

TEST_F(Restoring, AStallOfTheLedgerIsSatOut) {
  ledger_.stall();
  EXPECT_TRUE(read() == kContent);
}

TEST_F(Restoring, ACheckpointIsLostOnlyIfItsHoldersSaySo) {
  nodes_[0].wipe();
  nodes_[1].corrupt();
  nodes_[2].wipe();
  EXPECT_THROW(read(), CheckpointLost);
  nodes_[2].kill();
  EXPECT_THROW(read(), CheckpointOutOfReach);
}

TEST_F(Restoring, AHolderThatHasLeftTheClusterIsNotTakenToHaveLostItsShard) {
  nodes_[0].wipe();
  nodes_[1].wipe();
  EXPECT_TRUE(files_.holders_answer(manifest_));
  nodes_[2].kill();
  evict(ledger_, find_live_node(ledger_, holders_[2].id).value());
  EXPECT_THROW(read(), CheckpointOutOfReach);
  nodes_[3].kill();
  nodes_[4].kill();
  EXPECT_FALSE(files_.holders_answer(manifest_));
}

TEST_F(Restoring, AJobWaitsForTheOneHolderThatItNeedsBesideTwoThatAreWiped) {
  nodes_[0].wipe();
  nodes_[1].wipe();
  nodes_[2].kill();
  evict(ledger_, find_live_node(ledger_, holders_[2].id).value());
  EXPECT_THROW(read(), HoldersAway) << "no reader is at fault";
  EXPECT_FALSE(files_.holders_answer(manifest_)) << "a gang would be ended in vain";
}

TEST_F(Restoring, ASumIsGoneOnlyIfAllItsHoldersSaySo) {
  const JobId& job = manifest_.id.job;
  const StoredBlob sum = nodes_[0].blobs.put(job, nodes_[0].write_scratch(kContent),
                                             {holders_.begin(), holders_.begin() + 3});
  ledger_.commit({.puts = {{job_keys::sum_blob(job, 7), encode(record_of(sum))}}});
  using Known = std::map<std::uint64_t, bool>;
  nodes_[0].wipe();
  nodes_[1].wipe();
  EXPECT_EQ(files_.ask_for_sums({7}), (Known{{7, true}}));
  nodes_[2].wipe();
  EXPECT_EQ(files_.ask_for_sums({7}), (Known{{7, false}}));
  nodes_[2].kill();
  EXPECT_EQ(files_.ask_for_sums({7}), Known{});
}

TEST_F(Restoring, NeitherASilentHolderNorTheLedgerIsAskedForEachSum) {
  const JobId& job = manifest_.id.job;
  const std::string content = random_content(4 * KiB);
  const StoredBlob sum = nodes_[0].blobs.put(job, nodes_[0].write_scratch(content),
                                             {holders_.begin(), holders_.begin() + 3});
  constexpr unsigned kSums = 100;
  for (unsigned task = 0; task < kSums; ++task) {
    ledger_.commit({.puts = {{job_keys::sum_blob(job, task), encode(record_of(sum))}}});
  }
  StoreNode& silent = nodes_[sum.holders.front()];
  silent.pause();
  ledger_.requests = 0;
  const ScratchFile scratch(reader_.disk, 0);
  for (unsigned task = 0; task < kSums; ++task) {
    ASSERT_TRUE(read_file(files_.fetch_sum(task, record_of(sum), scratch)) == content);
  }
  EXPECT_LT(ledger_.requests, kSums / 10);
  unsigned calls = 0;
  while (silent.silent_port.accept()) ++calls;
  EXPECT_LT(calls, kSums / 10);
}

TEST_F(Restoring, ASumThatHasMovedSinceItWasCommittedIsFound) {
  const JobId& job = manifest_.id.job;
  const auto put = [&](std::size_t first) {
    const StoredBlob sum =
        nodes_[first].blobs.put(job, nodes_[first].write_scratch(kContent),
                                {holders_.begin() + first, holders_.begin() + first + 3});
    ledger_.commit({.puts = {{job_keys::sum_blob(job, 7), encode(record_of(sum))}}});
    return record_of(sum);
  };
  const ScratchFile scratch(reader_.disk, 0);
  const BlobRecord committed = put(0);
  files_.fetch_sum(7, committed, scratch);
  put(2);
  for (const int holder : {0, 1, 2}) nodes_[holder].wipe();
  EXPECT_TRUE(read_file(files_.fetch_sum(7, committed, scratch)) == kContent);
  for (const int holder : {3, 4}) nodes_[holder].wipe();
  EXPECT_THROW(files_.fetch_sum(7, committed, scratch), SumsOutOfReach);
}

TEST_F(Restoring, ASilentNodeThatOnceHeldTheSumsIsNotWaitedForAtEach) {
  const JobId& job = manifest_.id.job;
  const StoredBlob sum = nodes_[0].blobs.put(job, nodes_[0].write_scratch(random_content(4 * KiB)),
                                             {holders_.begin(), holders_.begin() + 3});
  BlobRecord committed = record_of(sum);
  committed.holders = {{"gone"}, {"retired"}, holders_[4].id};
  ledger_.commit({.puts = {{job_keys::sum_blob(job, 7), encode(record_of(sum))}}});
  nodes_[4].pause();
  files_.fetch_sum(7, committed, ScratchFile(reader_.disk, 0));
  EXPECT_FALSE(nodes_[4].silent_port.accept());
}

TEST_F(Restoring, AnInputIsMissingOnlyIfEachHolderSaysSoOrHasLeftTheCluster) {
  const JobId& job = manifest_.id.job;
  const std::vector<Peer> holders(holders_.begin(), holders_.begin() + 3);
  const auto put = [&] {
    return nodes_[0].blobs.put(job, nodes_[0].write_scratch(kContent), holders);
  };
  const std::string key = job_keys::leaves_blob(job, {});
  ledger_.commit({.puts = {{key, encode(record_of(put()))}}});
  const auto is_missing = [&] {
    try {
      files_.fetch_leaves({});
    } catch (const InputMissing& error) {
      return error.key == key;
    } catch (const Unavailable&) {
    }
    return false;
  };
  for (const int holder : {0, 1, 2}) nodes_[holder].wipe();
  EXPECT_TRUE(is_missing());
  EXPECT_FALSE(files_.is_held(key));
  put();
  EXPECT_TRUE(files_.is_held(key));

  for (const int holder : {0, 1}) nodes_[holder].wipe();
  nodes_[2].kill();
  EXPECT_FALSE(is_missing()) << "this node's own links may be at fault";
  evict(ledger_, find_live_node(ledger_, holders_[2].id).value());
  EXPECT_TRUE(is_missing());
}

TEST_F(Restoring, AResultIsNotGivenToDrainedNodesThoughNoOthersTakeIt) {
  for (const int drained : {0, 1}) mark_as_draining(ledger_, nodes_[drained].peer.id);
  for (const int dead : {2, 3}) nodes_[dead].kill();
  const ScratchFile file(reader_.disk, kContent.size());
  File::create(file.path()).write(0, bytes_of(kContent));
  EXPECT_THROW(files_.keep(file, {}), Unavailable);
}

TEST_F(Restoring, AResultLeavesTheNodesThatWereDrainedWhileItWasOnItsWay) {
  const ScratchFile file(reader_.disk, kContent.size());
  File::create(file.path()).write(0, bytes_of(kContent));
  const auto meanwhile = [&](const File&) {
    for (const int drained : {0, 1, 5}) mark_as_draining(ledger_, nodes_[drained].peer.id);
  };
  EXPECT_THAT(files_.keep(file, meanwhile).blob->holders,
              testing::UnorderedElementsAre(NodeId{"n2"}, NodeId{"n3"}, NodeId{"n4"}));
}

TEST_F(Restoring, AResultOnANodeThatWasDrainedSinceIsNotCommitted) {
  const JobId job = manifest_.id.job;
  const BlobRecord result{.holders = {NodeId{"n0"}, NodeId{"n1"}, NodeId{"n2"}}};
  const Transaction end{.puts = {{job_keys::result_blob(job), encode(result)}}};
  mark_as_draining(ledger_, NodeId{"n1"});
  EXPECT_THROW(commit_unless_drained(ledger_, job, end), Error);
  mark_as_staying(ledger_, NodeId{"n1"});
  EXPECT_TRUE(commit_unless_drained(ledger_, job, end).committed());
}

TEST_F(Restoring, ANodeThatHangsSaysSoInItsEcho) {
  std::atomic<bool> hangs = false;
  NodeParts parts{ledger_, unstarted_,   reader_.client, port_,
                  memory_, reader_.disk, reader_.blobs,  reader_.captures};
  parts.ailment = [&] { return hangs ? "it has withdrawn" : ""; };
  answer_link_tests(parts);
  unstarted_.start();
  const HttpCall echo = large_echo({.address = unstarted_.address()}, Seconds{60});
  EXPECT_EQ(reader_.client.send(echo).status, 200);
  hangs = true;
  EXPECT_EQ(reader_.client.send(echo).status, 503);
  unstarted_.stop();
}

TEST_F(Restoring, TheBytesOfASmallResultThatAreKeptAreThoseThatWereChecked) {
  const ScratchFile file(reader_.disk, 4);
  File::create(file.path()).write(0, bytes_of("evil"));
  const auto check_on_a_disk_that_has_recovered = [&](const File& checked) {
    File::reopen(file.path()).write(0, bytes_of("good"));
    has_checksum(checksum(bytes_of("good")))(File::open(checked.path()));
  };
  EXPECT_THROW(files_.keep(file, check_on_a_disk_that_has_recovered), Corrupt);
  EXPECT_EQ(files_.keep(file, check_on_a_disk_that_has_recovered).bytes, "good");
}

TEST_F(Restoring, ItFindsShardsWhereRepairHasPutThem) {
  nodes_[0].kill();
  nodes_[1].kill();
  Manifest repaired = manifest_;
  repaired.captures[0] =
      reader_.captures.protect_again(manifest_.id, 0, manifest_.captures[0], nodes_.peers());
  ledger_.commit({.puts = {{job_keys::checkpoint(manifest_.id.job, 0), encode(repaired)}}});
  nodes_[2].kill();
  nodes_[3].kill();
  EXPECT_TRUE(read() == kContent);
}

TEST_F(Restoring, ItFollowsARepairThatMovesTheShardsMeanwhile) {
  const auto checkpoint = files_.open(manifest_);
  const Checkpoint::Reader read = checkpoint->open(0);
  Manifest repaired = manifest_;
  repaired.captures[0] = reader_.captures.protect_again(manifest_.id, 0, manifest_.captures[0],
                                                        {holders_[0], holders_[1], holders_[2]});
  ledger_.commit({.puts = {{job_keys::checkpoint(manifest_.id.job, 0), encode(repaired)}}});
  for (const std::size_t node : {0, 3, 4}) nodes_[node].wipe();
  std::string bytes(kContent.size(), '\0');
  read(0, 0, std::as_writable_bytes(std::span(bytes)));
  EXPECT_TRUE(bytes == kContent);
}

TEST_F(Restoring, ASumGoesToTheVotersWhileAllNodesAreLeaving) {
  for (const Peer& peer : holders_) {
    ledger_.commit({.puts = {{kVoterPrefix + peer.id.value, encode(std::uint32_t{1})}}});
    mark_as_leaving(ledger_, peer.id);
  }
  const ScratchFile file(reader_.disk, kContent.size());
  File::create(file.path()).write(0, bytes_of(kContent));
  EXPECT_EQ(files_.keep(file, {}).blob.value().holders.size(), kBlobCopies);
}

}  // namespace
}  // namespace harrow::schedule
