#include "cli/arguments/toml.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace harrow {
namespace {

using Values = std::vector<std::string>;

Values values_of(const std::string& text) {
  const auto settings = parse_settings("first = 1\r\nx" + text + "\n'last'=2 # \"", "f");
  EXPECT_EQ(settings.size(), 3u);
  EXPECT_EQ(settings.back(), (Setting{"last", {"2"}}));
  return settings.at(1).values;
}

TEST(Toml, StringsKeepAllThatIsBetweenTheirQuotes) {
  EXPECT_EQ(values_of(R"( = "rack#0, [a] = 'b'" # "c")"), Values{"rack#0, [a] = 'b'"});
  EXPECT_EQ(values_of(R"( = '/a\#"b\')"), Values{R"(/a\#"b\)"});
  EXPECT_EQ(values_of(R"( = "\"\t\u00e9\u20ac\U0001F600\\")"), Values{"\"\té€😀\\"});
  EXPECT_EQ(values_of(" = \"\"\"\na#\\\n  \"b\"\"\"\""), Values{"a#\"b\""});
  EXPECT_EQ(values_of(" = '''a'b'''"), Values{"a'b"});
  EXPECT_EQ(values_of(" = \"\""), Values{""});
}

TEST(Toml, AListMayHaveManyLinesAndComments) {
  EXPECT_EQ(values_of(" = [ # all]\r\n \"a\", # one\n # \"b\",\n 'c]'\n ,\n] # end"),
            (Values{"a", "c]"}));
  EXPECT_EQ(values_of(" = []"), Values{});
}

TEST(Toml, NumbersAreGivenPlainly) {
  EXPECT_EQ(values_of(" = [1_000, +4, 0x1_0, 0o17, 0b11, 1e1_0, 0.5, 0, '1_0', 01_2, n_1]"),
            (Values{"1000", "4", "16", "15", "3", "1e10", "0.5", "0", "1_0", "01_2", "n_1"}));
}

TEST(Toml, WordsNeedNoQuotesListsNoBracketsAndFlagsNoValue) {
  EXPECT_EQ(values_of(" = 10.0.0.1:7411, b c # d"), (Values{"10.0.0.1:7411", "b", "c"}));
  EXPECT_EQ(values_of(" # on"), Values{"true"});
  EXPECT_EQ(parse_settings("; old\n[node]\nid = a", "f").at(0).name, "node.id");
}

TEST(Toml, AHashThatTouchesAWordIsRefusedUnlessTomlAllowsIt) {
  EXPECT_THROW(parse_settings("host = rack#1", "f"), Refused);
  EXPECT_EQ(values_of(" = [1_0#a\n, true#b\n, 'c'#d\n]"), (Values{"10", "true", "c"}));
}

TEST(Toml, WhatCouldBeMisreadIsRefused) {
  for (const char* text : {"a = 1\nb = 2\n\"a\" = 1", "a = \"b\nc = \"d\"", "a = b\"", "a = [1",
                           "a = [1\nb = 2", "a = [1] 2", "a b", "= 1", "a = \"\\q\"", "a = \"\\"}) {
    EXPECT_THROW(parse_settings(text, "f"), Refused) << text;
  }
}

}  // namespace
}  // namespace harrow
