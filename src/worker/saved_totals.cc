#include "worker/saved_totals.h"

#include <spdlog/spdlog.h>

#include "ledger/jobs/keys.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

constexpr char kFailures[] = "failures";

// A save moves the total so many times: into a file of its own, and to each holder. It is made only
// once the sums that it stands for are as large.
constexpr std::uint64_t kMovesOfASave = 1 + kBlobCopies;

}  // namespace

class SavedTotals::Keeper : public TotalKeeper {
 public:
  Keeper(SavedTotals& all, std::uint64_t first_task) : all_(all), first_task_(first_task) {}

  std::optional<PartialTotal> find() override {
    const auto found = all_.saved_.find(first_task_);
    if (found == all_.saved_.end()) return std::nullopt;
    const auto& [ranges, sources, content] = found->second;
    if (ranges > plan_.ranges() || sources != sources_of(ranges)) return std::nullopt;
    try {
      PartialTotal total{ranges, all_.sums_.file_of_total(content)};
      spdlog::info("job {}: adding up goes on from task {}", all_.job_, first_task_ + ranges);
      return total;
    } catch (const Unavailable& error) {
      spdlog::warn("job {}: a saved total is out of reach: {}", all_.job_, error.what());
      return std::nullopt;
    }
  }

  // A long assembly also saves each run that it ends, or many short ones would never be saved.
  bool wants(std::uint64_t ranges) override {
    const SliceRange last = plan_.range(ranges - 1);
    unsaved_ += sum_file_size(plan_, last);
    const Clock::time_point since = ranges == plan_.ranges() ? all_.began_ : all_.tried_at_;
    return Clock::now() - since >= all_.interval() &&
           unsaved_ >= kMovesOfASave * sum_file_size(plan_, {0, last.end});
  }

  void keep(const PartialTotal& total) override {
    try {
      save(total);
    } catch (const Unavailable& error) {
      spdlog::warn("job {}: its total could not be saved: {}", all_.job_, error.what());
    }
    unsaved_ = 0;
    all_.tried_at_ = Clock::now();
  }

 private:
  Checksum sources_of(std::uint64_t ranges) const {
    Checksum sources = checksum(bytes_of(all_.plan_hash_.hex()));
    for (std::uint64_t range = 0; range < ranges; ++range) {
      const Checksum own = all_.sums_.record_of(first_task_ + range).fingerprint;
      sources = checksum(std::as_bytes(std::span(&own, 1)), sources);
    }
    return sources;
  }

  void save(const PartialTotal& total) {
    // Files are spread evenly. So with room here for this copy, and for the results that are yet to
    // be made and stored, the holders should have room too.
    const ScratchFile copy(all_.parts_.disk,
                           kMovesOfASave * sum_file_size(plan_, {0, plan_.slices}));
    duplicate_file(total.file.path, copy.path());
    SavedTotal saved{total.ranges, sources_of(total.ranges)};
    saved.content = all_.files_.keep_unlisted(copy);
    saved.content.fingerprint = total.file.fingerprint.value();
    all_.record(std::to_string(first_task_), encode(saved));
    spdlog::info("job {}: its total is saved up to task {}", all_.job_, first_task_ + total.ranges);
    const auto older = std::exchange(all_.saved_[first_task_], saved).content.blob;
    if (older && older->digest != saved.content.blob.value_or(BlobRecord()).digest)
      all_.files_.drop_unlisted(*older);
  }

  SavedTotals& all_;
  const Plan& plan_ = all_.plan_;
  const std::uint64_t first_task_;
  Bytes unsaved_ = 0;
};

SavedTotals::SavedTotals(const NodeParts& parts, JobFiles& files, CommittedSums& sums,
                         const JobId& job, const Digest& plan_hash, const Plan& plan)
    : parts_(parts), files_(files), sums_(sums), job_(job), plan_hash_(plan_hash), plan_(plan) {
  if (plan.ranges() < kMovesOfASave) return;
  const std::string prefix = job_keys::totals(job);
  parts.ledger.scan(prefix, [&](const Entry& entry) {
    if (const std::string name = entry.key.substr(prefix.size()); name == kFailures) {
      failures_ = decode<std::uint32_t>(entry.value);
    } else {
      saved_[std::stoull(name)] = decode<SavedTotal>(entry.value);
    }
  });
}

std::shared_ptr<TotalKeeper> SavedTotals::keeper_from(std::uint64_t task) {
  if (plan_.ranges() < kMovesOfASave || failures_ >= kAttempts) return nullptr;
  return std::make_shared<Keeper>(*this, task);
}

void SavedTotals::note_failure() try {
  if (saved_.empty() || files_.is_stopped()) return;
  record(kFailures, encode(++failures_));
  if (failures_ < kAttempts) return;
  for (const auto& [task, total] : saved_) {
    if (total.content.blob) files_.drop_unlisted(*total.content.blob);
  }
} catch (const Unavailable& error) {
  spdlog::debug("job {}: its totals stay: {}", job_, error.what());
}

Seconds SavedTotals::interval() const {
  return parts_.checkpoint_interval.value_or(kLeastDefaultCheckpointInterval);
}

void SavedTotals::record(const std::string& name, std::string value) {
  parts_.ledger.commit_or_throw(
      {.conditions = {value_is(job_keys::plan_hash(job_), plan_hash_.hex())},
       .puts = {{job_keys::totals(job_) + name, std::move(value)}}});
}

}  // namespace harrow::schedule
