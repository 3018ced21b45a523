#include "store/blob_store.h"

#include <gmock/gmock.h>

#include <future>
#include <set>

#include "store/roll_call.h"
#include "store/testing/local_stores.h"
#include "store/testing/trickle.h"
#include "store/transfer/blob_download.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"
#include "wire/call.h"

namespace harrow {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

const JobId kJob{"job"};
const std::string kContent = random_content(MiB + 5);

StoredBlob put(LocalStores& nodes, std::string_view content = kContent) {
  return nodes[0].blobs.put(kJob, nodes[0].write_scratch(content), nodes.peers());
}

void expect_three_good_copies(LocalStores& nodes, const StoredBlob& stored) {
  EXPECT_EQ(std::set(stored.holders.begin(), stored.holders.end()).size(), 3);
  for (const NodeId& id : stored.holders) EXPECT_TRUE(nodes[id].blobs.verify(stored.blob));
}

TEST(Blobs, ACopyWhoseNameIsDamagedOnItsWayDoesNotCount) {
  LocalStores nodes(3);
  HttpServer wire({{"127.0.0.1", 0}, "secret"});
  wire.route({"PUT", store::kBlobRoute}, [&](const HttpRequest& request) {
    HttpCall call{nodes[2].peer.address, "PUT", request.path, request.headers, request.body};
    call.target.replace(call.target.find("/job/"), 5, "/jUb/");
    nodes[2].client.send(std::move(call)).check();
    return HttpResponse{};
  });
  wire.start();
  std::vector<Peer> peers = nodes.peers();
  peers[2].address = wire.address();
  EXPECT_THAT([&] { nodes[0].blobs.put(kJob, nodes[0].write_scratch("content"), peers); },
              testing::ThrowsMessage<Unavailable>(HasSubstr("arrived damaged")));
}

TEST(Blobs, APutBlobIsOnThreeNodesAndCanBeFetchedAnywhere) {
  for (const std::string& content : {std::string(), kContent}) {
    LocalStores nodes(5);
    const StoredBlob stored = put(nodes, content);
    expect_three_good_copies(nodes, stored);
    for (int i = 0; i < 5; ++i) {
      const Path path = nodes[i].blobs.fetch(stored.blob, nodes.peers(stored.holders));
      EXPECT_TRUE(read_file(path) == content);
      EXPECT_TRUE(std::filesystem::is_empty(nodes[i].disk.folder() / "scratch"));
    }
  }
}

TEST(Blobs, CopiesGoToThreeHostsWhereThereAreThree) {
  LocalStores nodes(8);
  nodes.add("second");
  nodes.add("third").kill();
  nodes.add("third");
  EXPECT_THAT(put(nodes).holders, UnorderedElementsAre(NodeId{"n0"}, NodeId{"n8"}, NodeId{"n10"}));
}

TEST(Blobs, PutGoesPastDeadPausedAndFullNodes) {
  LocalStores nodes(3);
  nodes.add("dead").kill();
  nodes.add("paused").pause();
  nodes.add("full", 10 * KiB);
  EXPECT_THAT(put(nodes).holders, UnorderedElementsAre(NodeId{"n0"}, NodeId{"n1"}, NodeId{"n2"}));
}

TEST(Blobs, PutFailsWithTheReasonRatherThanSettleForTwo) {
  LocalStores nodes(2);
  nodes.add("host", 10 * KiB);
  EXPECT_THAT([&] { put(nodes); }, testing::ThrowsMessage<Unavailable>(HasSubstr("no room")));
}

TEST(Blobs, ANodeWithRoomForOneCopyCountsByTheOneThatItHasIfThatIsGood) {
  LocalStores nodes(2);
  nodes.add("host", 3 * MiB / 2);
  const StoredBlob first = put(nodes);
  EXPECT_THAT(put(nodes).holders, testing::UnorderedElementsAreArray(first.holders));
  nodes[2].corrupt();
  EXPECT_THAT([&] { put(nodes); }, testing::ThrowsMessage<Unavailable>(HasSubstr("no room")));
}

TEST(Blobs, ANodeAtAnothersAddressDoesNotCountAsIt) {
  LocalStores nodes(3);
  std::vector<Peer> live = nodes.peers();
  live[2].id = NodeId{"gone"};
  EXPECT_THROW(nodes[0].blobs.put(kJob, nodes[0].write_scratch(kContent), live), Unavailable);
}

TEST(Blobs, FetchGoesPastPausedAndDamagedCopiesAndTheDamagedOneIsDropped) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  nodes[0].pause();
  nodes[1].corrupt();
  StoreNode& reader = nodes.add();
  const Path path =
      reader.blobs.fetch(stored.blob, {nodes[2].peer}, {nodes[0].peer, nodes[1].peer});
  EXPECT_TRUE(read_file(path) == kContent);
  EXPECT_TRUE(nodes[1].blobs.list(kJob).empty());
}

