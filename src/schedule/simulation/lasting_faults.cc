#include "schedule/simulation/lasting_faults.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

constexpr Seconds kForEver{1e5};
constexpr double kPace = 10;  // Steps for each node and second.
constexpr Seconds kLookInterval{2};
constexpr Seconds kPromise{60};
constexpr Seconds kTimeToSettle{200};
constexpr Seconds kTimeAtRest{400};  // Suspicions are forgotten within it.
constexpr Bytes kLargeCap = 256 * MiB;
constexpr Bytes kSmallDisk = 100 * MiB;
constexpr Fault kLastingFaults[] = {Fault::kKill,         Fault::kPause,  Fault::kIsolate,
                                    Fault::kCutFromNodes, Fault::kMute,   Fault::kLoseCommits,
                                    Fault::kDropLarge,    Fault::kTrickle};

std::string describe(const JobStatus& status) {
  std::string text = fmt::format("needs {}, led by {}:", status.shape().min_nodes,
                                 status.coordinator.value_or(NodeId{"nobody"}));
  for (const GangStatus& gang : status.gangs)
    text += fmt::format(" [{}]", fmt::join(gang.members, " "));
  return text + " " + status.reason;
}

// Room is counted in small nodes. A large one has twice theirs.
class Trial {
 public:
  explicit Trial(std::uint64_t seed)
      : large_nodes_(seed % 3 == 0 ? 1 + seed / 3 % 3 : 0),
        small_disks_(seed % 3 == 1 ? 5 : 0),
        cluster_({.seed = seed,
                  .nodes = 8 + seed % 7,
                  .caps = std::vector(large_nodes_, kLargeCap),
                  .checkpoint_interval = Seconds{2},
                  .disks = std::vector(small_disks_, kSmallDisk)}),
        world_(cluster_.world()),
        sound_room_(world_.machines.size() + large_nodes_) {}

  void run() {
    fill();
    strike_for_good();
    if (world_.chance(0.6)) {
      watch(Seconds{world_.uniform(0, 60)});
      strike_for_good();
    }
    watch(kPromise);
    require_resumes();
    watch(kTimeToSettle - kPromise);
    const Seconds settled = world_.now();
    watch(kTimeAtRest);
    require_rest(settled);
  }

 private:
  struct Job {
    std::uint64_t room = 0;
    std::map<Epoch, std::uint64_t> saved;  // By each gang, at the last look.
    std::vector<Seconds> advances;         // The looks that found more work saved.
    std::optional<Seconds> struck_at;
    bool has_claim = false;  // A failure has met it, if only on a node that it was lent later.
    bool made_way = false;   // Since it was struck.
    std::string shown;       // In the log of a replay.

    // One that had stopped for another before its failure showed was the one to wait in any case.
    bool is_owed_a_resume() const { return struck_at && (has_claim || !made_way); }
  };

  void fill() {
    // Sometimes a node is left over, and sometimes a job.
    for (std::uint64_t left = sound_room_ - 1 + world_.below(3); left > 0;) {
      const std::uint64_t room = 1 + world_.below(std::min<std::uint64_t>(left, 6));
      left -= room;
      const std::string owner = std::to_string(world_.below(3));
      jobs_[cluster_.submit(owner, draw_shape(room), {kPace})].room = room;
      watch(kLookInterval);
    }
    watch(Seconds{20});
  }

  JobShape draw_shape(std::uint64_t room) {
    JobShape shape{.slices = world_.chance(0.3) ? 8u : 1u, .slice_steps = 1'000'000};
    shape.work = Seconds{shape.steps() / kPace};
    shape.min_nodes = room - std::min(large_nodes_, room / 2);
    shape.gang_size = room + world_.below(3);
    // One job at most needs a large disk, of which two faults leave some.
    if (small_disks_ > 0 && room == 1 && !std::exchange(has_large_sums_, true)) {
      shape.gang_size = 1;
      shape.sum_bytes = 2 * kSmallDisk;
    }
    if (large_nodes_ == 0) return shape;
    shape.rooms = {.whole = room, .blocks = room, .by_allowance = {{0, 1}, {kLargeCap / 2, 2}}};
    return shape;
  }

  void strike_for_good() {
    const MachineNumber victim = world_.below(world_.machines.size());
    if (!victims_.insert(victim).second) return;
    sound_room_ -= victim < large_nodes_ ? 2 : 1;
    const NodeId& node = world_.machines[victim].self.profile.id;
    for (auto& [id, job] : jobs_) {
      const bool was_going = advanced(job, world_.now() - 3 * kLookInterval, world_.now());
      const auto has_it = [&](const GangStatus& gang) {
        return std::ranges::count(gang.members, node);
      };
      const std::vector<GangStatus> gangs = status_of(id).gangs;
      // Only a second fault on its own nodes gives a struck job a new minute.
      const bool is_resuming =
          job.struck_at && !advanced(job, *job.struck_at + 2 * kLookInterval, world_.now());
      if ((was_going || is_resuming) && !gangs.empty() && std::ranges::all_of(gangs, has_it)) {
        job.struck_at = world_.now();
        job.made_way = false;
      }
    }
    const Fault fault = kLastingFaults[world_.below(std::size(kLastingFaults))];
    spdlog::debug("at {:.0f} s, fault {} strikes node {}", world_.now().count(), int(fault), node);
    strike(cluster_, fault, victim, 0, kForEver);
  }

