#include "schedule/member/gang_work.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <fstream>

#include "execute/testing/executor_test.h"
#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "schedule/member/assembly.h"
#include "store/testing/local_stores.h"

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
    if (dismissal.request_stop()) read_by_then = bytes_read();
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

// A known issue: see N961. Each attempt ends at the last sum, which is not there.
TEST(GangWork, AnAssemblyThatWasCutShortDoesNotYetGoOnWhereItWas) {
  constexpr std::uint64_t kSums = 8;
  Adding adding(kSums);
  for (std::uint64_t range = 0; range + 1 < kSums; ++range) adding.commit_sum(range);
  const auto read_by_an_attempt = [&] {
    const Bytes before = bytes_read();
    JobFiles files(adding.parts, adding.job, {}, {});
    EXPECT_THROW(
        assemble(adding.parts, files, adding.job, adding.plan_blob.digest, adding.plan, {}),
        Unavailable);
    return bytes_read() - before;
  };
  const Bytes first = read_by_an_attempt(), second = read_by_an_attempt();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(second, first / 2), "second");
}

}  // namespace
}  // namespace harrow::schedule
