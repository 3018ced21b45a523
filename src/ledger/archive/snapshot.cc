#include "ledger/archive/snapshot.h"

#include <algorithm>

#include "ledger/jobs/keys.h"
#include "ledger/users/quotas.h"
#include "ledger/users/storage.h"

namespace harrow::archive {
namespace {

std::optional<std::string> name_in(const Subject& subject, std::string_view kind) {
  if (!subject.starts_with(kind)) return std::nullopt;
  return subject.substr(kind.size());
}

template <typename Record>
std::optional<Record> record_at(const Snapshot& snapshot, const std::string& key) {
  const auto entry = snapshot.entries.find(key);
  if (entry == snapshot.entries.end()) return std::nullopt;
  return decode<Record>(entry->second);
}

std::vector<std::string> keys_of(const Subject& subject) {
  if (const auto user = name_in(subject, kQuotaKind)) {
    return {quota_key(*user), quota_version_key(*user)};
  }
  if (const auto token = name_in(subject, kTokenKind)) return {token_key({*token})};
  const auto name = name_in(subject, kJobKind);
  if (!name) return {};
  const JobId job{*name};
  return {job_keys::record(job),      job_keys::idempotency_of(job), job_keys::storage(job),
          job_keys::plan_hash(job),   job_keys::fallback(job),       job_keys::end(job),
          job_keys::result_blob(job), job_keys::progress(job),       job_keys::deleted(job)};
}

Stage stage_of(const Snapshot& snapshot) {
  const auto has = [&](const std::string& key) { return snapshot.entries.contains(key); };
  if (snapshot.entries.empty()) return kUnknown;
  if (const auto user = name_in(snapshot.subject, kQuotaKind)) {
    return record_at<Stage>(snapshot, quota_version_key(*user)).value_or(kCreated);
  }
  if (const auto job = name_in(snapshot.subject, kJobKind)) {
    if (has(job_keys::deleted({*job}))) return kDeleted;
    return has(job_keys::end({*job})) ? kEnded : kCreated;
  }
  return decode<TokenRecord>(snapshot.entries.begin()->second).revoked_at ? kEnded : kCreated;
}

// Of an unfinished job's leaves and plans. They are named by its other entries.
std::vector<std::string> input_keys_of(const Snapshot& snapshot) {
  const auto name = name_in(snapshot.subject, kJobKind);
  if (!name || snapshot.stage != kCreated) return {};
  const JobId job{*name};
  std::vector plans{Digest::from_hex(snapshot.entries.at(job_keys::plan_hash(job)))};
  if (const auto second = record_at<Fallback>(snapshot, job_keys::fallback(job))) {
    plans.push_back(second->plan);
  }
  std::vector<std::string> keys;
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

// A key is free again once its job is deleted, so of two jobs that have had it, the later keeps it.
// False if that is not `job`.
bool reclaim_key(Ledger& ledger, const std::string& key, const JobId& job, Transaction& change) {
  const std::optional<Entry> holder = ledger.get(key);
  if (holder && holder->value > job.value) return false;
  change.conditions.push_back(unchanged(key, holder));
  change.puts.push_back({key, job.value});
  if (holder && holder->value != job.value) {
    change.deletes.push_back(job_keys::idempotency_of({holder->value}));
  }
  return true;
}

// All that a job needs besides the entries of its snapshot.
Transaction surroundings_of(Ledger& ledger, const JobId& job, const Snapshot& present,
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
  change.puts.push_back({job_keys::jobs_of(record->owner) + job.value, ""});
  change.puts.push_back(recounting_storage(record->owner));
  const auto key = record_at<KeyOfJob>(wanted, job_keys::idempotency_of(job));
  if (key && !reclaim_key(ledger, key->key, job, change)) {
    wanted.entries.erase(job_keys::idempotency_of(job));
  }
  return change;
}

}  // namespace

std::vector<Standing> read_standings(Ledger& ledger, const std::vector<Subject>& subjects) {
  const auto keys_and_marks_of = [](const Snapshot& snapshot) {
    std::vector<std::string> keys = keys_of(snapshot.subject);
    keys.insert(keys.end(), {kDue + snapshot.subject, kStale + snapshot.subject});
    return keys;
  };
  // The second read fails if a job has ended since the first, which each does only once.
  for (std::size_t attempt = 0; attempt <= subjects.size(); ++attempt) {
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
  const std::vector<std::pair<std::string, std::string>> sources{{kJobKind, job_keys::kRecords},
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
  const Subject& subject = snapshot.subject;
  const std::vector<std::string> keys = keys_of(subject);
  while (!keys.empty()) {
    const Reads reads = ledger.get_all(keys);
    Snapshot present{subject}, wanted = snapshot;
    for (const std::optional<Entry>& entry : reads) {
      if (entry) present.entries[entry->key] = entry->value;
    }
    if (stage_of(present) >= wanted.stage) break;

    Transaction change;
    if (const auto job = name_in(subject, kJobKind)) {
      keep_new_ids_above(ledger, {*job});
      change = surroundings_of(ledger, {*job}, present, wanted);
    }
    for (std::size_t i = 0; i < keys.size(); ++i) {
      change.conditions.push_back(unchanged(keys[i], reads[i]));
    }
    for (auto& [key, value] : wanted.entries) change.puts.push_back({key, std::move(value)});
    change.puts.insert(change.puts.end(), {due_mark(subject), {kRestoredKey, ""}});
    if (ledger.commit_or_throw(change).committed()) return true;
  }
  return false;
}

}  // namespace harrow::archive
