#include "node/archive/archivist.h"

#include <gtest/gtest-spi.h>

#include "base/version.h"
#include "ledger/archive/salvage.h"
#include "ledger/durable_ledger.h"
#include "ledger/format_key.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/jobs/status.h"
#include "ledger/users/tokens.h"
#include "ledger/voters/calls.h"
#include "node/archive/holdings.h"
#include "node/archive/lost_files.h"
#include "node/archive/outsiders.h"
#include "node/care/collector.h"
#include "node/care/testing/care.h"
#include "node/tunables.h"

namespace harrow::archive {
namespace {

constexpr std::size_t kVoters = 5, kNodes = 8;

class Archive : public Care {
 protected:
  Archive() : Care(false) {
    Roster roster;
    for (std::size_t node = 0; node < kNodes; ++node) {
      serve<TellRoster>(nodes_[node].server, Lane::kQuick, [this](const TellRoster&) {
        ++rosters_told_;
        return Done{};
      });
      nodes_[node].server.start();
      roster.contacts.push_back(nodes_[node].peer.address);
      if (node < kVoters) roster.members.push_back({{node + 1}, nodes_[node].peer.address});
    }
    ledger_.commit({.puts = {{kFormatKey, encode(own_version())}, {kRosterKey, encode(roster)}}});
  }

  ~Archive() override {
    for (std::size_t node = 0; node < kNodes; ++node) nodes_[node].kill();
  }

  JobId finish_job(Content result = {.bytes = std::string(KiB, 'x')}) {
    const JobId job = create_job(ledger_, {.record = {.id = new_job_id(ledger_), .owner = "ann"}});
    const JobEnd end{.state = JobState::kDone, .result = JobResult{.mantissa = std::move(result)}};
    ledger_.commit(ending(job, end));
    return job;
  }

  std::size_t count(const std::string& prefix) {
    return ledger_.read_page({.prefix = prefix, .limit = 1}).total;
  }

  void settle() {
    do {
      Archivist(parts_, ledger_, writer_).tend({});
      if (count(kDue) > 0) archivist_.tend({});
    } while (count(kDue) + count(kStale) > 0);
  }

  NodeParts parts_of(std::size_t node, HttpServer& server, Ledger* ledger = nullptr) {
    return {.ledger = ledger ? *ledger : ledger_,
            .server = server,
            .client = nodes_[node].client,
            .gang_port = port_,
            .gang_memory = memory_,
            .disk = nodes_[node].disk,
            .blobs = nodes_[node].blobs,
            .captures = nodes_[node].captures,
            .self = [this, node] { return live_[node]; }};
  }

  // As that node does when it has registered.
  void review_on(std::size_t node) {
    HttpServer unstarted{{{"127.0.0.1", 0}, "secret"}};
    const NodeParts parts = parts_of(node, unstarted);
    Holdings(parts, ledger_, voters_).review({});
  }

  void review_beyond_voters() {
    for (std::size_t node = kVoters; node < kNodes; ++node) review_on(node);
  }

  void lose_nodes(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) evict(ledger_, live_[node]);
    writer_.tend_pledge();
  }

  void bring_back(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) {
      live_[node] =
          register_node(ledger_, live_[node].profile, ledger_.grant_lease(std::chrono::hours{1}));
    }
  }

  void release_voters_and_lose_the_others() {
    lose_nodes({5, 6});
    lose_nodes({7});
  }

  Quorum pledged() { return decode<Pledge>(ledger_.get(kPledgeKey).value().value).asked(); }

  void add_node() {
    StoreNode& node = nodes_.add();
    node.server.start();
    const Peer& further = node.peer;
    live_.push_back(register_node(
        ledger_, {.id = further.id, .host = further.host, .address = further.address.text()},
        ledger_.grant_lease(std::chrono::hours{1})));
  }

  BlobEntry last_volume() {
    return read_blob(ledger_, blob_key(Writer::volume_name(kLastSubject))).value();
  }

  void lose_ledger() { ledger_.commit({.prefix_deletes = {"jobs/", "users/", "archive/"}}); }