TEST(Blobs, PutGoesPastANodeThatTrickles) {
  LocalStores nodes(2);
  // On a host of its own, it is the first choice.
  const Trickle trickle(nodes.add("second").peer.address, 1200 * KiB);
  nodes[2].peer.address = trickle.address();
  nodes.add("third");
  const StoredBlob stored = put(nodes, std::string(48 * MiB, 'x'));
  EXPECT_GT(trickle.bytes_passed(), 0);
  EXPECT_THAT(stored.holders, UnorderedElementsAre(NodeId{"n0"}, NodeId{"n1"}, NodeId{"n3"}));
}

TEST(Blobs, FetchGoesPastAHolderThatTrickles) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  const Trickle trickle(nodes[0].peer.address, 2 * KiB);  // Nine minutes.
  Peer first = nodes[0].peer;
  first.address = trickle.address();
  std::stop_source stop;
  auto fetching = std::async([&] {
    return nodes.add().blobs.fetch_through(first, stored.blob, {nodes[1].peer}, stop.get_token());
  });
  fetching.wait_for(Seconds{60});
  stop.request_stop();
  EXPECT_TRUE(read_file(fetching.get()) == kContent);
  EXPECT_GT(trickle.bytes_passed(), 0);
}

TEST(Blobs, RelaysThatWaitForEachOtherTurnToTheHolders) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes, std::string(96 * MiB, 'x'));  // Worth two minutes' wait.
  StoreNode &one = nodes.add(), &other = nodes.add();
  std::stop_source stop;
  const auto fetch = [&](StoreNode* node, StoreNode* relay) {
    node->blobs.fetch_through(relay->peer, stored.blob, {nodes[0].peer}, stop.get_token());
  };
  auto first = std::async(fetch, &one, &other), second = std::async(fetch, &other, &one);
  const auto deadline = Clock::now() + std::chrono::seconds(60);
  first.wait_until(deadline);
  second.wait_until(deadline);
  stop.request_stop();
  EXPECT_NO_THROW(first.get());
  EXPECT_NO_THROW(second.get());
}

// The two know of no holder, so they succeed only by waiting.
TEST(Blobs, AChainOfRelaysIsWaitedForWhileBytesComeToItsFirst) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes, std::string(48 * MiB, 'x'));
  const Path copy = *nodes[0].blobs.find(stored.blob);
  const auto complete_at = Clock::now() + store::kFetchingRelayPatience + store::kRelayPatience;
  HttpServer head({{"127.0.0.1", 0}, "secret"});
  head.route({"GET", store::kBlobRoute}, [&](const HttpRequest&) {
    return Clock::now() < complete_at ? HttpResponse::error(store::kNotHere, "it has no copy")
                                      : HttpResponse::from_file(copy);
  });
  std::atomic<bool> asked = false;
  serve<store::AskRelay>(head, Lane::kQuick, [&](const store::AskRelay&) {
    asked = true;
    return std::optional(Seconds{0});
  });
  head.start();
  StoreNode &second = nodes.add(), &third = nodes.add();
  auto middle = std::async([&] {
    second.blobs.fetch_through({{"head"}, "host", head.address()}, stored.blob, {});
  });
  while (!asked && middle.wait_for(Seconds{0.01}) != std::future_status::ready) continue;
  EXPECT_NO_THROW(third.blobs.fetch_through(second.peer, stored.blob, {}));
  EXPECT_NO_THROW(middle.get());
  head.stop();
}

