#include "ledger/jobs/lifecycle.h"

#include "base/random.h"
#include "ledger/jobs/keys.h"

namespace harrow {
namespace {

// Ids once began with the time in milliseconds. Starting here keeps their length and their order.
constexpr Revision kFirstIdPrefix = 0x200'0000'0000;

struct KeyOfJob {
  std::string key;
  Fingerprints fingerprints;
};

QueueEntry queue_entry_of(const JobRecord& record) {
  const JobShape& shape = record.shape;
  // A first guess, which the coordinator replaces once it has one of its own.
  const auto wanted =
      static_cast<Rank>(std::min<std::uint64_t>(shape.tasks() * shape.gang_size, UINT32_MAX));
  return {.owner = record.owner,
          .priority = record.priority,
          .accepted_at = record.accepted_at,
          .shape = shape,
          .demand = {.wanted = wanted, .remaining_work = shape.work}};
}

}  // namespace

JobId new_job_id(Ledger& ledger) {
  // Only a page's revision has witnesses. This one is empty, since every id begins with a j.
  const Revision now = ledger.read_page({.prefix = job_keys::kRecords + "-", .limit = 1}).revision;
  return {fmt::format("j{:011x}{}", kFirstIdPrefix + now, random_hex(4))};
}

JobId create_job(Ledger& ledger, const NewJob& job, Transaction with) {
  if (const auto created = try_to_create_job(ledger, job, std::move(with))) return *created;
  throw not_accepted(job.record.id);
}

std::optional<JobId> try_to_create_job(Ledger& ledger, const NewJob& job, Transaction with) {
  const JobId& id = job.record.id;
  Transaction transaction = std::move(with);
  transaction.conditions.push_back(absent(job_keys::record(id)));
  transaction.puts.push_back({job_keys::record(id), encode(job.record)});
  transaction.puts.push_back({job_keys::jobs_of(job.record.owner) + id.value, ""});
  transaction.puts.push_back({job_keys::queue(id), encode(queue_entry_of(job.record))});
  transaction.puts.push_back({job_keys::unfinished(id), id.value});
  transaction.puts.push_back({job_keys::storage(id), encode(job.storage)});
  transaction.puts.push_back({job_keys::plan_hash(id), job.plan.digest.hex()});
  const auto put_blobs = [&](const BlobRecord& leaves, const BlobRecord& plan) {
    transaction.puts.push_back({job_keys::leaves_blob(id, plan.digest), encode(leaves)});
    transaction.puts.push_back({job_keys::plan_blob(id, plan.digest), encode(plan)});
  };
  put_blobs(job.leaves, job.plan);
  if (const auto& second = job.fallback) {
    put_blobs(second->leaves, second->plan);
    transaction.puts.push_back(
        {job_keys::fallback(id), encode(Fallback{second->record, second->plan.digest})});
  }
  transaction.reads = {job_keys::record(id)};
  const auto claim = [&](const std::string& key) {
    transaction.conditions.push_back(absent(key));
    transaction.puts.push_back({key, id.value});
    transaction.reads.push_back(key);
  };
  if (!job.call.empty()) claim(job_keys::call(job.record.owner, job.call));
  if (!job.idempotency_key.empty()) {
    const std::string key = job_keys::idempotency(job.record.owner, job.idempotency_key);
    claim(key);
    transaction.puts.push_back(
        {job_keys::idempotency_of(id), encode(KeyOfJob{key, job.fingerprints})});
  }

  const auto outcome = ledger.commit_or_throw(transaction);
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
  ledger.commit_or_throw({.conditions = {absent(key)}, .puts = {{key, job.value}}});
}

void cancel_job(Ledger& ledger, const JobId& job) {
  ledger.commit_or_throw(ending(job, {.state = JobState::kCancelled, .ended_at = wall_now()}));
}

bool delete_job(Ledger& ledger, const JobId& job) {
  const auto entries = ledger.get_all({job_keys::end(job), job_keys::idempotency_of(job),
                                       job_keys::record(job), job_keys::result_blob(job)});
  if (!entries[0]) return false;
  Transaction transaction{
      .conditions = {created_at(entries[0]->key, entries[0]->created)},
      .deletes = {job_keys::record(job), job_keys::end(job), job_keys::progress(job),
                  job_keys::result_blob(job), job_keys::idempotency_of(job)}};
  if (entries[1]) transaction.deletes.push_back(decode<KeyOfJob>(entries[1]->value).key);
  const auto record = decode_entry<JobRecord>(entries[2]);
  if (record) transaction.deletes.push_back(job_keys::jobs_of(record->owner) + job.value);
  // Nodes may also hold a result that came too late, or that a fallback was to replace.
  if (entries[3] || (record && record->shape.share_of_disks > 0)) {
    transaction.puts.push_back({job_keys::deleted_result(job), ""});
  }
  ledger.commit_or_throw(transaction);
  return true;
}

Transaction falling_back(const Fallback& fallback) {
  const JobId& job = fallback.record.id;
  QueueEntry entry = queue_entry_of(fallback.record);
  entry.demand.started = true;
  return {.puts = {{job_keys::record(job), encode(fallback.record)},
                   {job_keys::queue(job), encode(entry)},
                   {job_keys::plan_hash(job), fallback.plan.hex()}},
          .deletes = {job_keys::fallback(job), job_keys::done_tasks(job), job_keys::gangs(job)},
          .prefix_deletes = {job_keys::sums(job), job_keys::sum_blobs(job),
                             job_keys::checkpoints(job)}};
}

Transaction ending(const JobId& job, const JobEnd& end) {
  Transaction transaction{.conditions = {value_is(job_keys::unfinished(job), job.value)},
                          .puts = {{job_keys::end(job), encode(end)}},
                          .deletes = {job_keys::queue(job), job_keys::gangs(job)},
                          .prefix_deletes = {job_keys::work(job), job_keys::work_blobs(job)}};
  if (end.result && end.result->mantissa.blob) {
    transaction.puts.push_back({job_keys::result_blob(job), encode(*end.result->mantissa.blob)});
  }
  return transaction;
}

}  // namespace harrow
