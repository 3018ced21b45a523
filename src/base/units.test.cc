#include "base/units.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace harrow {
namespace {

TEST(Units, ReadsBinaryAndDecimalSizes) {
  EXPECT_EQ(parse_bytes("128MiB"), 128 * MiB);
  EXPECT_EQ(parse_bytes("1.5 GiB"), 1536 * MiB);
  EXPECT_EQ(parse_bytes("256GB"), 256'000'000'000u);
}

TEST(Units, RefusesWhatIsNotASize) {
  for (const char* text : {"", "MiB", "-1MiB", "12 parsecs", "nan", "1e30GB"}) {
    EXPECT_THROW(parse_bytes(text), Refused) << text;
  }
}

TEST(Units, PrintsThreeDigits) {
  EXPECT_EQ(format_bytes(9.1 * GiB), "9.1 GiB");
  EXPECT_EQ(format_bytes(1000 * MiB), "1000 MiB");
}

TEST(Units, CountsOneThingInTheSingular) {
  EXPECT_EQ(format_count(1, "node"), "1 node");
  EXPECT_EQ(format_count(0, "node"), "0 nodes");
}

}  // namespace
}  // namespace harrow