  void watch(Seconds time) {
    for (const Seconds end = world_.now() + time; world_.now() + kLookInterval / 2 < end;) {
      cluster_.run_until([] { return false; }, kLookInterval);
      for (auto& [id, job] : jobs_) look_at(status_of(id), job);
    }
  }

  void look_at(const JobStatus& status, Job& job) {
    bool advances = false;
    for (const GangStatus& gang : status.gangs) {
      auto& before = job.saved.try_emplace(gang.epoch, gang.checkpoint_step).first->second;
      advances |= gang.checkpoint_step >= std::exchange(before, gang.checkpoint_step) + kPace / 2;
    }
    if (std::exchange(job.shown, describe(status)) != job.shown) {
      spdlog::debug("at {:.0f} s, {} {}", world_.now().count(), status.record.id, job.shown);
    }
    const bool made_way = cluster_.checker().jobs().at(status.record.id).loan.yield != Yield::kNone;
    job.made_way |= made_way && job.struck_at;
    job.has_claim |= !made_way && status.progress.breaks.count > 0;
    if (advances) job.advances.push_back(world_.now());
  }

  static bool advanced(const Job& job, Seconds after, Seconds until) {
    const auto next = std::ranges::upper_bound(job.advances, after);
    return next != job.advances.end() && *next <= until;
  }

  void require_resumes() {
    std::uint64_t needed = 0;
    for (const auto& [id, job] : jobs_)
      needed += job.is_owed_a_resume() || job.has_claim ? job.room : 0;
    if (needed + room_lost_to_rounding() > sound_room_) return require_one_to_go_on();
    for (const auto& [id, job] : jobs_) {
      if (!job.is_owed_a_resume()) continue;
      const Seconds due = *job.struck_at + kPromise;
      require(advanced(job, *job.struck_at + 2 * kLookInterval, due + Seconds{0.5}),
              "job {} has not resumed by {:.0f} s: {}", id, due.count(), status_of(id).reason);
    }
  }

  // Where the struck jobs cannot all fit, some must wait, but not all.
  void require_one_to_go_on() {
    bool one_fits = false;
    for (const auto& [id, job] : jobs_) {
      if (!job.is_owed_a_resume() && !job.has_claim) continue;
      if (advanced(job, world_.now() - 3 * kLookInterval, world_.now())) return;
      one_fits |= job.room + room_lost_to_rounding() <= sound_room_;
    }
    require(!one_fits, "no struck job has resumed by {:.0f} s", world_.now().count());
  }

  void require_rest(Seconds since) {
    std::uint64_t needed = 0;
    for (const auto& [id, job] : jobs_) {
      if (!advanced(job, since, world_.now())) continue;
      needed += job.room;
      for (Seconds time = since; time + kPromise < world_.now(); time += kLookInterval) {
        require(advanced(job, time, time + kPromise), "job {} takes turns: it waits at {:.0f} s",
                id, time.count());
      }
    }
    for (const auto& [id, job] : jobs_) {
      const bool has_begun = !job.advances.empty();
      if (!has_begun || advanced(job, since, world_.now())) continue;
      require(needed + job.room + room_lost_to_rounding() > sound_room_ || waits_in_line(id) ||
                  status_of(id).shape().sum_bytes > 0,
              "job {} would fit, but waits: {}", id, status_of(id).reason);
    }
  }

  // Nodes are kept for the first job that waits, even while they are too few for it.
  bool waits_in_line(const JobId& job) const {
    return std::ranges::any_of(jobs_, [&](const auto& other) {
      return other.first != job && !advanced(other.second, world_.now() - kPromise, world_.now());
    });
  }

  // A job may leave half of a large node unused.
  std::uint64_t room_lost_to_rounding() const { return large_nodes_; }

  JobStatus status_of(const JobId& job) { return *read_job_status(cluster_.ledger(), job); }

  const std::uint64_t large_nodes_;  // They come first.
  const std::size_t small_disks_;    // Likewise.
  Cluster cluster_;
  World& world_;
  std::uint64_t sound_room_;
  bool has_large_sums_ = false;
  std::set<MachineNumber> victims_;
  std::map<JobId, Job> jobs_;
};

}  // namespace

void run_full_cluster_with_lasting_faults(std::uint64_t seed) {
  Trial(seed).run();
}

}  // namespace harrow::simulation