  JobId end_twice_while_holders_are_off() {
    const JobId job = create_job(ledger_, {.record = {.id = new_job_id(ledger_), .owner = "ann"}});
    settle();
    Transaction old_disks;
    for (const char* prefix : {"jobs/", "archive/"}) {
      ledger_.scan(prefix, [&](const Entry& entry) {
        old_disks.puts.push_back({entry.key, entry.value});
      });
    }
    cancel_job(ledger_, job);
    writer_.secure(subject_of(job));
    for (std::size_t node = kVoters; node < kNodes; ++node) evict(ledger_, live_[node]);
    lose_ledger();
    ledger_.commit(old_disks);

    ledger_.commit(ending(
        job,
        {.state = JobState::kDone, .ended_at = wall_now() + Seconds{1}, .result = JobResult{}}));
    return job;
  }

  const std::function<std::vector<Address>()> voters_{[this] {
    std::vector<Address> voters;
    for (std::size_t i = 0; i < kVoters; ++i) voters.push_back(nodes_[i].peer.address);
    return voters;
  }};
  std::atomic<std::size_t> rosters_told_ = 0;
  const Writer writer_{parts_, voters_};
  Archivist archivist_{parts_, ledger_, writer_, Seconds{0}};
};

TEST_F(Archive, TheHoldersOfAJobsInputsLearnOfItsAcceptanceBeforeItsOwnerDoes) {
  const JobId job = new_job_id(ledger_);
  const StoredBlob plan = nodes_[0].blobs.put(job, nodes_[0].write_scratch("plan"),
                                              {nodes_[0].peer, nodes_[1].peer, nodes_[5].peer});
  create_job(ledger_, {.record = {.id = job, .owner = "ann"}, .plan = record_of(plan)});
  writer_.secure(subject_of(job));
  for (const std::size_t holder : {0, 1, 5})
    EXPECT_TRUE(nodes_[holder].blobs.was_told_of_acceptance(job)) << holder;
  EXPECT_FALSE(nodes_[2].blobs.was_told_of_acceptance(job));
}

TEST_F(Archive, JobsThatAreOlderThanTheArchiveArePackedIntoItAndComeBack) {
  for (int i = 0; i < 200; ++i) finish_job();
  ledger_.commit({.prefix_deletes = {kDue}});
  settle();
  EXPECT_THAT(count(kVolumes), testing::AllOf(testing::Gt(2), testing::Lt(10)));
  EXPECT_TRUE(nodes_[0].blobs.list_archive().empty());
  lose_ledger();
  review_on(kVoters);
  EXPECT_EQ(count(job_keys::kEnds), 200);
}

TEST_F(Archive, SingleFilesAndFormerVolumesGoOncePackedAndADeletedJobLeavesOnlyItsName) {
  const JobId deleted = finish_job(), kept = finish_job({});
  for (const JobId& job : {deleted, kept}) writer_.secure(subject_of(job));
  settle();
  delete_job(ledger_, deleted);
  writer_.secure(subject_of(deleted));
  settle();
  review_beyond_voters();
  const std::vector<LocalBlob> files = nodes_[kVoters].blobs.list_archive();
  ASSERT_EQ(files.size(), 1);
  EXPECT_LT(files.front().blob.size, KiB);

  lose_ledger();
  review_on(kVoters);
  EXPECT_TRUE(read_job_status(ledger_, kept));
  EXPECT_TRUE(ledger_.get(job_keys::deleted(deleted)));
  review_on(kVoters);
  EXPECT_EQ(nodes_[kVoters].blobs.list_archive().size(), 1) << "it is not archived again yet";
}

TEST_F(Archive, AChangeThatIsConfirmedWhileItsVolumeIsWrittenIsKept) {
  settle();
  const JobId job = finish_job();
  ledger_.before_writing(kVolumes + Subject(kLastSubject), [&] {
    delete_job(ledger_, job);
    writer_.secure(subject_of(job));
    review_beyond_voters();
  });
  writer_.write_volume(subject_of(job));
  review_beyond_voters();
  EXPECT_EQ(nodes_[kVoters].blobs.list_archive().size(), 2);
  lose_ledger();
  review_beyond_voters();
  EXPECT_FALSE(read_job_status(ledger_, job));
}

