#include "worker/gang_work.h"

#include <gtest/gtest.h>

#include <fstream>

#include "execute/accuracy/accuracy.h"
#include "execute/testing/executor_test.h"
#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "store/testing/local_stores.h"
#include "worker/assembly.h"
#include "worker/saved_totals.h"

namespace harrow::schedule {
namespace {

// Of the calling thread, so far.
Bytes bytes_read() {
  std::string name;
  Bytes bytes = 0;
  std::ifstream("/proc/thread-self/io") >> name >> bytes;
  return bytes;
}

// Dismisses the gang when its assembly asks for the sums.
struct DismissingLedger : MemoryLedger {
  Page read_page(const PageRequest& request) override {
    if (request.prefix.ends_with("/sum/") && dismissal.request_stop()) read_by_then = bytes_read();
    return MemoryLedger::read_page(request);
  }

  std::stop_source dismissal;
  Bytes read_by_then = 0;
};

// Its result has 4 MiB.
Network product_over(std::uint64_t terms) {
  Network network;
  network.sizes = {512, 512, terms};
  network.labels = {"i", "j", "k"};
  network.inputs = {{0, 2}, {1, 2}};
  network.output = {0, 1};
  return network;
}

// A job with one sum for each term, and a node to add them up.
struct Adding {
  explicit Adding(std::uint64_t terms) : problem(product_over(terms)) {
    plan.slices_per_range = 1;
    plan_blob = put(encode_plan(plan));
    ledger.commit({.puts = {{job_keys::plan_blob(job, plan_blob.digest), encode(plan_blob)}}});
    ledger.commit({.puts = {{job_keys::plan_hash(job), plan_blob.digest.hex()}}});
    for (const Peer& peer : nodes.peers()) {
      register_node(ledger, {.id = peer.id, .host = peer.host, .address = peer.address.text()},
                    ledger.grant_lease(std::chrono::hours(1)));
    }
    parts.self = [] { return std::nullopt; };
  }

  BlobRecord put(const std::string& bytes) {
    return record_of(node.blobs.put(job, node.write_scratch(bytes), nodes.peers()));
  }

  BlobRecord commit_sum(std::uint64_t range) {
    const RangeTask task{plan.range(range), problem.folder.path() / "sum"};
    Supervisor supervisor;
    const Checksum fingerprint = Executor({plan, problem.leaf_file, nullptr, supervisor}).run(task);
    BlobRecord sum = put(read_file(task.sum_file));
    ledger.commit({.puts = {{job_keys::sum(job, range), encode(Content{"", sum, fingerprint})},
                            {job_keys::sum_blob(job, range), encode(sum)}}});
    return sum;
  }

  // On that node, which saves as often as it may.
  JobResult add_up(std::size_t adder) {
    StoreNode& own = nodes[adder];
    NodeParts its{ledger, own.server, own.client, port, memory, own.disk, own.blobs, own.captures};
    its.checkpoint_interval = Seconds{};
    JobFiles files(its, job, {}, {});
    return assemble(its, files, job, plan_blob.digest, plan, {}).result.value();
  }

