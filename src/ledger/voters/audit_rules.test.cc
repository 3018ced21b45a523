#include "ledger/voters/audit_rules.h"

#include <gtest/gtest.h>

#include <cctype>
#include <string>

namespace harrow {
namespace {

// A letter for each voter's content, a capital if it fails its checksums. '-' could not be audited,
// '<' counts revisions otherwise, and '/' was compacted meanwhile.
std::vector<Finding> findings_of(std::string_view letters) {
  std::vector<Finding> findings;
  for (const char letter : letters) {
    Finding& finding = findings.emplace_back(MemberId{findings.size()});
    if (letter == '-') continue;
    const std::uint32_t hash = std::isalpha(letter) ? std::tolower(letter) : 'a';
    finding.content = {letter == '<' ? 8u : 9u, {letter == '/', hash}};
    finding.damaged = std::isupper(letter);
  }
  return findings;
}

// For each: sound, diverged, or neither.
std::string judged(const std::vector<Finding>& findings, bool last_resort = false) {
  const Judgement judgement = judge(findings, 3, last_resort);
  std::string letters;
  for (const Finding& finding : findings) {
    const MemberId id = finding.member;
    letters += judgement.sound.contains(id) ? 's' : judgement.diverged.contains(id) ? 'd' : '?';
  }
  return letters;
}

TEST(AuditRules, ThoseWhoDifferFromThreeOnTheSameHistoryHaveDiverged) {
  EXPECT_EQ(judged(findings_of("abaca")), "sdsds");
  EXPECT_EQ(judged(findings_of("a<a/a")), "sds?s");
  EXPECT_FALSE(is_disputed(findings_of("aa/-")));
}

TEST(AuditRules, FewerThanThreeProveNothing) {
  for (const char* letters : {"abc--", "aab--", "aabb-", "aa---"}) {
    EXPECT_EQ(judged(findings_of(letters)), "?????") << letters;
  }
}

TEST(AuditRules, ALearnerIsJudgedButIsNoWitness) {
  std::vector<Finding> findings = findings_of("aabba");
  findings.back().votes = false;
  EXPECT_EQ(judged(findings), "?????");
  findings = findings_of("aaab");
  findings.back().votes = false;
  EXPECT_EQ(judged(findings), "sssd");
}

TEST(AuditRules, CopiesOfProvenDamageOutvoteNobody) {
  EXPECT_EQ(judged(findings_of("AAAbb")), "ddd??");
  EXPECT_EQ(judged(findings_of("AAAbb"), true), "dddss");
  EXPECT_EQ(judged(findings_of("AAABB"), true), "?????");
}

TEST(AuditRules, NorDoCopiesWhoseEntriesCouldNotBeRead) {
  std::vector<Finding> findings = findings_of("aaabb");
  findings[0].unread = findings[1].unread = findings[2].unread = true;
  EXPECT_EQ(judged(findings), "?????");
  EXPECT_EQ(judged(findings, true), "?????");
  findings[2].unread = false;
  findings[3].unread = findings[4].unread = true;
  EXPECT_EQ(judged(findings), "sssdd");
}

TEST(AuditRules, DamageThatAllShareIsOverlookedOnlyOnceAllAreHeard) {
  EXPECT_EQ(judged(findings_of("ABAAA")), "sdsss");
  EXPECT_EQ(judged(findings_of("ABACA")), "sdsds");
  for (const char* letters : {"AAAB-", "AABCD"}) {
    EXPECT_EQ(judged(findings_of(letters), true), "?????") << letters;
  }
}

TEST(AuditRules, EvenTheLastResortNeverGuesses) {
  EXPECT_EQ(judged(findings_of("aab--"), true), "ssd??");
  EXPECT_EQ(judged(findings_of("ABc--"), true), "dds??");
  EXPECT_EQ(judged(findings_of("Abc--"), true), "d????");
  for (const char* letters : {"abc--", "aabb-", "abab-", "a----"}) {
    EXPECT_EQ(judged(findings_of(letters), true), "?????") << letters;
  }
}

}  // namespace
}  // namespace harrow