TEST_F(Archive, AVolumeThatHasLostAllItsCopiesIsWrittenAgain) {
  finish_job();
  settle();
  for (std::size_t node = kVoters; node < kNodes; ++node) {
    std::filesystem::remove_all(nodes_[node].disk.folder() / "archive");
  }
  settle();
  EXPECT_EQ(nodes_[kVoters].blobs.list_archive().size(), 1);
}

TEST_F(Archive, ARestoredResultIsFoundWhereverRepairHasMovedIt) {
  const std::string bytes = "a result";
  const BlobRecord archived{
      digest(bytes_of(bytes)), bytes.size(), {{"a"}, {"b"}, nodes_[1].peer.id}};
  const JobId job = finish_job({.blob = archived});
  settle();
  nodes_[0].blobs.put_bytes(job, bytes, {nodes_[5].peer, nodes_[6].peer, nodes_[7].peer}, {}, {});
  lose_ledger();
  review_beyond_voters();
  EXPECT_GE(copies_of(stored_blob(job, archived)), 1);
}

TEST_F(Archive, ARestoredJobWhoseResultWasOnlyOnTheVotersIsFoundOut) {
  const StoredBlob lost = result_on({1, 2, 3});
  result_on({1, 2, kVoters});
  kill(1);
  nodes_[2].kill();
  nodes_[3].blobs.remove(lost.blob);
  const LostFiles found = find_lost_files(parts_, "");
  EXPECT_THAT(found.jobs, testing::ElementsAre(lost.blob.job));
  EXPECT_EQ(find_lost_files(parts_, found.last_key).last_key, "");
}

TEST_F(Archive, AJobWhoseFilesWentBeforeItsDeletionWasArchivedDoesNotComeBack) {
  const JobId job = finish_job();
  settle();
  const Path file = nodes_[0].write_scratch("a result");
  const Blob result = nodes_[0].blobs.put(job, file, nodes_.peers()).blob;
  const Path copy = nodes_[0].blobs.find(result).value();
  std::filesystem::last_write_time(copy, last_write_time(copy) - std::chrono::hours{1});
  delete_job(ledger_, job);
  Collector(parts_, nodes_[0].peer.id).collect();
  EXPECT_FALSE(nodes_[0].blobs.find(result));
  lose_ledger();
  review_on(kVoters);
  review_on(0);
  EXPECT_FALSE(read_job_status(ledger_, job));
}

TEST_F(Archive, ARestorationWaitsForEveryLiveNode) {
  ledger_.commit({.puts = {{kRestoringKey, ""}}});
  for (LiveNode& node : live_) {
    node = register_node(ledger_, node.profile, ledger_.grant_lease(std::chrono::hours{1}));
  }
  const auto ends = [&] {
    archivist_.tend({});
    return !ledger_.get(kRestoringKey);
  };
  for (std::size_t node = 1; node < kNodes; ++node) review_on(node);
  EXPECT_FALSE(ends());
  review_on(0);
  EXPECT_TRUE(ends());
}

TEST_F(Archive, AFormerVolumeStaysWhileItsSuccessorIsOnTheVoters) {
  const JobId early = finish_job();
  settle();
  release_voters_and_lose_the_others();
  finish_job();
  settle();
  review_beyond_voters();
  lose_ledger();
  review_on(kVoters);
  EXPECT_TRUE(read_job_status(ledger_, early));
}

TEST_F(Archive, ASingleFileStaysWhileItsVolumeLacksACopy) {
  const JobId job = finish_job();
  writer_.secure(subject_of(job));
  settle();
  const BlobEntry volume = last_volume();
  nodes_[kVoters].blobs.remove(stored_blob(volume.job, volume.blob).blob);
  review_beyond_voters();
  lose_ledger();
  review_on(kVoters);
  EXPECT_TRUE(read_job_status(ledger_, job));
}

