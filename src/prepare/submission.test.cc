#include "prepare/submission.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

void expect_refused(const std::string& options, const std::string& reason) {
  EXPECT_THAT([&] { parse_submission(options); }, ThrowsMessage<Refused>(HasSubstr(reason)));
}

TEST(Submission, NoNameHasTheFormOfAnIdOfAnyEra) {
  for (const std::uint32_t era : {0u, 1'800'000'000u, UINT32_MAX}) {
    MemoryLedger ledger;
    begin_ids_of_era(ledger, era);
    expect_refused(fmt::format(R"({{"name": "{}"}})", new_job_id(ledger)),
                   "the form of a job's id");
  }
}

TEST(Submission, EveryOptionSurvivesItsJson) {
  const Submission sent{
      .name = "scan\n7",
      .owner = "lattice",
      .priority = -3,
      .accuracy = {.verify = false, .tolerance = 1e-6, .atol = 3, .atol_exp2 = -5000},
      .reuse_plan = false,
      .whole_tensors = true,
      .plan = {.objective = Objective::kFlops,
               .planning_seconds = 2.5,
               .seed = UINT64_MAX,
               .path = SsaPath{{0, 1}, {2, 3}},
               .sliced_indices = {"a", "7"},
               .min_slices = 64,
               .max_width = 20,
               .gang_size = 5}};
  const std::string line = format_submission(sent);
  EXPECT_EQ(line.find('\n'), std::string::npos);
  EXPECT_EQ(encode(parse_submission(line)), encode(sent));
}

TEST(Submission, NullMeansTheDefault) {
  EXPECT_EQ(encode(parse_submission(R"({"tolerance": null, "path": null})")), encode(Submission{}));
}

TEST(Submission, ABadOptionIsRefusedByName) {
  expect_refused(R"({"min_slice": 4})", "min_slice");
  expect_refused(R"({"min_slices": 0})", "min_slices");
  expect_refused(R"({"gang_size": -1})", "gang_size");
  expect_refused(R"({"gang_size": 4294967297})", "gang_size");
  expect_refused(R"({"tolerance": "small"})", "tolerance");
  expect_refused(R"({"planning_seconds": 1e9})", "at most 3600");
  expect_refused(R"({"path": [[0, 1, 2]]})", "[0,1,2]");
  expect_refused(R"({"name": )" + std::string(100'000, '['), "a string or gap in the options");
  expect_refused(R"({"name": )", "not valid JSON");
  expect_refused(R"({"name": )" + std::string(10'000, '['), "nests too deeply");
}

TEST(Submission, SlicedIndicesAreFoundByLabel) {
  const Network network{.inputs = {{0, 1}}, .sizes = {2, 2}, .labels = {"a", "7"}};
  const Submission submission = parse_submission(R"({"sliced_indices": [7, "a"]})");
  EXPECT_EQ(plan_options(submission.plan, network).sliced, (Indices{1, 0}));
  EXPECT_THROW(plan_options({.sliced_indices = {"b"}}, network), Refused);
}

}  // namespace
}  // namespace harrow