// Reads of the copy fail, since its name then leads to a folder. Returns where it leads.
Path make_unreadable(StoreNode& node, const Blob& blob) {
  const Path copy = node.blobs.find(blob).value(), target = node.folder.path() / "target";
  store::make_folder(target / "entry");
  std::filesystem::remove(copy);
  std::filesystem::create_symlink(target, copy);
  return target;
}

TEST(Blobs, ALastCopyOutlastsADiskThatCannotBeReadForAWhile) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  nodes[0].wipe();
  nodes[1].wipe();
  const Path target = make_unreadable(nodes[2], stored.blob);
  EXPECT_THROW(nodes[0].blobs.repair(stored, nodes.peers()), Unavailable);
  store::discard(target);
  File::create(target).write(0, bytes_of(kContent));
  expect_three_good_copies(nodes, {stored.blob, nodes[0].blobs.repair(stored, nodes.peers())});
}

// To the store, the file that is changed and changed back is a disk that misreads it for a while.
TEST(Blobs, ALastCopyOutlastsADiskThatGivesTheSameWrongBytesForAWhile) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  nodes[0].wipe();
  nodes[1].wipe();
  File copy = File::reopen(nodes[2].blobs.find(stored.blob).value());
  copy.write(0, bytes_of("wrong"));
  EXPECT_THROW(nodes[0].blobs.repair(stored, nodes.peers()), Unavailable);
  EXPECT_THROW(nodes[2].blobs.fetch(stored.blob, nodes.peers()), Unavailable);
  copy.write(0, bytes_of(kContent));
  expect_three_good_copies(nodes, {stored.blob, nodes[0].blobs.repair(stored, nodes.peers())});
}

TEST(Blobs, ADamagedCopyMakesWayForAGoodOneOnADiskThatCannotHoldBoth) {
  LocalStores nodes(2);
  StoreNode& small = nodes.add("host", kContent.size() * 3 / 2);
  const StoredBlob stored = put(nodes);
  small.corrupt();
  expect_three_good_copies(nodes, {stored.blob, nodes[0].blobs.repair(stored, nodes.peers())});
  EXPECT_EQ(store::size_of(small.disk.folder()), kContent.size());
}

TEST(Blobs, ACopyThatCannotBeReadIsReplaced) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  make_unreadable(nodes[2], stored.blob);
  expect_three_good_copies(nodes, {stored.blob, nodes[0].blobs.repair(stored, nodes.peers())});
  make_unreadable(nodes[1], stored.blob);
  const Path fetched = nodes[1].blobs.fetch_through(nodes[0].peer, stored.blob, nodes.peers());
  EXPECT_TRUE(read_file(fetched) == kContent);
}

TEST(Blobs, ANodeThatReachesNoHolderSaysSo) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  for (int i = 0; i < 3; ++i) nodes[i].pause();
  EXPECT_THAT([&] { nodes.add().blobs.fetch(stored.blob, nodes.peers(stored.holders)); },
              testing::ThrowsMessage<Unavailable>(HasSubstr("none answers a roll call")));
}