TEST_F(Archive, VotersStandInForTwoOtherNodesButNotForThree) {
  nodes_[kVoters].kill();
  nodes_[kVoters + 1].kill();
  writer_.secure(subject_of(finish_job()));
  nodes_[kVoters + 2].kill();
  EXPECT_THROW(writer_.secure(subject_of(finish_job())), Unavailable);
  EXPECT_THROW(writer_.secure_quickly(ledger_, subject_of(finish_job()), {}), Unavailable);
}

TEST_F(Archive, VotersStandInForAllTheNodesOfOneHost) {
  for (std::size_t node = kVoters; node < kNodes; ++node) {
    live_[node].profile.host = "large";
    register_node(ledger_, live_[node].profile, ledger_.grant_lease(std::chrono::hours{1}));
    nodes_[node].kill();
  }
  writer_.secure_quickly(ledger_, subject_of(finish_job()), {});
  EXPECT_EQ(count(kDue), 0);
}

TEST_F(Archive, TheVotersConfirmNothingAloneAfterLosingThreeOtherNodesAtOnce) {
  settle();
  for (std::size_t node = kVoters; node < kNodes; ++node) evict(ledger_, live_[node]);
  const Subject job = subject_of(finish_job());
  writer_.tend_pledge();
  EXPECT_THROW(writer_.secure(job), Unavailable);
  EXPECT_THROW(writer_.secure_quickly(ledger_, job, {}), Unavailable);
  EXPECT_THROW(writer_.write_volume(job), Unavailable);

  register_node(ledger_, live_.back().profile, ledger_.grant_lease(std::chrono::hours{1}));
  writer_.secure(job);
}

TEST_F(Archive, TheVotersGoOnAloneIfTheOtherNodesGoAFewAtATime) {
  settle();
  mark_as_draining(ledger_, live_[5].profile.id);
  EXPECT_TRUE(release_is_due(ledger_, voters_()));
  release_voters_and_lose_the_others();
  EXPECT_FALSE(release_is_due(ledger_, voters_()));
  writer_.secure(subject_of(finish_job()));
  EXPECT_EQ(pledged().copies, 0);

  mark_as_staying(ledger_, live_[5].profile.id);
  bring_back({5, 6, 7});
  writer_.tend_pledge();
  EXPECT_EQ(pledged().copies, 1);
}

TEST_F(Archive, NodesThatCrashAtOnceButLoseTheirLeasesInTurnDoNotReleaseTheVoters) {
  settle();
  for (std::size_t node = kVoters; node < kNodes; ++node) nodes_[node].kill();
  for (std::size_t node = kVoters; node < kNodes; ++node) lose_nodes({node});
  EXPECT_THROW(writer_.secure(subject_of(finish_job())), Unavailable);
}

TEST_F(Archive, ANewNodeCountsOnlyOnceAnOlderOneIsBack) {
  settle();
  lose_nodes({5, 6, 7});
  for (int i = 0; i < 3; ++i) add_node();
  const Subject job = subject_of(finish_job());
  EXPECT_THROW(writer_.secure(job), Unavailable);
  bring_back({7});
  writer_.tend_pledge();
  writer_.secure(job);
  EXPECT_TRUE(pledged().has(live_.back().profile));
}

TEST_F(Archive, TheVotersGoOnOnceALostNodeIsRetired) {
  settle();
  lose_nodes({5, 6, 7});
  const Subject job = subject_of(finish_job());
  EXPECT_THROW(writer_.secure(job), Unavailable);
  mark_as_draining(ledger_, live_[5].profile.id);
  writer_.secure(job);
}

TEST_F(Archive, OrADiskThatHasBeenReplaced) {
  settle();
  lose_nodes({5, 6, 7});
  live_[5].profile.disk = "new";
  bring_back({5});
  lose_nodes({5});
  EXPECT_FALSE(seem_pledged(ledger_));
}

TEST_F(Archive, AmongFiveOtherNodesAChangeNeedsTwoUntilTwoAreOnToEaseThat) {
  for (int i = 0; i < 2; ++i) add_node();
  settle();
  EXPECT_EQ(pledged().copies, 2);
  lose_nodes({5, 6, 8, 9});
  const Subject job = subject_of(finish_job());
  EXPECT_THROW(writer_.secure(job), Unavailable);
  EXPECT_THROW(writer_.secure_quickly(ledger_, job, {}), Unavailable);
  bring_back({6});
  writer_.tend_pledge();
  lose_nodes({6});
  writer_.secure(job);
}

