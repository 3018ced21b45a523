#include "plan/check/check_plan.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "plan/geometry.h"
#include "plan/memory_bound.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Plan plan_of(const layout::Example& example) {
  return lay_out(example.network, example.path, example.slicing, {}, {.gang_size = 3}).plan.value();
}

template <typename Action>
Action& last(Plan& plan) {
  auto operation = plan.program.operations.rbegin();
  while (!std::holds_alternative<Action>(operation->action)) ++operation;
  return std::get<Action>(operation->action);
}

void expect_refused(const Plan& plan, const std::string& rule) {
  EXPECT_THAT([&] { decode_plan(encode_plan(plan)); }, ThrowsMessage<Corrupt>(HasSubstr(rule)));
}

class CheckPlan : public testing::Test {
 protected:
  Plan strip = plan_of(layout::strip_example(4, 6, 4));
  Plan chain = plan_of(layout::chain_example(2, 12));
};

TEST_F(CheckPlan, DecodingGivesBackWhatWasEncoded) {
  EXPECT_EQ(encode_plan(decode_plan(encode_plan(strip))), encode_plan(strip));
}

TEST_F(CheckPlan, NamesAnUnknownFormat) {
  std::string bytes = encode_plan(strip);
  bytes[0] = 99;
  EXPECT_THAT([&] { decode_plan(bytes); }, ThrowsMessage<Corrupt>(HasSubstr("format 99")));
}

TEST_F(CheckPlan, RefusesALeafLoadedTwice) {
  last<Load>(strip).leaf = 0;
  expect_refused(strip, "loaded twice");
}

TEST_F(CheckPlan, RefusesASumThatIsLeftOut) {
  last<Phase>(strip).steps.back().summed.pop_back();
  expect_refused(strip, "wrong modes");
}

TEST_F(CheckPlan, RefusesASumThatComesTooEarly) {
  strip.network.inputs.back().push_back(0);
  expect_refused(strip, "while another tensor has it");
}

TEST_F(CheckPlan, RefusesValuesThatOverlap) {
  const Phase& phase = last<Phase>(strip);
  std::vector<Value>& values = strip.program.values;
  values[phase.result].offset = values[phase.steps.back().operand].offset;
  expect_refused(strip, "overlap");
}

TEST_F(CheckPlan, RefusesASmallWorkspace) {
  strip.program.workspace_elements /= 2;
  expect_refused(strip, "workspace");
}

TEST_F(CheckPlan, RefusesBlocksThatAreNotMatrices) {
  std::ranges::reverse(chain.program.values[last<Multiply>(chain).left].modes);
  expect_refused(chain, "not matrices");
}

TEST_F(CheckPlan, RefusesAWrongNumberOfSlices) {
  strip.slices = 2;
  expect_refused(strip, "slices");
}

// The checksum is made anew, so that the damage reaches the rules.
TEST_F(CheckPlan, SurvivesAnyDamagedRecord) {
  std::mt19937 random(1);
  for (unsigned seed = 0; seed < 200; ++seed) {
    const std::string sound = encode_plan(plan_of(layout::random_example(seed)));
    for (int trial = 0; trial < 200; ++trial) {
      std::string record(checked_record(std::string_view(sound).substr(1)));
      record[random() % record.size()] = static_cast<char>(random() % (trial % 2 ? 256 : 8));
      const Checksum sum = checksum(bytes_of(record));
      record.append(reinterpret_cast<const char*>(&sum), sizeof sum);
      try {
        bound_memory(decode_plan(sound.front() + record).program, 3);
      } catch (const Corrupt&) {
        // As it should be, unless the damage gave another valid plan.
      }
    }
  }
}

}  // namespace
}  // namespace harrow
