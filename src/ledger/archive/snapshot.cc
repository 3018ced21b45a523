#include "ledger/archive/snapshot.h"

#include <algorithm>

#include "ledger/archive/closure.h"
#include "ledger/calls.h"
#include "ledger/jobs/keys.h"
#include "ledger/users/quotas.h"
#include "ledger/users/storage.h"

namespace harrow::archive {
namespace {

std::optional<std::string> name_in(const Subject& subject, std::string_view kind) {
  if (!subject.starts_with(kind)) return std::nullopt;
  return subject.substr(kind.size());
}

std::vector<std::string> keys_of(const Subject& subject) {
  if (subject == kClosure) return {kClosureStageKey};
  if (const auto user = name_in(subject, kQuotaKind)) {
    return {quota_key(*user), quota_version_key(*user), kCalls + subject};
  }
  if (const auto token = name_in(subject, kTokenKind)) return {token_key({*token})};
  const auto name = name_in(subject, kJobKind);
  if (!name) return {};
  const JobId job{*name};
  return {job_keys::record(job),      job_keys::idempotency_of(job),
          job_keys::storage(job),     job_keys::plan_hash(job),
          job_keys::fallback(job),    job_keys::end(job),
          job_keys::result_blob(job), job_keys::progress(job),
          job_keys::deleted(job),     kCalls + subject};
}

Stage stage_of(const Snapshot& snapshot) {
  const auto has = [&](const std::string& key) { return snapshot.entries.contains(key); };
  if (snapshot.entries.empty()) return kUnknown;
  if (snapshot.subject == kClosure) return decode<Stage>(snapshot.entries.begin()->second);
  if (const auto user = name_in(snapshot.subject, kQuotaKind)) {
    return record_at<Stage>(snapshot, quota_version_key(*user)).value_or(kCreated);
  }
  if (const auto job = name_in(snapshot.subject, kJobKind)) {
    if (has(job_keys::deleted({*job}))) return kDeleted;
    return has(job_keys::end({*job})) ? kEnded : kCreated;
  }
  return decode<TokenRecord>(snapshot.entries.begin()->second).revoked_at ? kEnded : kCreated;
}

Claims claims_in(const Snapshot& snapshot) {
  return record_at<Claims>(snapshot, kCalls + snapshot.subject).value_or(Claims{});
}

// Of an unfinished job's submission, leaves and plans. They are named by its other entries.
std::vector<std::string> input_keys_of(const Snapshot& snapshot) {
  const auto name = name_in(snapshot.subject, kJobKind);
  if (!name || snapshot.stage != kCreated) return {};
  const JobId job{*name};
  std::set plans{Digest::from_hex(snapshot.entries.at(job_keys::plan_hash(job)))};
  if (const auto second = record_at<Fallback>(snapshot, job_keys::fallback(job))) {
    plans.insert(second->plan);
  }
  const auto progress = record_at<Progress>(snapshot, job_keys::progress(job)).value_or(Progress{});
  for (const Attempt& kept : progress.kept) plans.insert(kept.plan);
  std::vector<std::string> keys;
  if (record_at<JobRecord>(snapshot, job_keys::record(job)).value_or(JobRecord{}).submission) {
    keys.push_back(job_keys::submission_blob(job));
  }
  for (const Digest& plan : plans) {
    keys.insert(keys.end(), {job_keys::leaves_blob(job, plan), job_keys::plan_blob(job, plan)});
  }
  return keys;
}

// Reads each subject's keys into its snapshot, all at one revision. False if any is absent.
template <typename KeysOf>
bool read_into(std::vector<Standing>& standings, Ledger& ledger, KeysOf wanted) {
  std::vector<std::string> keys;
  std::vector<Standing*> owners;
  for (Standing& standing : standings) {
    std::ranges::move(wanted(standing.snapshot), std::back_inserter(keys));
    owners.resize(keys.size(), &standing);
  }
  if (keys.empty()) return true;
  bool whole = true;
  auto next = owners.begin();
  for (std::optional<Entry>& entry : ledger.get_all(std::move(keys))) {
    Standing& owner = **next++;
    if (!entry) {
      whole = false;
    } else if (entry->key.starts_with(kDue)) {
      owner.due = entry->modified;
    } else if (entry->key.starts_with(kStale)) {
      owner.stale = entry->modified;
    } else {
      owner.snapshot.entries[entry->key] = std::move(entry->value);
    }
  }
  return whole;
}

JobId turn_of(const JobId& job, const std::optional<KeyOfJob>& key) {
  return key ? std::max(job, key->turn) : job;
}

// A key is free again once its job is deleted, so of two jobs that have had it, the later keeps it.
// False if that is not `job`.
bool reclaim_key(Ledger& ledger, const KeyOfJob& key, const std::optional<Entry>& holder,
                 const JobId& job, Transaction& change) {
  if (holder && holder->value != job.value) {
    const JobId rival{holder->value};
    const auto as_held = decode_entry<KeyOfJob>(ledger.get(job_keys::idempotency_of(rival)));
    if (turn_of(rival, as_held) > turn_of(job, key)) return false;
    change.deletes.push_back(job_keys::idempotency_of(rival));
  }
  change.conditions.push_back(unchanged(key.key, holder));
  change.puts.push_back({key.key, job.value});
  return true;
}

// All that a job needs besides the entries of its snapshot.
Transaction surroundings_of(Ledger& ledger, const JobId& job,
                            const std::optional<Entry>& key_holder, const Snapshot& present,
                            Snapshot& wanted) {
  Transaction change = wanted.stage == kCreated ? Transaction{} : dropping_work(job);
  const auto record = record_at<JobRecord>(wanted, job_keys::record(job));
  if (!record) {
    if (const auto former = record_at<JobRecord>(present, job_keys::record(job))) {
      const auto key = record_at<KeyOfJob>(present, job_keys::idempotency_of(job));
      std::ranges::move(lasting_keys_of(job, former->owner, key),
                        std::back_inserter(change.deletes));
    }
    return change;
  }
  if (wanted.stage == kCreated) {
    change.puts = queueing(*record);
    wanted.entries.erase(job_keys::progress(job));
  }
  if (present.stage == kEnded && !wanted.entries.contains(job_keys::result_blob(job))) {
    change.deletes.push_back(job_keys::result_blob(job));
  }
  change.puts.push_back({job_keys::jobs_of(record->owner) + job.value, ""});
  change.puts.push_back(recounting_storage(record->owner));
  const auto key = record_at<KeyOfJob>(wanted, job_keys::idempotency_of(job));
  if (key && !reclaim_key(ledger, *key, key_holder, job, change)) {
    wanted.entries.erase(job_keys::idempotency_of(job));
  }
  return change;
}

// Of two puts of one key, that of `more` stands.
void merge(Transaction& change, const Transaction& more) {
  for (const Put& put : more.puts) {
    std::erase_if(change.puts, [&](const Put& earlier) { return earlier.key == put.key; });
    change.puts.push_back(put);
  }
  std::ranges::copy(more.conditions, std::back_inserter(change.conditions));
  std::ranges::copy(more.deletes, std::back_inserter(change.deletes));
  std::ranges::copy(more.prefix_deletes, std::back_inserter(change.prefix_deletes));
}

// It changes nothing if the ledger has come as far as all of them.
Transaction putting_back(Ledger& ledger, std::span<const Snapshot> snapshots) {
  std::vector<std::string> keys;
  for (const Snapshot& snapshot : snapshots) {
    std::ranges::move(keys_of(snapshot.subject), std::back_inserter(keys));
    if (const auto key = idempotency_key_in(snapshot)) keys.push_back(*key);
  }
  const Reads reads = ledger.get_all(keys);
  auto next = reads.begin();
  Transaction all;
  std::string newest_job;
  for (Snapshot wanted : snapshots) {
    Snapshot present{wanted.subject};
    Transaction change{.puts = {due_mark(wanted.subject), {kRestoredKey, ""}}};
    for (const std::string& key : keys_of(wanted.subject)) {
      const std::optional<Entry>& entry = *next++;
      if (entry) present.entries[key] = entry->value;
      change.conditions.push_back(unchanged(key, entry));
    }
    const std::optional<Entry> key_holder = idempotency_key_in(wanted) ? *next++ : std::nullopt;
    if (change.conditions.empty()) continue;
    present.stage = stage_of(present);
    if (!is_ahead(wanted, present)) continue;
    for (auto& [key, value] : claims_in(wanted)) change.puts.push_back({key, value});
    if (const auto job = name_in(wanted.subject, kJobKind)) {
      const auto key = record_at<KeyOfJob>(wanted, job_keys::idempotency_of({*job}));
      newest_job = std::max(newest_job, turn_of({*job}, key).value);
      // A running job writes its progress all the time, and that decides nothing here.
      std::erase_if(change.conditions,
                    [&](const Condition& one) { return one.key == job_keys::progress({*job}); });
      merge(change, surroundings_of(ledger, {*job}, key_holder, present, wanted));
    }
    if (wanted.subject == kClosure) merge(change, closure_at(wanted.stage));
    for (auto& [key, value] : wanted.entries) change.puts.push_back({key, std::move(value)});
    merge(all, change);
  }
  if (!newest_job.empty()) keep_new_ids_above(ledger, {newest_job});
  return all;
}

}  // namespace

// A failure is told before it is archived, so it replaces nothing. Nor does one result replace
// another: the first may never have been confirmed, and its files may be gone.
bool is_ahead(const Snapshot& snapshot, const Snapshot& present) {
  const auto job = name_in(snapshot.subject, kJobKind);
  if (!job || snapshot.stage != kEnded || present.stage != kEnded) {
    return snapshot.stage > present.stage;
  }
  const auto first = decode<JobEnd>(snapshot.entries.at(job_keys::end({*job})));
  const auto second = decode<JobEnd>(present.entries.at(job_keys::end({*job})));
  if (first.state == second.state || first.state == JobState::kFailed) return false;
  return second.state == JobState::kFailed || first.ended_at < second.ended_at;
}

std::vector<std::string> keys_of_standing(const Subject& subject) {
  std::vector<std::string> keys = keys_of(subject);
  keys.insert(keys.end(), {kDue + subject, kStale + subject});
  return keys;
}

std::vector<Standing> read_standings(Ledger& ledger, const std::vector<Subject>& subjects) {
  const auto keys_and_marks_of = [](const Snapshot& one) { return keys_of_standing(one.subject); };
  // The second read fails if a job has fallen back or ended since the first. It does each once.
  for (std::size_t attempt = 0; attempt <= 2 * subjects.size(); ++attempt) {
    std::vector<Standing> standings;
    standings.reserve(subjects.size());
    for (const Subject& subject : subjects) standings.push_back({{subject}});
    read_into(standings, ledger, keys_and_marks_of);
    for (Standing& standing : standings) standing.snapshot.stage = stage_of(standing.snapshot);
    if (read_into(standings, ledger, input_keys_of)) return standings;
  }
  throw Corrupt("an unfinished job has no leaves or no plan, from {} on", subjects.front());
}

std::vector<Subject> list_subjects(Ledger& ledger, const Subject& after, std::size_t limit) {
  // Deleted jobs follow the others, so that one which is deleted meanwhile is not missed.
  const std::vector<std::pair<std::string, std::string>> sources{{kClosure, kClosureStageKey},
                                                                 {kJobKind, job_keys::kRecords},
                                                                 {kJobKind, job_keys::deleted({})},
                                                                 {kQuotaKind, quota_key("")},
                                                                 {kTokenKind, token_key({})}};
  std::set<Subject> found;
  for (const auto& [kind, prefix] : sources) {
    const auto name = name_in(after, kind);
    if (!name && kind < after) continue;
    const Page page = ledger.read_page({prefix, name ? prefix + *name + '\0' : "", limit});
    for (const Entry& entry : page.entries) found.insert(kind + entry.key.substr(prefix.size()));
  }
  std::vector<Subject> subjects(found.begin(), found.end());
  subjects.resize(std::min(limit, subjects.size()));
  return subjects;
}

bool put_back(Ledger& ledger, const Snapshot& snapshot) {
  while (true) {
    const Transaction change = putting_back(ledger, {&snapshot, 1});
    if (change.only_reads()) return false;
    if (ledger.commit_or_throw(change).committed()) return true;
  }
}

void put_back_all(Ledger& ledger, std::span<const Snapshot> snapshots) {
  constexpr std::size_t kAtOnce = 64;
  while (!snapshots.empty()) {
    // Two jobs that have had one idempotency key cannot share a transaction.
    std::set<std::string> claimed;
    std::size_t count = 0;
    for (; count < std::min(kAtOnce, snapshots.size()); ++count) {
      const auto key = idempotency_key_in(snapshots[count]);
      if (key && !claimed.insert(*key).second) break;
    }
    const Transaction change = putting_back(ledger, snapshots.first(count));
    if (!ledger.commit_or_throw(change).committed()) continue;
    snapshots = snapshots.subspan(count);
  }
}

bool try_to_put_back(Ledger& ledger, std::span<const Snapshot> snapshots, const Transaction& with) {
  Transaction change = putting_back(ledger, snapshots);
  if (change.only_reads()) return true;
  merge(change, with);
  return ledger.commit_or_throw(change).committed();
}

std::optional<std::string> idempotency_key_in(const Snapshot& snapshot) {
  const auto job = name_in(snapshot.subject, kJobKind);
  const auto key =
      job ? record_at<KeyOfJob>(snapshot, job_keys::idempotency_of({*job})) : std::nullopt;
  return key ? std::optional(key->key) : std::nullopt;
}

void check_snapshot(const Snapshot& snapshot) {
  const auto job = name_in(snapshot.subject, kJobKind);
  const auto has = [&](const std::string& key) { return snapshot.entries.contains(key); };
  const auto require = [&](bool holds) {
    if (!holds) throw Corrupt("the record of {:.80} is malformed", snapshot.subject);
  };
  const std::vector<std::string> keys = keys_of(snapshot.subject);
  require(snapshot.subject != kClosure);
  require(!keys.empty() && snapshot.stage != kUnknown && stage_of(snapshot) == snapshot.stage);
  if (job) {
    const auto key = record_at<KeyOfJob>(snapshot, job_keys::idempotency_of({*job}));
    require(is_job_id({*job}) && is_job_id(turn_of({*job}, key)));
  }
  if (job && snapshot.stage != kDeleted) {
    require(
        record_at<JobRecord>(snapshot, job_keys::record({*job})).value_or(JobRecord{}).id.value ==
        *job);
    require(snapshot.stage != kCreated || has(job_keys::plan_hash({*job})));
  }
  const Claims claims = claims_in(snapshot);
  require(claims.size() <= kArchivedClaims);
  for (const auto& [key, value] : claims)
    require(key.starts_with(job ? "jobs/call/" : "users/call/"));
  const std::vector<std::string> inputs = input_keys_of(snapshot);
  require(std::ranges::all_of(inputs, has));
  require(snapshot.entries.size() == std::ranges::count_if(keys, has) + inputs.size());
}

}  // namespace harrow::archive