  const JobId job{"job"};
  LocalStores nodes{3};
  StoreNode& node = nodes[0];
  Problem problem;
  Plan plan = make_plan(problem.network, {}, {.sliced = {2}});
  BlobRecord plan_blob;
  DismissingLedger ledger;
  HttpServer unstarted{{{"127.0.0.1", 0}, "secret"}};
  GangPort port{unstarted};
  GangMemory memory{0};
  NodeParts parts{ledger, node.server, node.client, port,
                  memory, node.disk,   node.blobs,  node.captures};
};

TEST(GangWork, AnAssemblyThatIsDismissedReadsNoMoreOfItsSums) {
  Adding adding(1);
  const BlobRecord sum = adding.commit_sum(0);
  const DismissingLedger& ledger = adding.ledger;
  const JoinRequest request{.job = adding.job};
  Mailbox mailbox(request);
  mailbox.delivered({}, {.assignment = Assignment{1, Assignment::Kind::kAssembly}});
  std::jthread([&] {
    work_in_gang(adding.parts, request, {adding.plan_blob.digest, {{}}}, mailbox,
                 ledger.dismissal.get_token());
    EXPECT_LT(bytes_read() - ledger.read_by_then, sum.size / 2);
  }).join();
  ASSERT_TRUE(ledger.dismissal.stop_requested());
  EXPECT_EQ(mailbox.outgoing().failure.value().kind, Failure::Kind::kGangBroken);
  EXPECT_TRUE(adding.node.blobs.verify(stored_blob(adding.job, sum).blob))
      << "it was not taken for damaged";
}

TEST(GangWork, ATotalThatCannotBeSavedLeavesNoCopies) {
  Adding adding(10);
  for (std::uint64_t task = 0; task < 5; ++task) adding.commit_sum(task);
  const std::size_t before = adding.node.blobs.list(adding.job).size();
  adding.nodes[2].kill();
  EXPECT_THROW(adding.add_up(0), Unavailable);
  EXPECT_EQ(adding.node.blobs.list(adding.job).size(), before);
}

// Its first assembly has saved the total of eight sums, and ended at the tenth, which came late.
class CutShortAssembly : public testing::Test, protected Adding {
 protected:
  CutShortAssembly() : Adding(10) {
    while (sums_.size() < 9) sums_.push_back(commit_sum(sums_.size()));
    EXPECT_THROW(add_up(0), Unavailable);
    saved_ = decode<SavedTotal>(ledger.get(key_).value().value);
    EXPECT_EQ(saved_.ranges, 8u);
  }

  std::string result_on(std::size_t adder) {
    JobResult result = add_up(adder);
    result.mantissa.blob.value().holders.clear();
    return encode(result);
  }

  // It leaves the saved total as it was.
  std::string result_from_the_start() {
    commit_sum(9);
    ledger.commit({.deletes = {key_}});
    std::string result = result_on(0);
    ledger.commit({.puts = {{key_, encode(saved_)}}});
    return result;
  }

  void lose(const BlobRecord& blob) {
    for (const NodeId& holder : blob.holders)
      nodes[holder].blobs.remove(stored_blob(job, blob).blob);
  }

  const std::string key_ = job_keys::totals(job) + "0";
  std::vector<BlobRecord> sums_;
  SavedTotal saved_;
};

TEST_F(CutShortAssembly, GoesOnWhereItWasOnAnotherNodeAndGivesTheSameBits) {
  const std::string expected = result_from_the_start();
  for (std::size_t range = 0; range < saved_.ranges; ++range) lose(sums_[range]);
  EXPECT_EQ(result_on(1), expected);
}

TEST_F(CutShortAssembly, BeginsAgainIfItsTotalIsLostOrDamaged) {
  const std::string expected = result_from_the_start();
  lose(saved_.content.blob.value());
  EXPECT_EQ(result_on(1), expected);

  std::string bytes =
      read_file(node.blobs.find(stored_blob(job, *saved_.content.blob).blob).value());
  bytes[bytes.size() / 2] ^= 1;
  saved_.content.blob = put(bytes);
  ledger.commit({.puts = {{key_, encode(saved_)}}});
  EXPECT_EQ(result_on(1), expected);
}

TEST_F(CutShortAssembly, TakesNoTotalOfASumThatHasBeenReplaced) {
  commit_sum(9);
  ledger.commit({.puts = {{job_keys::sum(job, 3), encode(Content{"", sums_[3], 1})}}});
  EXPECT_THROW(add_up(1), Corrupt) << "it reads that sum, whose fingerprint is not 1";
}

TEST_F(CutShortAssembly, SavesNoMoreOnceItHasFailedTwiceSinceRoomMayBeWhatItLacks) {
  EXPECT_THROW(add_up(1), Unavailable);
  ledger.commit({.deletes = {key_}});
  commit_sum(9);
  add_up(2);
  EXPECT_FALSE(ledger.get(key_));
}

}  // namespace
}  // namespace harrow::schedule
