#include "ledger/users/ledger_share.h"

#include <algorithm>

#include "ledger/entries.h"
#include "ledger/jobs/keys.h"
#include "ledger/users/tunables.h"

namespace harrow {
namespace {

std::size_t count_keys(Ledger& ledger, const std::string& prefix) {
  return ledger.read_page({.prefix = prefix, .limit = 1}).total;
}

}  // namespace

Bytes share_of_ledger(Bytes in_use, Bytes limit) {
  if (in_use <= limit / 2) return 0;
  const Bytes step = std::max<Bytes>(limit / kLedgerShareSteps, 1);
  return std::max(step, (limit - std::min(limit, in_use)) / step * step);
}

void require_share_for_job(Ledger& ledger, const std::string& user) {
  const auto share = decode_entry<Bytes>(ledger.get(kLedgerShareKey));
  if (!share) return;
  const std::size_t jobs = count_keys(ledger, job_keys::jobs_of(user));
  const Bytes held = jobs * kLedgerBytesPerJob +
                     count_keys(ledger, job_keys::calls_of(user)) * kLedgerBytesPerCall;
  if (held < *share) return;
  throw Refused(
      "the cluster's records are over half full, and the {} jobs that {} keeps count for {}, but "
      "one "
      "user may have only as much as is free, which is {}; delete finished jobs with `harrow "
      "delete`",
      jobs, user, format_bytes(held), format_bytes(*share));
}

void require_share_for_call(Ledger& ledger, const std::string& user) {
  const auto share = decode_entry<Bytes>(ledger.get(kLedgerShareKey));
  if (!share) return;
  const std::size_t calls = count_keys(ledger, job_keys::calls_of(user));
  if (calls * kLedgerBytesPerCall < *share) return;
  throw Refused(
      "the cluster's records are over half full, and have no more room for the submissions of {}, "
      "who has made {}; ask for the job by its id or its name",
      user, calls);
}

}  // namespace harrow
