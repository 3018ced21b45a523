#include "ledger/archive/counts.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/users/quotas.h"
#include "ledger/users/tokens.h"

namespace harrow::archive {
namespace {

struct Kind {
  std::uint64_t Numbers::*number;
  const char* noun;
};

constexpr std::array<Kind, 5> kKinds{{{&Numbers::jobs, "job"},
                                      {&Numbers::ends, "job outcome"},
                                      {&Numbers::deletions, "deletion"},
                                      {&Numbers::tokens, "token"},
                                      {&Numbers::revocations, "revocation"}}};

Numbers excess(Numbers numbers, const Numbers& over) {
  for (const auto& [number, noun] : kKinds)
    numbers.*number -= std::min(numbers.*number, over.*number);
  return numbers;
}

std::uint64_t count_revocation(const Entry& token) {
  return decode<TokenRecord>(token.value).revoked_at.has_value();
}

std::uint64_t version_in(const Entry& entry) {
  return decode<std::uint64_t>(entry.value);
}

// Counts keys, all at one revision.
class Counter {
 public:
  Counter(Ledger& ledger, JobId below) : ledger_(ledger), below_(std::move(below)) {}

  Numbers in_ledger() {
    const std::uint64_t deletions = jobs_under(job_keys::deleted({}));
    return {.jobs = jobs_under(job_keys::kRecords) + deletions,
            .ends = jobs_under(job_keys::kEnds) + deletions,
            .deletions = deletions,
            .tokens = keys_under(token_key({})),
            .revocations = sum_under(token_key({}), count_revocation),
            .quota_versions = sum_under(quota_version_key(""), version_in)};
  }

  // A mark does not say which change of its subject is due, so it stands for each.
  Numbers due() {
    const std::uint64_t jobs = jobs_under(kDue + Subject(kJobKind));
    const std::uint64_t tokens = keys_under(kDue + Subject(kTokenKind));
    return {jobs, jobs, jobs, tokens, tokens};
  }

  bool a_quota_is_due() { return keys_under(kDue + Subject(kQuotaKind)) > 0; }

 private:
  std::uint64_t keys_under(const std::string& prefix, const std::string& from = "") {
    const Page page = ledger_.read_page({prefix, from, 1, revision_});
    if (revision_ == 0) revision_ = page.revision;
    return page.total;
  }

  // After a count, which has fixed the revision.
  std::uint64_t sum_under(const std::string& prefix, std::uint64_t (*number_in)(const Entry&)) {
    constexpr std::size_t kEntriesPerPage = 128;
    std::uint64_t sum = 0;
    for (std::string from;;) {
      const Page page = ledger_.read_page({prefix, from, kEntriesPerPage, revision_});
      for (const Entry& entry : page.entries) sum += number_in(entry);
      if (!page.more) return sum;
      from = page.entries.back().key + '\0';
    }
  }

  std::uint64_t jobs_under(const std::string& prefix) {
    const std::uint64_t all = keys_under(prefix);
    return all == 0 ? 0 : all - keys_under(prefix, prefix + below_.value);
  }

  Ledger& ledger_;
  const JobId below_;
  Revision revision_ = 0;
};

}  // namespace

Counts count_archived(Ledger& ledger) {
  const JobId below = new_job_id(ledger);
  Counter counter(ledger, below);
  const Numbers all = counter.in_ledger();
  Numbers archived = excess(all, counter.due());
  if (counter.a_quota_is_due()) archived.quota_versions = 0;
  return {below, archived};
}

std::string describe_missing(Ledger& ledger, const std::vector<Counts>& earlier) {
  Numbers most;
  bool lacks_quota = false;
  for (const Counts& counts : earlier) {
    const Numbers found = Counter(ledger, counts.below).in_ledger();
    const Numbers missing = excess(counts.at_least, found);
    lacks_quota |= found.quota_versions < counts.at_least.quota_versions;
    for (const auto& [number, noun] : kKinds)
      most.*number = std::max(most.*number, missing.*number);
  }
  std::vector<std::string> words;
  for (const auto& [number, noun] : kKinds) {
    if (most.*number > 0) words.push_back(format_count(most.*number, noun));
  }
  if (lacks_quota) words.emplace_back("1 change of a quota");
  return fmt::format("{}", fmt::join(words, ", "));
}

}  // namespace harrow::archive
