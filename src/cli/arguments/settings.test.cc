#include "cli/arguments/settings.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace harrow {
namespace {

TEST(Settings, BecomeWordsInTheOrderOfTheFile) {
  const std::string text =
      "\xef\xbb\xbf"
      "voters = [ # all]\r\n \"a\", # one\n 'c]',\n]\n"
      "host = \"rack#0, \\u00e9\" # \"c\"\r\n"
      "'numbers' = [1_000, +4, 0x1_0, 1e1_0, 0.5, '1_0']\n"
      "rejoin = true";
  const std::vector<Setting> expected{{"voters", {"a", "c]"}},
                                      {"host", {"rack#0, é"}},
                                      {"numbers", {"1000", "4", "16", "10000000000", "0.5", "1_0"}},
                                      {"rejoin", {"true"}}};
  EXPECT_EQ(parse_settings(text, "f"), expected);
}

TEST(Settings, WhatCouldBeMisreadIsRefused) {
  for (const char* text : {"a = 1\nb = 2\n\"a\" = 1", "a = \"b\nc = \"d\"", "a = b\"", "a = [1",
                           "a = [1\nb = 2", "a = [1] 2", "a b", "= 1", "a = \"\\q\"", "a = \"\\",
                           "host = rack#1", "[node]\nid = 'a'", "a = [[1]]", "id = 2027-01-08"}) {
    EXPECT_THROW(parse_settings(text, "f"), Refused) << text;
  }
}

}  // namespace
}  // namespace harrow
