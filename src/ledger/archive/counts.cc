#include "ledger/archive/counts.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/users/tokens.h"

namespace harrow::archive {
namespace {

struct Kind {
  std::uint64_t Numbers::*number;
  const char* noun;
};

constexpr std::array<Kind, 4> kKinds{{{&Numbers::jobs, "job"},
                                      {&Numbers::ends, "job outcome"},
                                      {&Numbers::deletions, "deletion"},
                                      {&Numbers::tokens, "token"}}};

Numbers excess(Numbers numbers, const Numbers& over) {
  for (const auto& [number, noun] : kKinds)
    numbers.*number -= std::min(numbers.*number, over.*number);
  return numbers;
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
            .tokens = keys_under(token_key({}))};
  }

  // A mark does not say which change of its subject is due, so it stands for each.
  Numbers due() {
    const std::uint64_t jobs = jobs_under(kDue + Subject(kJobKind));
    return {jobs, jobs, jobs, keys_under(kDue + Subject(kTokenKind))};
  }

 private:
  std::uint64_t keys_under(const std::string& prefix, const std::string& from = "") {
    const Page page = ledger_.read_page({prefix, from, 1, revision_});
    if (revision_ == 0) revision_ = page.revision;
    return page.total;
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
  const Numbers archived = excess(all, counter.due());
  return {below, archived};
}

std::string describe_missing(Ledger& ledger, const std::vector<Counts>& earlier) {
  Numbers most;
  for (const Counts& counts : earlier) {
    const Numbers missing = excess(counts.at_least, Counter(ledger, counts.below).in_ledger());
    for (const auto& [number, noun] : kKinds)
      most.*number = std::max(most.*number, missing.*number);
  }
  std::vector<std::string> words;
  for (const auto& [number, noun] : kKinds) {
    if (most.*number > 0) words.push_back(format_count(most.*number, noun));
  }
  return fmt::format("{}", fmt::join(words, ", "));
}

}  // namespace harrow::archive
