#include "schedule/member/gang_work.h"

#include <gtest/gtest.h>

#include <fstream>

#include "execute/testing/executor_test.h"
#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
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

Network outer_product() {
  Network network;
  network.sizes = {512, 512};
  network.labels = {"i", "j"};
  network.inputs = {{0}, {1}};
  network.output = {0, 1};
  return network;
}

TEST(GangWork, AnAssemblyThatIsDismissedReadsNoMoreOfItsSums) {
  const JobId job{"job"};
  LocalStores nodes(3);
  StoreNode& node = nodes[0];
  const auto put = [&](const std::string& bytes) {
    return record_of(node.blobs.put(job, node.write_scratch(bytes), nodes.peers()));
  };
  Problem problem(outer_product());
  const Plan plan = make_plan(problem.network, {}, {});
  const RangeTask task{plan.range(0), problem.folder.path() / "sum"};
  Supervisor supervisor;
  const Checksum fingerprint = Executor({plan, problem.leaf_file, nullptr, supervisor}).run(task);
  const BlobRecord plan_blob = put(encode_plan(plan)), sum = put(read_file(task.sum_file));
  DismissingLedger ledger;
  ledger.commit({.puts = {{job_keys::plan_blob(job, plan_blob.digest), encode(plan_blob)},
                          {job_keys::sum(job, 0), encode(Content{"", sum, fingerprint})},
                          {job_keys::sum_blob(job, 0), encode(sum)}}});

  HttpServer unstarted{{{"127.0.0.1", 0}, "secret"}};
  GangPort port{unstarted};
  GangMemory memory{0};
  NodeParts parts{ledger, node.server, node.client, port,
                  memory, node.disk,   node.blobs,  node.captures};
  parts.self = [] { return std::nullopt; };
  const JoinRequest request{.job = job};
  Mailbox mailbox(request);
  mailbox.delivered({}, {.assignment = Assignment{1, Assignment::Kind::kAssembly}});
  std::jthread([&] {
    work_in_gang(parts, request, {plan_blob.digest, {{}}}, mailbox, ledger.dismissal.get_token());
    EXPECT_LT(bytes_read() - ledger.read_by_then, sum.size / 2);
  }).join();
  ASSERT_TRUE(ledger.dismissal.stop_requested());
  EXPECT_EQ(mailbox.outgoing().failure.value().kind, Failure::Kind::kGangBroken);
  EXPECT_TRUE(node.blobs.verify(stored_blob(job, sum).blob)) << "it was not taken for damaged";
}

}  // namespace
}  // namespace harrow::schedule
