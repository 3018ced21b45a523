#include "node/archive/archivist.h"

#include "ledger/archive/counts.h"
#include "ledger/durable_ledger.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/jobs/status.h"
#include "node/archive/holdings.h"
#include "node/care/testing/care.h"

namespace harrow::archive {
namespace {

constexpr std::size_t kVoters = 5, kNodes = 8;

class Archive : public Care {
 protected:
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

  // As that node does when it has registered.
  void review_on(std::size_t node) {
    HttpServer unstarted{{{"127.0.0.1", 0}, "secret"}};
    const NodeParts parts{.ledger = ledger_,
                          .server = unstarted,
                          .client = nodes_[node].client,
                          .gang_port = port_,
                          .gang_memory = memory_,
                          .disk = nodes_[node].disk,
                          .blobs = nodes_[node].blobs,
                          .captures = nodes_[node].captures,
                          .self = [&] { return live_[node]; }};
    Holdings(parts, ledger_, voters_).review({});
  }

  void review_beyond_voters() {
    for (std::size_t node = kVoters; node < kNodes; ++node) review_on(node);
  }

  BlobEntry last_volume() {
    return read_blob(ledger_, blob_key(Writer::volume_name(kLastSubject))).value();
  }

  void lose_ledger() { ledger_.commit({.prefix_deletes = {"jobs/", "users/", "archive/"}}); }

  const std::function<std::vector<Address>()> voters_{[this] {
    std::vector<Address> voters;
    for (std::size_t i = 0; i < kVoters; ++i) voters.push_back(nodes_[i].peer.address);
    return voters;
  }};
  const Writer writer_{parts_, voters_};
  Archivist archivist_{parts_, ledger_, writer_, Seconds{0}};
};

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
  for (std::size_t node = kVoters; node < kNodes; ++node) evict(ledger_, live_[node]);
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

TEST_F(Archive, ARecoveryTellsOfAJobThatOnlyTheVotersHeld) {
  for (std::size_t node = kVoters; node < kNodes; ++node) evict(ledger_, live_[node]);
  const JobId job = finish_job();
  settle();
  lose_ledger();
  for (std::size_t node = 0; node < kVoters; ++node) evict(ledger_, live_[node]);
  ledger_.commit({.puts = {{kRestoringKey, ""}}});
  for (LiveNode& node : std::span(live_).subspan(kVoters)) {
    node = register_node(ledger_, node.profile, ledger_.grant_lease(std::chrono::hours{1}));
  }
  review_beyond_voters();
  archivist_.tend({});
  ASSERT_FALSE(read_job_status(ledger_, job) || !ledger_.get(kMissingKey).value().value.empty())
      << "N1283 is mended, so expect that here";
  GTEST_SKIP() << "a known issue, N1283: the job is lost, and nothing says so";
}

TEST_F(Archive, TheCountsShowWhatIsLostEvenIfNewerJobsAreFound) {
  const JobId lost = finish_job();
  for (int i = 0; i < 2; ++i) delete_job(ledger_, finish_job());
  settle();
  const JobId unconfirmed = finish_job();
  const Counts counts = count_archived(ledger_);
  const auto forget = [&](const JobId& job) {
    ledger_.commit({.deletes = {job_keys::record(job), job_keys::end(job)}});
  };
  forget(unconfirmed);
  EXPECT_EQ(describe_missing(ledger_, {counts}), "");
  forget(lost);
  finish_job();
  EXPECT_EQ(describe_missing(ledger_, {counts}), "1 job, 1 job outcome");
  lose_ledger();
  EXPECT_EQ(describe_missing(ledger_, {{}, counts}), "3 jobs, 3 job outcomes, 1 deletion");
}

}  // namespace
}  // namespace harrow::archive