TEST(Blobs, ANodeWithoutRoomReadsOnePastHoldersThatAreDamagedOrFallSilent) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  nodes[0].corrupt();
  BlobStore& reader = nodes.add("host", 0).blobs;
  const std::vector<BodySource> sources{reader.read_from_holders(stored, nodes.peers()),
                                        reader.read_from_holders(stored, nodes.peers())};
  nodes[1].pause();
  std::string content(kContent.size(), '\0');
  const auto into = std::as_writable_bytes(std::span(content));
  for (const BodySource& source : sources) {
    source.read(0, into.first(1000));
    source.read(1000, into.subspan(1000));
    EXPECT_TRUE(content == kContent);
  }
  nodes[1].silent_port = {};
  nodes[2].kill();
  EXPECT_THROW(sources[0].read(0, into), Unavailable);
}

TEST(Blobs, ADamagedLocalCopyIsFetchedAgainOrIsAnError) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  nodes[0].corrupt();
  EXPECT_TRUE(read_file(nodes[0].blobs.fetch(stored.blob, nodes.peers())) == kContent);
  for (int i = 0; i < 3; ++i) nodes[i].corrupt();
  EXPECT_THROW(nodes[0].blobs.fetch(stored.blob, nodes.peers()), Unavailable);
}

TEST(Blobs, RepairRestoresThreeCopiesAfterEachPairOfLosses) {
  LocalStores nodes(4);
  StoredBlob stored = put(nodes);
  EXPECT_THAT(nodes[3].blobs.repair(stored, nodes.peers()),
              testing::UnorderedElementsAreArray(stored.holders));

  nodes[stored.holders[0]].wipe();
  nodes[stored.holders[1]].corrupt();
  stored.holders = nodes[3].blobs.repair(stored, nodes.peers());
  expect_three_good_copies(nodes, stored);

  nodes[stored.holders[0]].kill();
  nodes[stored.holders[1]].kill();
  StoreNode& newcomer = nodes.add();
  stored.holders = newcomer.blobs.repair(stored, nodes.peers());
  expect_three_good_copies(nodes, stored);
}

TEST(Blobs, RepairNeedsNoRoomOnTheRepairersDisk) {
  LocalStores nodes(4);
  StoreNode& repairer = nodes.add("host", 10 * KiB);
  StoredBlob stored = put(nodes);
  for (const std::size_t lost : {0, 1}) nodes[stored.holders[lost]].wipe();
  stored.holders = repairer.blobs.repair(stored, nodes.peers());
  expect_three_good_copies(nodes, stored);
}

// The drained node may have been called safe to stop.
TEST(Blobs, RepairGivesNoCopyToADrainedNode) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  nodes.add("another host");
  std::vector<Peer> live = nodes.peers();
  for (const int node : {1, 2, 3}) live[node].draining = true;
  EXPECT_THAT(nodes[0].blobs.repair(stored, live),
              testing::UnorderedElementsAreArray(stored.holders));
  nodes[0].kill();
  EXPECT_THROW(nodes[1].blobs.repair(stored, live), Unavailable);
}

// A node that works on a file of this size is waited for for 14 hours.
TEST(Blobs, AnAbsentHolderOfAHugeOneIsNotWaitedFor) {
  LocalStores nodes(3);
  StoredBlob stored = put(nodes);
  stored.blob.size = 1000 * GiB;
  nodes[2].pause();
  const HoldersWord word = nodes[0].blobs.ask_holders(stored, nodes.peers());
  EXPECT_EQ(word.confirmed.size() + word.lacking.size(), 2);
}

