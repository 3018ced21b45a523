#include "schedule/passing_on.h"

#include "ledger/jobs/keys.h"
#include "schedule/coordinator/job_book.h"

namespace harrow::schedule {
namespace {

// Under `prefix`, those of the job's present plan.
void scan_present(Ledger& ledger, const PlanWanted& wanted, const std::string& prefix,
                  const std::function<void(const Entry&, std::uint64_t own_number)>& visit) {
  ledger.scan(prefix, [&](const Entry& entry) {
    const std::uint64_t number = job_keys::number_in(entry.key), offset = wanted.key_offset();
    if (job_keys::key_offset_in(number) == offset) visit(entry, number - offset);
  });
}

// One that has no heir stays only if its plan does.
Transaction passing_on(Ledger& ledger, const PlanWanted& wanted, const NewPlan& plan,
                       const Heirs& heirs, std::uint64_t key_offset) {
  const JobId& job = wanted.record.id;
  const bool old_plan_stays = key_offset != wanted.key_offset();
  Transaction change;
  scan_present(ledger, wanted, job_keys::checkpoints(job), [&](const Entry& entry, auto place) {
    auto manifest = decode<Manifest>(entry.value);
    const auto found = heirs.find(manifest.id);
    if (found == heirs.end()) throw Unavailable("a checkpoint has come since planning began");
    change.conditions.push_back(modified_at(entry.key, entry.modified));
    const std::optional<Heir>& heir = found->second;
    if (old_plan_stays == heir.has_value()) change.deletes.push_back(entry.key);
    if (!heir) return;
    manifest.plan = plan.stored.plan.digest;
    manifest.slot = key_offset + place;
    manifest.position = heir->position;
    manifest.step = heir->step;
    manifest.inheritance = heir->inheritance;
    change.puts.push_back({job_keys::checkpoint(job, manifest.slot), encode(manifest)});
  });
  return change;
}

// They change only with the job's progress, which is a condition of every change of plan.
TaskSet read_done(Ledger& ledger, const JobId& job) {
  return decode_entry<TaskSet>(ledger.get(job_keys::done_tasks(job))).value_or(TaskSet{});
}

double read_share_left(Ledger& ledger, const PlanWanted& wanted) {
  const JobId& job = wanted.record.id;
  return share_left(wanted.record.shape.with_further_runs(wanted.progress.further_runs.size()),
                    tasks_of_plan(read_done(ledger, job), wanted.key_offset()),
                    read_manifests(ledger, job, wanted.key_offset()));
}

}  // namespace

Transaction going_on_with(Ledger& ledger, const PlanWanted& wanted, const NewPlan& plan,
                          const Heirs& heirs) {
  return going_on(wanted, plan, passing_on(ledger, wanted, plan, heirs, wanted.key_offset()));
}

Transaction beginning_beside(Ledger& ledger, const PlanWanted& wanted, const NewPlan& plan) {
  return setting_aside(wanted, plan, read_share_left(ledger, wanted));
}

Transaction stepping_back(Ledger& ledger, const PlanWanted& wanted, const NewPlan& plan,
                          const Heirs& heirs) {
  const JobId& job = wanted.record.id;
  const std::uint64_t offset = next_key_offset(wanted);
  Transaction change = passing_on(ledger, wanted, plan, heirs, offset);
  TaskSet done = read_done(ledger, job);
  scan_present(ledger, wanted, job_keys::sums(job), [&](const Entry& entry, auto task) {
    done.insert(offset + task);
    change.puts.push_back({job_keys::sum(job, offset + task), entry.value});
  });
  scan_present(ledger, wanted, job_keys::sum_blobs(job), [&](const Entry& entry, auto task) {
    change.conditions.push_back(modified_at(entry.key, entry.modified));
    change.puts.push_back({job_keys::sum_blob(job, offset + task), entry.value});
  });
  change.puts.push_back({job_keys::done_tasks(job), encode(done)});
  return setting_aside(wanted, plan, read_share_left(ledger, wanted), std::move(change));
}

}  // namespace harrow::schedule
