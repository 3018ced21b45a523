#include "ledger/jobs/lifecycle.h"

#include "base/random.h"
#include "ledger/archive/keys.h"
#include "ledger/calls.h"
#include "ledger/jobs/keys.h"

namespace harrow {
namespace {

// Ids once began with the time in milliseconds. Starting here keeps their length and their order.
constexpr Revision kFirstIdPrefix = 0x200'0000'0000;
constexpr int kIdPrefixDigits = 11;
// What is added to the revision in a ledger that has gone back. It leaps, so that it is not raised
// for each of the jobs that are restored.
constexpr char kIdOffsetKey[] = "jobs/id-offset";
constexpr Revision kIdLeap = 1 << 20;

// Eras count seconds. No ledger keeps up this many writes a second, and the last era's ids still
// fit.
constexpr Revision kIdsPerEra = 2048;

struct IdClock {
  Revision now = 0;
  Revision offset = 0;
  Revision set_at = 0;  // The offset.
};

// Only a page's revision has witnesses.
IdClock read_id_clock(Ledger& ledger) {
  const Page page = ledger.read_page({.prefix = kIdOffsetKey, .limit = 1});
  if (page.entries.empty()) return {kFirstIdPrefix + page.revision};
  const auto offset = decode<Revision>(page.entries.front().value);
  return {kFirstIdPrefix + page.revision + offset, offset, page.entries.front().modified};
}

void raise_id_clock(Ledger& ledger, Revision taken, Revision leap) {
  for (IdClock clock = read_id_clock(ledger); clock.now <= taken; clock = read_id_clock(ledger)) {
    const Revision offset = clock.offset + (taken - clock.now) + leap;
    ledger.commit_or_throw({.conditions = {modified_at(kIdOffsetKey, clock.set_at)},
                            .puts = {{kIdOffsetKey, encode(offset)}}});
  }
}

Revision prefix_of(const JobId& job) {
  return std::stoull(job.value.substr(1, kIdPrefixDigits), nullptr, 16);
}

// A job that took its id before the ids leapt would be listed before the older jobs that they leapt
// over, and a name would mean one of those.
Condition while_ids_have_not_leapt_over(Ledger& ledger, const JobId& job) {
  const std::optional<Entry> leap = ledger.get(kIdOffsetKey);
  if (leap && prefix_of(job) < kFirstIdPrefix + leap->modified + decode<Revision>(leap->value)) {
    throw Unavailable("older jobs were restored while this one was being planned; submit it again");
  }
  return unchanged(kIdOffsetKey, leap);
}

}  // namespace

QueueEntry queue_entry_of(const JobRecord& record) {
  const JobShape& shape = record.shape;
  // A first guess, which the coordinator replaces once it has one of its own.
  const auto wanted =
      static_cast<Rank>(std::min<std::uint64_t>(shape.tasks() * shape.gang_size, UINT32_MAX));
  return {.owner = record.owner,
          .priority = record.priority,
          .accepted_at = record.accepted_at,
          .shape = shape,
          .demand = {.wanted = wanted, .remaining_work = shape.work},
          .following = record.submission ? record.submission->following : std::nullopt};
}

namespace {

void add_work(const NewJob& job, Transaction& transaction) {
  const JobId& id = job.record.id;
  std::ranges::move(queueing(job.record), std::back_inserter(transaction.puts));
  transaction.puts.push_back({job_keys::storage(id), encode(job.storage)});
  transaction.puts.push_back({job_keys::plan_hash(id), job.plan.digest.hex()});
  const auto put_blobs = [&](const BlobRecord& leaves, const BlobRecord& plan) {
    transaction.puts.push_back({job_keys::leaves_blob(id, plan.digest), encode(leaves)});
    transaction.puts.push_back({job_keys::plan_blob(id, plan.digest), encode(plan)});
  };
  put_blobs(job.leaves, job.plan);
  if (job.record.submission) {
    transaction.puts.push_back({job_keys::submission_blob(id), encode(job.submission)});
  }
  if (const auto& second = job.fallback) {
    put_blobs(second->leaves, second->plan);
    transaction.puts.push_back(
        {job_keys::fallback(id), encode(Fallback{second->record, second->plan.digest})});
  }
}

// Commits a job's creation together with its `key`, and gives that its turn.
Outcome commit_in_turn(Ledger& ledger, const Transaction& creation, const JobId& job,
                       KeyOfJob key) {
  const std::string freeing = job_keys::freeing_of(key.key);
  std::optional<Entry> freed = ledger.get(freeing);
  while (true) {
    key.turn = new_job_id(ledger);
    Transaction whole = creation;
    whole.conditions.push_back(unchanged(freeing, freed));
    whole.puts.push_back({job_keys::idempotency_of(job), encode(key)});
    Outcome outcome = ledger.commit_or_throw(whole);
    if (outcome.committed()) return outcome;
    const std::optional<Entry> seen = std::exchange(freed, ledger.get(freeing));
    if (freed == seen) return outcome;
  }
}

}  // namespace

JobId new_job_id(Ledger& ledger) {
  return {fmt::format("j{:0{}x}{}", read_id_clock(ledger).now, kIdPrefixDigits, random_hex(4))};
}

bool is_job_id(const JobId& job) {
  const std::string& text = job.value;
  return text.starts_with('j') && text.size() > kIdPrefixDigits &&
         text.find_first_not_of("0123456789abcdef", 1) == std::string::npos;
}

void keep_new_ids_above(Ledger& ledger, const JobId& job) {
  raise_id_clock(ledger, prefix_of(job), kIdLeap);
}

// Whoever else writes the key meanwhile does the same.
void withdraw_unused_ids(Ledger& ledger) {
  const IdClock clock = read_id_clock(ledger);
  ledger.commit_or_throw({.conditions = {modified_at(kIdOffsetKey, clock.set_at)},
                          .puts = {{kIdOffsetKey, encode(clock.offset)}}});
}

void begin_ids_of_era(Ledger& ledger, std::uint32_t era) {
  raise_id_clock(ledger, kFirstIdPrefix + era * kIdsPerEra, 0);
}

JobId create_job(Ledger& ledger, const NewJob& job, Transaction with) {
  if (const auto created = try_to_create_job(ledger, job, std::move(with))) return *created;
  throw not_accepted(job.record.id);
}

std::optional<JobId> try_to_create_job(Ledger& ledger, const NewJob& job, Transaction with) {
  const JobId& id = job.record.id;
  Transaction transaction = std::move(with);
  transaction.conditions.push_back(absent(job_keys::record(id)));
  transaction.conditions.push_back(while_ids_have_not_leapt_over(ledger, id));
  transaction.puts.push_back({job_keys::record(id), encode(job.record)});
  transaction.puts.push_back({job_keys::jobs_of(job.record.owner) + id.value, ""});
  transaction.puts.push_back(archive::due_mark(archive::subject_of(id)));
  if (job.finish) {
    transaction.puts.push_back({job_keys::progress(id), encode(job.finish->progress)});
    transaction.puts.push_back({job_keys::end(id), encode(job.finish->end)});
  } else {
    add_work(job, transaction);
  }
  transaction.reads = {job_keys::record(id)};
  const auto claim = [&](const std::string& key) {
    transaction.conditions.push_back(absent(key));
    transaction.puts.push_back({key, id.value});
    transaction.reads.push_back(key);
  };
  if (!job.call.empty()) {
    claim(job_keys::call(job.record.owner, job.call));
    archive_claim(archive::subject_of(id), std::nullopt, transaction);
  }
  const bool has_key = !job.idempotency_key.empty();
  const std::string key = job_keys::idempotency(job.record.owner, job.idempotency_key);
  if (has_key) claim(key);

  const auto outcome = has_key ? commit_in_turn(ledger, transaction, id, {key, job.fingerprints})
                               : ledger.commit_or_throw(transaction);
  if (outcome.reads.empty()) return std::nullopt;
  if (outcome.reads.front()) return id;
  for (const std::optional<Entry>& claimed : outcome.reads) {
    if (claimed) return JobId{claimed->value};
  }
  return std::nullopt;
}

Unavailable not_accepted(const JobId& job) {
  return Unavailable("job {} was not accepted: this node lost its place in the cluster", job);
}

std::optional<JobId> find_job_by_key(Ledger& ledger, const std::string& owner,
                                     const std::string& idempotency_key) {
  const auto entry = ledger.get(job_keys::idempotency(owner, idempotency_key));
  if (!entry) return std::nullopt;
  return JobId{entry->value};
}

std::optional<Fingerprints> read_fingerprints(Ledger& ledger, const JobId& job) {
  const auto kept = decode_entry<KeyOfJob>(ledger.get(job_keys::idempotency_of(job)));
  if (!kept) return std::nullopt;
  return kept->fingerprints;
}

std::optional<JobId> find_job_by_call(Ledger& ledger, const std::string& owner,
                                      const std::string& call) {
  const auto entry = ledger.get(job_keys::call(owner, call));
  if (!entry) return std::nullopt;
  return JobId{entry->value};
}

void note_call(Ledger& ledger, const std::string& owner, const std::string& call,
               const JobId& job) {
  const std::string key = job_keys::call(owner, call);
  const archive::Subject subject = archive::subject_of(job);
  // It reaches the archive with the job's deletion. Until then the idempotency key stands for it.
  while (true) {
    const Reads reads = ledger.get_all({key, archive::kCalls + subject});
    if (reads[0]) return;
    Transaction claim{.conditions = {absent(key)}, .puts = {{key, job.value}}};
    archive_claim(subject, reads[1], claim);
    if (ledger.commit_or_throw(claim).committed()) return;
  }
}

void cancel_job(Ledger& ledger, const JobId& job) {
  ledger.commit_or_throw(ending(job, {.state = JobState::kCancelled, .ended_at = wall_now()}));
}

bool delete_job(Ledger& ledger, const JobId& job) {
  const auto entries =
      ledger.get_all({job_keys::end(job), job_keys::idempotency_of(job), job_keys::record(job)});
  if (!entries[0]) return false;
  const auto key = decode_entry<KeyOfJob>(entries[1]);
  const std::string owner = decode_entry<JobRecord>(entries[2]).value_or(JobRecord{}).owner;
  Transaction deletion{
      .conditions = {created_at(entries[0]->key, entries[0]->created)},
      .puts = {{job_keys::deleted(job), ""}, archive::due_mark(archive::subject_of(job))},
      .deletes = lasting_keys_of(job, owner, key)};
  if (key) deletion.puts.push_back({job_keys::freeing_of(key->key), ""});
  ledger.commit_or_throw(deletion);
  return true;
}

Transaction ending(const JobId& job, const JobEnd& end) {
  Transaction transaction = dropping_work(job);
  transaction.conditions = {value_is(job_keys::unfinished(job), job.value)};
  transaction.puts = {{job_keys::end(job), encode(end)},
                      archive::due_mark(archive::subject_of(job))};
  if (end.result && end.result->mantissa.blob) {
    transaction.puts.push_back({job_keys::result_blob(job), encode(*end.result->mantissa.blob)});
  }
  return transaction;
}

std::vector<Put> queueing(const JobRecord& record) {
  return {{job_keys::queue(record.id), encode(queue_entry_of(record))},
          {job_keys::unfinished(record.id), record.id.value}};
}

Transaction dropping_work(const JobId& job) {
  return {.deletes = {job_keys::queue(job), job_keys::gangs(job)},
          .prefix_deletes = {job_keys::work(job), job_keys::work_blobs(job)}};
}

std::vector<std::string> lasting_keys_of(const JobId& job, const std::string& owner,
                                         const std::optional<KeyOfJob>& key) {
  std::vector keys{job_keys::record(job),         job_keys::end(job),
                   job_keys::progress(job),       job_keys::result_blob(job),
                   job_keys::idempotency_of(job), job_keys::jobs_of(owner) + job.value};
  if (key) keys.push_back(key->key);
  return keys;
}

}  // namespace harrow