TEST(Spreading, OnlyANodeThatAnswersRollCallsGetsTheTimeOfAHugeFile) {
  LocalStores nodes(2);
  nodes[0].pause();
  HttpServer slow({{"127.0.0.1", 0}, "secret"});
  slow.route({.method = "PUT", .path = "/cluster/part", .lane = Lane::kDisk},
             [](const HttpRequest&) {
               std::this_thread::sleep_for(2 * store::kAbsencePatience);
               return HttpResponse{};
             });
  slow.start();
  std::vector<NodeId> tried;
  const auto request = [&](std::size_t, const Peer& peer) {
    tried.push_back(peer.id);
    return HttpCall{.to = peer.address, .method = "PUT", .target = "/cluster/part"};
  };
  const std::vector<Peer> candidates{
      nodes[0].peer, {NodeId{"slow"}, "host", slow.address()}, nodes[1].peer};
  const store::SpreadTask task{1, candidates, request, Seconds{3600}, Seconds{3600}};
  EXPECT_THAT(store::spread(nodes[1].client, task, {}).holders,
              UnorderedElementsAre(NodeId{"slow"}));
  EXPECT_EQ(tried.size(), 2);
  EXPECT_TRUE(store::spread(nodes[1].client,
                            {1, {nodes[0].peer}, request, Seconds{3600}, Seconds{3600}}, {})
                  .holders.empty());
}

TEST(Spreading, ANodeThatHasWithdrawnIsAbsentThoughItAnswers) {
  LocalStores nodes(1);
  HttpServer hung({{"127.0.0.1", 0}, "secret"});
  std::vector<HttpReply> never_sent;
  hung.route_deferred({"PUT", "/cluster/part"}, [&](const HttpRequest&, HttpReply reply) {
    never_sent.push_back(std::move(reply));
  });
  hung.route({"POST", kEchoRoute}, [](const HttpRequest&) { return HttpResponse::error(503, ""); });
  hung.start();
  const HttpCall upload{
      .to = hung.address(), .method = "PUT", .target = "/cluster/part", .timeout = Seconds{100}};
  const auto began = Clock::now();
  send_while_present(nodes[0].client, {{NodeId{"hung"}, "host", hung.address()}}, {upload}, {});
  EXPECT_LT(Clock::now() - began, upload.timeout / 2);
  hung.stop();
}

TEST(Blobs, RepairFindsACopyThatWasOnlyFetched) {
  LocalStores nodes(3);
  StoredBlob stored = put(nodes);
  nodes.add().blobs.fetch(stored.blob, nodes.peers(stored.holders));
  for (const NodeId& holder : stored.holders) nodes[holder].wipe();
  stored.holders = nodes[0].blobs.repair(stored, nodes.peers());
  expect_three_good_copies(nodes, stored);
}

TEST(Blobs, HoldersCheckTheirDisksAndNotThePageCache) {
  LocalStores nodes(3);
  if (!counts_disk_reads(nodes[0])) GTEST_SKIP() << "this file system has no disk to read";
  const StoredBlob stored = put(nodes);
  const Bytes before = bytes_read_from_disks();
  EXPECT_EQ(nodes[0].blobs.ask_holders(stored, nodes.peers()).confirmed.size(), 3);
  EXPECT_GE(bytes_read_from_disks() - before, 3 * kContent.size());
}

TEST(Blobs, OneThatIsDatedInTheFutureAgesFromNow) {
  LocalStores nodes(3);
  const Path path = nodes[0].blobs.find(put(nodes).blob).value();
  std::filesystem::last_write_time(
      path, std::filesystem::file_time_type::clock::now() + std::chrono::hours(24));
  nodes[0].blobs.list(kJob);
  std::this_thread::sleep_for(Seconds{0.1});
  EXPECT_GT(nodes[0].blobs.list(kJob).at(0).age, Seconds{0});
}

// The holders that come to say that they lack `stored`, once there are so many.
std::set<NodeId> await_lacking(LocalStores& nodes, const StoredBlob& stored, std::size_t count,
                               const std::set<Blob>& to_scrub) {
  std::set<NodeId> lacking;
  for (int look = 0; look < 3000 && lacking.size() < count; ++look) {
    std::this_thread::sleep_for(Seconds{0.01});
    lacking =
        nodes[0].blobs.look_for_copies({stored}, nodes.peers(), {}, to_scrub).blobs[stored.blob];
  }
  return lacking;
}

