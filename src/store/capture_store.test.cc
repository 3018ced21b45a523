#include "store/capture_store.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "store/shards/shard_names.h"
#include "store/testing/local_stores.h"
#include "store/testing/trickle.h"
#include "store/transfer/spread.h"
#include "wire/call.h"

namespace harrow {
namespace {

const CheckpointId kCheckpoint{JobId{"job"}, Epoch{7}, 3};
const std::string kContent = random_content(3 * MiB + 17);

CapturePlacement protect(LocalStores& nodes, std::string_view content = kContent) {
  return nodes[0].captures.protect(kCheckpoint, 0, nodes[0].write_scratch(content), nodes.peers());
}

std::string read(CaptureReader& reader, Bytes offset, Bytes size, Rank rank = 0) {
  std::string bytes(size, '\0');
  reader.read(rank, offset, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

// On a new node, which holds no shard itself.
std::string read_all(LocalStores& nodes, const CapturePlacement& placement) {
  StoreNode& node = nodes.add();
  return read(*node.captures.open(kCheckpoint, {placement}, nodes.peers()), 0, placement.size);
}

TEST(Captures, AnySizeSurvivesTheLossOfAnyTwoHolders) {
  for (const std::size_t count : {3, 4, 5, 8}) {
    for (const Bytes size : {Bytes{0}, Bytes{1}, 600 * KiB, 1536 * KiB, 2 * MiB + 1}) {
      LocalStores nodes(count);
      const std::string content = random_content(size);
      const CapturePlacement placement = protect(nodes, content);
      StoreNode& node = nodes.add();
      for (const NodeId& first : placement.holders) {
        for (const NodeId& second : placement.holders) {
          std::vector<Peer> live = nodes.peers();
          std::erase_if(live, [&](const Peer& p) { return p.id == first || p.id == second; });
          ASSERT_TRUE(restorable({placement}, live));
          ASSERT_TRUE(read(*node.captures.open(kCheckpoint, {placement}, live), 0, size) ==
                      content);
        }
      }
    }
  }
}

TEST(Captures, OneThatIsProtectedAgainSurvivesTwoMoreLosses) {
  LocalStores nodes(7);
  const CapturePlacement first = protect(nodes);
  CaptureStore& carer = nodes[6].captures;
  EXPECT_EQ(carer.examine(kCheckpoint, 0, first, nodes.peers()), CaptureHealth::kWhole);
  nodes[0].kill();
  nodes[1].corrupt();
  EXPECT_EQ(carer.examine(kCheckpoint, 0, first, nodes.peers()), CaptureHealth::kWorn);

  const CapturePlacement second = carer.protect_again(kCheckpoint, 0, first, nodes.peers());
  EXPECT_EQ(carer.examine(kCheckpoint, 0, second, nodes.peers()), CaptureHealth::kWhole);
  nodes[2].wipe();
  nodes[3].wipe();
  EXPECT_TRUE(read_all(nodes, second) == kContent);
}

TEST(Captures, ANodeWithNoRoomCanProtectOneAgain) {
  LocalStores nodes(7);
  const CapturePlacement first = protect(nodes);
  CaptureStore& carer = nodes.add("host", 10 * KiB).captures;
  nodes[0].wipe();
  nodes[1].wipe();
  const CapturePlacement second = carer.protect_again(kCheckpoint, 0, first, nodes.peers());
  nodes[2].wipe();
  nodes[3].wipe();
  EXPECT_TRUE(read_all(nodes, second) == kContent);
}

TEST(Captures, NoRepairWidensACode) {
  LocalStores nodes(4);
  const CapturePlacement first = protect(nodes);
  for (int i = 0; i < 4; ++i) nodes.add();
  EXPECT_EQ(nodes[7].captures.protect_again(kCheckpoint, 0, first, nodes.peers()).holders.size(),
            4);
}

TEST(Captures, ANodeWithNoRoomMendsOneWithoutCrowdingAHost) {
  LocalStores nodes(0);
  for (const char* host : {"a", "a", "b", "b", "c", "c"}) nodes.add(host);
  const CapturePlacement first = protect(nodes);
  for (const char* host : {"a", "a", "a", "b", "b", "b", "c", "c"}) nodes.add(host);
  CaptureStore& carer = nodes.add("a", 10 * KiB).captures;
  nodes[4].kill();
  nodes[5].kill();
  const ShardStates states = carer.check_shards(kCheckpoint, 0, first, nodes.peers());
  std::vector<Peer> live = nodes.peers();
  live.erase(live.begin() + 4, live.begin() + 6);
  const CapturePlacement second = carer.mend(kCheckpoint, 0, first, states, live);
  EXPECT_THAT(second.holders,
              testing::UnorderedElementsAre(NodeId{"n0"}, NodeId{"n1"}, NodeId{"n2"}, NodeId{"n3"},
                                            NodeId{"n12"}, NodeId{"n13"}));
  nodes[0].wipe();
  nodes[1].wipe();
  EXPECT_TRUE(read_all(nodes, second) == kContent);
}

TEST(Captures, MendingGivesNoShardToADrainedNodeThatHasNone) {
  LocalStores nodes(3);
  const CapturePlacement first = protect(nodes);
  CaptureStore& carer = nodes.add("another host").captures;
  nodes.add("a third");
  std::vector<Peer> live = nodes.peers();
  for (const int node : {1, 2, 3, 4}) live[node].draining = true;
  const auto mend = [&] {
    return carer.mend(kCheckpoint, 0, first, carer.check_shards(kCheckpoint, 0, first, live), live);
  };
  EXPECT_THROW(mend(), Unavailable) << "it is whole, and has nowhere to go";
  nodes[0].wipe();
  EXPECT_THAT(mend().holders, testing::UnorderedElementsAreArray(first.holders));
}

TEST(Captures, ANarrowerCodeGoesBeforeDrainedHoldersIfAStayingNodeIsFull) {
  LocalStores nodes(7);
  const CapturePlacement first = protect(nodes);
  nodes.add("host", 10 * KiB);
  std::vector<Peer> live = nodes.peers();
  for (const int node : {4, 5, 6}) live[node].draining = true;
  CaptureStore& carer = nodes[0].captures;
  const CapturePlacement second =
      carer.mend(kCheckpoint, 0, first, carer.check_shards(kCheckpoint, 0, first, live), live);
  EXPECT_THAT(second.holders, testing::UnorderedElementsAre(NodeId{"n0"}, NodeId{"n1"},
                                                            NodeId{"n2"}, NodeId{"n3"}));
  EXPECT_TRUE(read_all(nodes, second) == kContent);
}

// The repairer calls the roll just before it sends, and its disk goes wrong at that moment.
TEST(Captures, ARepairersBadDiskSpoilsNoGoodShard) {
  LocalStores nodes(5);
  const CapturePlacement placement = protect(nodes);
  std::atomic<bool> struck = false;
  HttpServer bystander({{"127.0.0.1", 0}, "secret"});
  bystander.route(call_route("are-you-there", Lane::kQuick), [&](const HttpRequest&) {
    for (const Path& file : store::entries_of(nodes[0].disk.folder() / "scratch")) {
      File::reopen(file).write(100, bytes_of("damage"));
      struck = true;
    }
    return HttpResponse::error(503, "it takes no shard");
  });
  bystander.start();
  std::vector<Peer> peers = nodes.peers();
  peers.push_back({NodeId{"bystander"}, "host", bystander.address()});
  EXPECT_THROW(nodes[0].captures.protect_again(kCheckpoint, 0, placement, peers), Corrupt);
  EXPECT_TRUE(struck);
  EXPECT_TRUE(read_all(nodes, placement) == kContent);
}

TEST(Captures, HoldersCheckTheirDisksAndNotThePageCache) {
  LocalStores nodes(5);
  if (!counts_disk_reads(nodes[0])) GTEST_SKIP() << "this file system has no disk to read";
  const CapturePlacement placement = protect(nodes);
  const Bytes before = bytes_read_from_disks();
  EXPECT_EQ(nodes[0].captures.examine(kCheckpoint, 0, placement, nodes.peers()),
            CaptureHealth::kWhole);
  EXPECT_GE(bytes_read_from_disks() - before, kContent.size());
}

TEST(Captures, OneThatCannotBeReadIsNotBlamedOnItsHolders) {
  LocalStores nodes(8);
  const BodySource unreadable{2 * MiB,
                              [](Bytes, std::span<std::byte>) { throw Corrupt("unreadable"); }};
  EXPECT_THROW(nodes[0].captures.protect(kCheckpoint, 0, unreadable, nodes.peers()), Corrupt);
}

TEST(Captures, OneThatTheDiskDamagedBeforeItWasSentDoesNotCount) {
  LocalStores nodes(3);
  const Path file = nodes[0].write_scratch(kContent);
  nodes[0].corrupt();
  const WritersCheck check = has_checksum(checksum(bytes_of(kContent)));
  EXPECT_THROW(nodes[0].captures.protect(kCheckpoint, 0, file, nodes.peers(), {}, check), Corrupt);
}

TEST(Captures, AShardThatIsDamagedOnItsWayDoesNotCount) {
  LocalStores nodes(3);
  HttpServer wire({{"127.0.0.1", 0}, "secret"});
  wire.route({"PUT", store::kShardRoute}, [&](const HttpRequest& request) {
    std::string target = request.path + "?";
    for (const auto& [name, value] : request.parameters) {
      if (request.path.find(value) == std::string::npos) target += name + "=" + value;
    }
    HttpCall call{
        .to = nodes[2].peer.address, .method = "PUT", .target = target, .body = request.body};
    call.body[100] ^= 1;
    nodes[2].client.send(std::move(call)).check();
    return HttpResponse{};
  });
  wire.start();
  std::vector<Peer> peers = nodes.peers();
  peers[2].address = wire.address();
  const Path file = nodes[0].write_scratch(random_content(4321));
  EXPECT_THAT([&] { nodes[0].captures.protect(kCheckpoint, 0, file, peers); },
              testing::ThrowsMessage<Unavailable>(testing::HasSubstr("arrived damaged")));
}

TEST(Captures, WithNoNodeToSpareNothingIsSentToOneThatIsPaused) {
  LocalStores nodes(7);
  nodes[3].pause();
  EXPECT_EQ(protect(nodes).holders.size(), 6);

  std::optional<Socket> caller = nodes[3].silent_port.accept();
  for (; caller; caller = nodes[3].silent_port.accept()) {
    std::string method(3, '\0');
    caller->read(std::as_writable_bytes(std::span(method)));
    EXPECT_NE(method, "PUT") << "the checkpoint would have waited until it was given up";
  }
}

TEST(Captures, AHolderThatStragglesWithNoneToReplaceItIsNotWaitedForToTheEnd) {
  LocalStores nodes(4);
  nodes[3].pause();
  const auto request = [&](std::size_t, const Peer& peer) -> std::optional<HttpCall> {
    if (peer.id != nodes[3].peer.id) return std::nullopt;
    return HttpCall{.to = peer.address, .target = "/shard"};
  };
  std::stop_source stop;
  auto spreading = std::async([&] {
    const store::SpreadTask task{4, nodes.peers(), request, Seconds{0.1}, Seconds{3600}, 3};
    return store::spread(nodes[0].client, task, stop.get_token());
  });
  spreading.wait_for(Seconds{60});
  stop.request_stop();
  EXPECT_THAT(spreading.get().failed, testing::ElementsAre(nodes[3].peer.id));
}

TEST(Captures, ReadsGoAroundHoldersThatFailUnannounced) {
  using Fault = void (StoreNode::*)();
  const Fault faults[] = {&StoreNode::kill, &StoreNode::wipe, &StoreNode::corrupt,
                          &StoreNode::pause};
  for (int i = 0; i < 4; ++i) {
    LocalStores nodes(9);
    const CapturePlacement placement = protect(nodes);
    ASSERT_EQ(placement.holders.size(), 8);
    (nodes[placement.holders[i]].*faults[i])();
    (nodes[placement.holders[4 + i]].*faults[(i + 1) % 4])();
    EXPECT_TRUE(read_all(nodes, placement) == kContent);
  }
}

TEST(Captures, ReadsGoAroundHoldersThatTrickle) {
  LocalStores nodes(8);
  const CapturePlacement placement = protect(nodes);
  StoreNode &one = nodes[placement.holders[0]], &other = nodes[placement.holders[3]];
  const Trickle first(one.peer.address, 2 * KiB), second(other.peer.address, 2 * KiB);
  one.peer.address = first.address();  // Its shard would take four minutes.
  other.peer.address = second.address();
  std::stop_source stop;
  const auto reader =
      nodes.add().captures.open(kCheckpoint, {placement}, nodes.peers(), stop.get_token());
  auto reading = std::async([&] { return read(*reader, 0, placement.size); });
  reading.wait_for(Seconds{60});
  stop.request_stop();
  EXPECT_TRUE(reading.get() == kContent);
  EXPECT_GT(first.bytes_passed() + second.bytes_passed(), 0);
}

TEST(Captures, ThreeLossesAreAnErrorAndNeverWrongBytes) {
  LocalStores nodes(8);
  const CapturePlacement placement = protect(nodes);
  for (int i = 0; i < 3; ++i) nodes[i].corrupt();
  EXPECT_THROW(read_all(nodes, placement), Unavailable);
  EXPECT_FALSE(restorable({placement}, {nodes[0].peer, nodes[1].peer}));
}

TEST(Captures, AShardOfAnotherCheckpointDoesNotPassForThisOne) {
  LocalStores nodes(3);
  const CapturePlacement placement = protect(nodes);
  CheckpointId other = kCheckpoint;
  ++other.number;
  for (int i = 0; i < 3; ++i) {
    const Path shards = nodes[i].disk.folder() / "shards";
    std::filesystem::rename(shards / "job.7.3", shards / "job.7.4");
  }
  const auto reader = nodes[0].captures.open(other, {placement}, nodes.peers());
  EXPECT_THROW(read(*reader, 0, 1), Unavailable);
}

TEST(Captures, AnyRangeOfAnyRankCanBeRead) {
  LocalStores nodes(7);
  const std::string contents[] = {kContent, random_content(MiB)};
  std::vector<CapturePlacement> placements;
  for (Rank rank = 0; rank < 2; ++rank) {
    const Path file = nodes[rank].write_scratch(contents[rank]);
    placements.push_back(nodes[rank].captures.protect(kCheckpoint, rank, file, nodes.peers()));
    EXPECT_FALSE(std::filesystem::exists(file));
  }
  nodes[1].kill();
  const auto reader = nodes[2].captures.open(kCheckpoint, placements, nodes.peers());
  std::minstd_rand random;
  for (int i = 0; i < 300; ++i) {
    const Rank rank = random() % 2;
    const Bytes offset = random() % contents[rank].size();
    const Bytes size = random() % (contents[rank].size() - offset + 1) >> random() % 12;
    ASSERT_TRUE(read(*reader, offset, size, rank) == contents[rank].substr(offset, size));
  }
  EXPECT_THROW(read(*reader, MiB, 1, 1), Corrupt);
}

TEST(Captures, TheCodeNarrowsToTheNodesThatTakeAShard) {
  LocalStores nodes(4);
  nodes.add().kill();
  nodes.add("host", 10 * KiB);
  const CapturePlacement placement = protect(nodes);
  EXPECT_EQ(placement.holders.size(), 4);
  EXPECT_TRUE(read_all(nodes, placement) == kContent);
  nodes[1].kill();
  nodes[2].kill();
  nodes[3].kill();
  EXPECT_THROW(protect(nodes), Unavailable);
}

TEST(Captures, NoHostHoldsMoreShardsThanMayBeLost) {
  LocalStores nodes(6);
  for (const char* host : {"second", "second", "second", "third"}) nodes.add(host);
  std::map<std::string, int> shards;
  for (const NodeId& id : protect(nodes).holders) EXPECT_LE(++shards[nodes[id].peer.host], 2);
}

TEST(Captures, NoRackHoldsMoreShardsThanMayBeLostEvenAfterARepair) {
  LocalStores nodes(12);
  for (std::size_t node = 4; node < 12; ++node) nodes[node].peer.rack = node < 8 ? "b" : "c";
  const auto expect_two_in_each_rack = [&](const CapturePlacement& placement) {
    for (const char* rack : {"", "b", "c"}) {
      EXPECT_EQ(std::ranges::count(nodes.peers(placement.holders), rack, &Peer::rack), 2);
    }
  };
  const CapturePlacement first = protect(nodes);
  expect_two_in_each_rack(first);
  for (const std::size_t shard : {1, 2}) nodes[first.holders[shard]].wipe();
  CaptureStore& store = nodes[0].captures;
  const ShardStates states = store.check_shards(kCheckpoint, 0, first, nodes.peers());
  expect_two_in_each_rack(store.mend(kCheckpoint, 0, first, states, nodes.peers()));
}

TEST(Captures, ANodeWithAFullDiskNarrowsTheCodeRatherThanCrowdAnotherHost) {
  LocalStores nodes(0);
  for (const char* host : {"a", "a", "a", "b", "b", "c"}) nodes.add(host);
  nodes.add("c", 10 * KiB);
  const CapturePlacement placement = protect(nodes);
  EXPECT_EQ(placement.holders.size(), 5);
  for (std::size_t node = 0; node < 3; ++node) nodes[node].wipe();
  EXPECT_TRUE(read_all(nodes, placement) == kContent);
}

TEST(Captures, ProtectingCanBeStoppedWhileAHolderIsPaused) {
  LocalStores nodes(3);
  nodes[2].pause();
  std::stop_source stop;
  std::jthread stopper([&] {
    nodes[2].silent_port.wait(Direction::kIn, Seconds(60));
    stop.request_stop();
  });
  const Path file = nodes[0].write_scratch(kContent);
  const auto run = [&] {
    nodes[0].captures.protect(kCheckpoint, 0, file, nodes.peers(), stop.get_token());
  };
  EXPECT_THAT(run, testing::ThrowsMessage<Unavailable>(testing::HasSubstr("cancelled")));
  EXPECT_FALSE(std::filesystem::exists(file));
}

TEST(Captures, CheckpointsAreListedAndRemoved) {
  LocalStores nodes(4);
  protect(nodes);
  const LocalCheckpoint local = nodes[1].captures.list().at(0);
  EXPECT_EQ(local.id, kCheckpoint);
  EXPECT_GT(local.bytes, kContent.size() / 2);
  nodes[1].captures.remove(kCheckpoint);
  EXPECT_TRUE(nodes[1].captures.list().empty());
}

}  // namespace
}  // namespace harrow
