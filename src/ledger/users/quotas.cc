#include "ledger/users/quotas.h"

#include <algorithm>

#include "ledger/archive/keys.h"
#include "ledger/calls.h"
#include "ledger/entries.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "ledger/users/storage.h"

namespace harrow {
namespace {

// Written with each of the user's jobs. While it is unchanged, their number can only have fallen.
std::string fence_key(const std::string& user) {
  return "users/fence/" + user;
}

// Calls `claim`. If that refuses, what took the room may be this same submission.
template <typename Claim>
std::optional<JobId> unless_made_already(Ledger& ledger, const NewJob& job, Claim claim) try {
  claim();
  return std::nullopt;
} catch (const Refused&) {
  const std::string& user = job.record.owner;
  if (const auto earlier = find_job_by_key(ledger, user, job.idempotency_key)) return earlier;
  if (const auto earlier = find_job_by_call(ledger, user, job.call)) return earlier;
  throw;
}

// It takes no place in the queue, and no room on the disks.
std::optional<JobId> create_finished_job(Ledger& ledger, const NewJob& job, const TokenId& token,
                                         Transaction with) {
  const std::optional<Entry> entry = ledger.get(token_key(token));
  const auto record = decode_entry<TokenRecord>(entry);
  if (!record || record->revoked_at) return std::nullopt;
  with.conditions.push_back(unchanged(token_key(token), entry));
  return create_job(ledger, job, std::move(with));
}

}  // namespace

std::string quota_key(const std::string& user) {
  return "users/quota/" + user;
}

std::string quota_version_key(const std::string& user) {
  return "users/quota-version/" + user;
}

Quota quota_in(const std::optional<Entry>& entry) {
  return decode_entry<Quota>(entry).value_or(Quota{});
}

Quota read_quota(Ledger& ledger, const std::string& user) {
  return quota_in(ledger.get(quota_key(user)));
}

Quota change_quota(Ledger& ledger, const std::string& user,
                   const std::function<void(Quota&)>& change, const std::string& call) {
  const std::string key = quota_key(user);
  const archive::Subject subject = archive::kQuotaKind + user;
  while (!was_served(ledger, call)) {
    const Reads reads = ledger.get_all({key, quota_version_key(user), archive::kCalls + subject});
    const std::optional<Entry>& entry = reads[0];
    const auto version = std::max(decode_entry<std::uint64_t>(reads[1]).value_or(1) + 1,
                                  static_cast<std::uint64_t>(wall_now().count() * 1000));
    Quota quota = quota_in(entry);
    change(quota);
    const Transaction update{.conditions = {unchanged(key, entry)},
                             .puts = {{key, encode(quota)},
                                      {fence_key(user), ""},
                                      {quota_version_key(user), encode(version)},
                                      archive::due_mark(subject)}};
    Transaction claimed = claiming(call, update);
    if (!call.empty()) archive_claim(subject, reads[2], claimed);
    if (ledger.commit_or_throw(claimed).committed()) return quota;
  }
  return read_quota(ledger, user);
}

std::size_t count_unfinished_jobs(Ledger& ledger) {
  return ledger.read_page({.prefix = job_keys::kQueue, .limit = 1}).total;
}

void require_room_in_queue(Ledger& ledger, std::size_t limit,
                           const std::optional<std::string>& user) {
  const std::size_t jobs = count_unfinished_jobs(ledger), free = limit - std::min(limit, jobs);
  if (jobs < free) return;
  const std::size_t own = user ? count_unfinished_jobs_of(ledger, *user) : 0;
  if (own < free || (user && own == 0 && jobs < 2 * limit)) return;
  throw NoRoomYet(
      "the cluster has {} unfinished jobs, and takes at most {}{}; submit again when some have "
      "ended",
      jobs, limit,
      free == 0
          ? ""
          : fmt::format(", and {} has {} of them, which is no fewer than are free", *user, own));
}

std::size_t count_unfinished_jobs_of(Ledger& ledger, const std::string& user) {
  return std::ranges::count(read_unfinished_jobs(ledger), user,
                            [](const auto& job) { return job.second; });
}

std::optional<JobId> require_room_for_job(Ledger& ledger, const std::string& user,
                                          const std::string& idempotency_key) {
  const std::uint64_t limit = read_quota(ledger, user).jobs;
  if (count_unfinished_jobs(ledger) < limit) return std::nullopt;  // Without reading the queue.
  const std::size_t jobs = count_unfinished_jobs_of(ledger, user);
  if (jobs < limit) return std::nullopt;
  // After counting, since the job that filled the quota may be this same submission.
  if (const auto earlier = find_job_by_key(ledger, user, idempotency_key)) return earlier;
  if (limit == 0) throw Refused("{} has a quota of 0 jobs; ask an administrator for more", user);
  throw NoRoomYet(
      "{} has {} unfinished jobs, and a quota of {}; submit again when some have ended, or ask an "
      "administrator for more",
      user, jobs, limit);
}

std::optional<JobId> require_storage_for_job(Ledger& ledger, const NewJob& job, Bytes capacity) {
  return unless_made_already(ledger, job, [&] { claim_storage(ledger, job, capacity); });
}

std::optional<JobId> create_users_job(Ledger& ledger, const NewJob& job, const TokenId& token,
                                      const Transaction& with, Bytes capacity) {
  const std::string& user = job.record.owner;
  if (job.finish) return create_finished_job(ledger, job, token, with);
  const std::string fence = fence_key(user);
  for (std::optional<Revision> tried;;) {
    const auto entries = ledger.get_all({fence, token_key(token)});
    const auto record = decode_entry<TokenRecord>(entries[1]);
    if (!record || record->revoked_at) return std::nullopt;
    const Revision seen = revision_of(entries[0]);
    // Neither of our own conditions failed, so one of the caller's did.
    if (std::exchange(tried, seen) == seen) throw not_accepted(job.record.id);

    Transaction fenced = with;
    std::optional<JobId> earlier;
    const auto claim = [&] {
      earlier = require_room_for_job(ledger, user, job.idempotency_key);
      if (!earlier) fenced.puts.push_back(claim_storage(ledger, job, capacity));
    };
    if (const auto same = unless_made_already(ledger, job, claim)) return same;
    if (earlier) return earlier;
    fenced.conditions.push_back(modified_at(fence, seen));
    fenced.conditions.push_back(unchanged(token_key(token), entries[1]));
    fenced.puts.push_back({fence, ""});
    if (auto created = try_to_create_job(ledger, job, std::move(fenced))) return created;
  }
}

}  // namespace harrow