TEST(Blobs, TheScrubNamesAHolderWhoseDiskGivesOnlyErrors) {
  LocalStores nodes(4);
  const StoredBlob stored = put(nodes);
  make_unreadable(nodes[stored.holders[1]], stored.blob);
  EXPECT_THAT(await_lacking(nodes, stored, 1, {stored.blob}),
              UnorderedElementsAre(stored.holders[1]));
}

TEST(Blobs, TheScrubNamesAHolderWhoseCopyIsDamagedButNotOneThatIsDead) {
  LocalStores nodes(4);
  const StoredBlob stored = put(nodes);
  nodes[stored.holders[1]].corrupt();
  nodes[stored.holders[2]].kill();
  EXPECT_THAT(await_lacking(nodes, stored, 1, {stored.blob}),
              UnorderedElementsAre(stored.holders[1]));
}

TEST(Blobs, OneBadCopyHasTheOthersOnItsDiskReadBeforeTheyAreDue) {
  LocalStores nodes(3);
  const StoredBlob due = put(nodes, "due"), other = put(nodes, "other");
  nodes[1].corrupt();
  ASSERT_THAT(await_lacking(nodes, due, 1, {due.blob}), UnorderedElementsAre(NodeId{"n1"}));
  EXPECT_THAT(await_lacking(nodes, other, 1, {}), UnorderedElementsAre(NodeId{"n1"}));
}

TEST(Blobs, CopiesFromBeforeTheStartAreReadBeforeTheyAreDue) {
  LocalStores nodes(3);
  const StoredBlob stored = put(nodes);
  const Path copy = nodes[1].blobs.find(stored.blob).value();
  nodes[1].corrupt();
  std::filesystem::last_write_time(copy, last_write_time(copy) - std::chrono::hours(1));
  EXPECT_THAT(await_lacking(nodes, stored, 1, {}), UnorderedElementsAre(NodeId{"n1"}));
}

TEST(Blobs, NotAllCopiesGoToVoters) {
  LocalStores nodes(6);
  StoreNode& sender = nodes.add();
  std::vector<Address> voters{sender.peer.address};
  for (std::size_t node = 0; node < 5; ++node) voters.push_back(nodes[node].peer.address);
  HttpServer unstarted({{"127.0.0.1", 0}, "secret"});
  BlobStore blobs(sender.peer, sender.disk, unstarted, sender.client, [&] { return voters; });
  for (int i = 0; i < 10; ++i) {
    EXPECT_THAT(blobs.put(kJob, sender.write_scratch(std::to_string(i)), nodes.peers()).holders,
                testing::Contains(NodeId{"n5"}));
  }
}

TEST(Blobs, ADamagedOrMisnamedUploadIsNotKept) {
  LocalStores nodes(1);
  StoreNode& node = nodes[0];
  const Blob blob{kJob, digest(bytes_of("good")), 4};
  const std::string escape = "/cluster/nodes/n0/blobs/..%2F../" + blob.digest.hex();
  const std::string target = store::blob_target(node.peer.id, blob);
  EXPECT_EQ(node.client.send({node.peer.address, "PUT", target, {}, "evil"}).status, 422);
  EXPECT_EQ(node.client.send({node.peer.address, "PUT", escape, {}, "good"}).status, 400);
  EXPECT_TRUE(node.blobs.jobs().empty());
}

TEST(Blobs, RemovingGivesTheBudgetBack) {
  LocalStores nodes(2);
  StoreNode& small = nodes.add("host", 3 * MiB / 2);
  const StoredBlob first = put(nodes);
  EXPECT_THROW(put(nodes, random_content(MiB)), Unavailable);
  ASSERT_THAT(small.blobs.jobs(), testing::ElementsAre(kJob));
  EXPECT_EQ(small.blobs.list(kJob).at(0).blob, first.blob);
  small.blobs.remove_job(kJob);
  expect_three_good_copies(nodes, put(nodes, random_content(MiB)));
}

}  // namespace
}  // namespace harrow