TEST_F(Archive, TooFewTrusteesCannotEaseThePledge) {
  add_node();
  settle();
  lose_nodes({5, 6, 8});
  EXPECT_EQ(pledged().copies, 2);
}

TEST_F(Archive, ThePledgeToWhichANodeOfFormat8WasTurningBinds) {
  settle();
  Pledge turning;
  turning.next = pledged();
  ledger_.commit({.puts = {{kPledgeKey, encode(turning)}}});
  lose_nodes({5, 6, 7});
  EXPECT_THROW(writer_.secure(subject_of(finish_job())), Unavailable);
}

TEST_F(Archive, AWriterHeedsAPledgeThatWasGivenAfterItLastLooked) {
  release_voters_and_lose_the_others();
  const Writer other(parts_, voters_);
  other.secure_quickly(ledger_, subject_of(finish_job()), {});
  bring_back({5, 6, 7});
  writer_.tend_pledge();
  other.secure_quickly(ledger_, subject_of(finish_job()), {});
  EXPECT_EQ(nodes_[5].blobs.list_archive().size(), 1);
}

TEST_F(Archive, AWriterThatHasNotHeardOfNewVotersMeetsThePledge) {
  settle();
  const Writer behind(parts_, [] { return std::vector<Address>(); });
  for (int i = 0; i < 30; ++i) behind.secure(subject_of(finish_job()));
  EXPECT_EQ(nodes_[5].blobs.list_archive().size(), 30);
}

TEST_F(Archive, APledgeThatHasGoneBackFollowsTheLiveNodes) {
  settle();
  const Entry old = ledger_.get(kPledgeKey).value();
  add_node();
  settle();
  ledger_.commit({.puts = {{old.key, old.value}}});
  lose_nodes({5, 8});
  EXPECT_FALSE(seem_pledged(ledger_));
}

TEST_F(Archive, ThePledgeOfARecoveredLogStillBinds) {
  settle();
  lose_nodes({5, 6, 7});
  ledger_.commit({.puts = {{kRestoringKey, ""}}});
  review_on(0);
  archivist_.tend({});
  ASSERT_FALSE(ledger_.get(kRestoringKey));
  EXPECT_THROW(writer_.secure(subject_of(finish_job())), Unavailable);
}

TEST_F(Archive, NoPledgeCountsOnANodeThatHasCrashedButIsStillListed) {
  nodes_[kVoters].kill();
  writer_.tend_pledge();
  EXPECT_FALSE(seem_pledged(ledger_));
}

TEST_F(Archive, NoSecondEndIsConfirmedIfTheLedgerGoesBackWhileAllOtherNodesAreOff) {
  const JobId job = end_twice_while_holders_are_off();
  add_node();
  EXPECT_THROW(writer_.secure(subject_of(job)), Unavailable);
}

// A known issue: no node that is on knows of the first end.
TEST_F(Archive, ButAJobEndsTwiceIfTheLedgerGoesBackWhileAllItsHoldersAreOff) {
  const JobId job = end_twice_while_holders_are_off();
  mark_as_draining(ledger_, live_[7].profile.id);
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(writer_.secure(subject_of(job)), Unavailable), "nothing");
  review_on(kVoters);
  EXPECT_EQ(read_job_status(ledger_, job).value().state, JobState::kCancelled);
}

// A known issue: so it is once full file systems have used up their spare room.
TEST_F(Archive, ButARevocationIsNotConfirmedWhileNoOtherDiskTakesAFile) {
  for (std::size_t node = kVoters; node < kNodes; ++node) {
    File::create(nodes_[node].disk.folder() / "archive");
  }
  const TokenRecord token{.user = "ann"};
  add_token(ledger_, token);
  revoke_token(ledger_, token.id());
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(writer_.secure(kTokenKind + token.id().value)),
                          "took no copy");
}

