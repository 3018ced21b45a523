#include "cli/doctor/host_checks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace harrow::doctor {
namespace {

using testing::HasSubstr;

TEST(Doctor, WarnsOfAProcessorWithoutVectorInstructions) {
  hwy::SetSupportedTargetsForTest(HWY_BASELINE_SCALAR);
  const Finding finding = check_vector_instructions();
  hwy::SetSupportedTargetsForTest(0);
  EXPECT_EQ(finding.health, Health::kWarning);
  EXPECT_THAT(finding.remedy, HasSubstr("-cpu host"));
}

TEST(Doctor, WarnsOfABlasKernelThatIsOlderThanTheProcessor) {
  EXPECT_EQ(judge_blas("Prescott", 4, 10e9).health, Health::kWarning);
  EXPECT_THAT(judge_blas("Haswell", 8, 40e9).remedy, HasSubstr("OPENBLAS_CORETYPE"));
  EXPECT_EQ(judge_blas("Zen", 4, 40e9).health, Health::kOk);
  EXPECT_EQ(judge_blas("SkylakeX", 8, 70e9).health, Health::kOk);
}

}  // namespace
}  // namespace harrow::doctor