TEST_F(Archive, NodesAreToldOfNewContactsOnce) {
  settle();
  archivist_.tend({});
  rosters_told_ = 0;
  archivist_.tend({});
  EXPECT_EQ(rosters_told_, 0);
  auto roster = decode<Roster>(ledger_.get(kRosterKey).value().value);
  roster.contacts.pop_back();
  ledger_.commit({.puts = {{kRosterKey, encode(roster)}}});
  archivist_.tend({});
  EXPECT_TRUE(eventually([&] { return rosters_told_ >= kNodes; }));
}

// Its revisions can be made to seem lower than they were.
class RewoundLedger : public DurableLedger {
 public:
  explicit RewoundLedger(Ledger& ledger) : DurableLedger(ledger, kVoters) {}

  Page read_page(const PageRequest& request) override {
    Page page = DurableLedger::read_page(request);
    if (request.prefix == kRestoredKey) page.revision += lead;
    return page;
  }

  Revision lead = 1000;
};

TEST_F(Archive, ANodeThatKeepsItsLeaseReviewsAllItsFilesOnceTheRevisionGoesBack) {
  const JobId job = finish_job();
  settle();
  // At this age its turn would not come for minutes.
  for (const auto& file :
       std::filesystem::directory_iterator(nodes_[5].disk.folder() / "archive")) {
    std::filesystem::last_write_time(file, file.last_write_time() - std::chrono::minutes{61});
  }
  RewoundLedger ledger(ledger_);
  HttpServer unstarted{{{"127.0.0.1", 0}, "secret"}};
  const NodeParts parts = parts_of(5, unstarted, &ledger);
  Holdings holdings(parts, ledger_, voters_);
  holdings.review({});
  lose_ledger();
  ledger.lead = 0;
  std::this_thread::sleep_for(kFirstCollectionAge);
  holdings.review({});
  EXPECT_TRUE(read_job_status(ledger_, job));
}

TEST_F(Archive, JobsAfterARecoveryComeAfterThoseThatItMissed) {
  MemoryLedger lost;
  keep_new_ids_above(lost, new_job_id(ledger_));  // It had come further than the rebuilt one.
  auto roster = decode<Roster>(ledger_.get(kRosterKey).value().value);
  roster.era = std::numeric_limits<Era>::max();
  ledger_.commit({.puts = {{kRestoringKey, ""}, {kRosterKey, encode(roster)}}});
  review_on(0);
  archivist_.tend({});
  ASSERT_FALSE(ledger_.get(kRestoringKey));
  const JobId later = finish_job(), missed = new_job_id(lost);
  EXPECT_GT(later, missed);
  EXPECT_EQ(later.value.size(), missed.value.size());
}

TEST_F(Archive, NoLaterChangeClearsTheMarkOfASalvageAndNorDoesTheOperatorWhileItIsRestored) {
  ledger_.commit({.puts = {{kRestoringKey, ""}, salvage_mark(Doubt::kLogs, "few logs")}});
  EXPECT_THROW(clear_salvage_mark(ledger_), Unavailable);
  review_on(0);
  archivist_.tend({});
  const TokenRecord other{.user = "bob"};
  add_token(ledger_, other);
  revoke_token(ledger_, other.id());
  delete_job(ledger_, finish_job());
  settle();
  ledger_.commit({.puts = {salvage_mark(Doubt::kFiles, "no files")}});
  EXPECT_EQ(read_salvage_mark(ledger_), "no files; few logs");
  clear_salvage_mark(ledger_);
  EXPECT_EQ(read_salvage_mark(ledger_), "");
}

TEST_F(Archive, WhatARecoveryOfFormat8CountedAsMissingIsSuchAMark) {
  ledger_.commit({.puts = {{"archive/missing", ""}}});
  EXPECT_EQ(read_salvage_mark(ledger_), "");
  ledger_.commit({.puts = {{"archive/missing", "2 jobs"}}});
  EXPECT_EQ(read_salvage_mark(ledger_), "at least 2 jobs could not be restored");
  clear_salvage_mark(ledger_);
  EXPECT_EQ(read_salvage_mark(ledger_), "");
}

}  // namespace
}  // namespace harrow::archive
