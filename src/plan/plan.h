// A plan: everything that is decided about a job before it runs. It is made once and stored, and
// with the leaf file it is all that a gang needs.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "network/network.h"
#include "network/samples.h"
#include "network/symmetry/symmetry.h"
#include "plan/certificate.h"
#include "plan/checks.h"
#include "plan/norm_proof.h"
#include "plan/program.h"
#include "plan/rates.h"

namespace harrow {

struct ClusterProfile {
  Rank nodes = 1;
  std::optional<Bytes> memory;  // Each node's cap. None sets no bound.
  unsigned threads = 1;         // Compute threads of each node.
  unsigned cores = 0;           // In all; fewer than nodes * threads on shared hosts. 0: enough.
  bool embedded = false;        // No node around the engine, so the whole cap is the gang's.
  Rates rates = kNominalRates;  // All known.
};

enum class Objective { kTime, kFlops };

struct PlanOptions {
  static constexpr std::size_t kFirstFields = 15;

  Objective objective = Objective::kTime;
  std::optional<Seconds> budget;  // By default a tenth of the predicted run time, within limits.
  // By the clock, on all of planning; a minute of it unless the job would run for far longer.
  // A longer budget raises it.
  Seconds ceiling{400};
  unsigned search_threads = 1;
  std::optional<Bytes> search_memory;  // What planning itself may hold.
  // The part of the cores that the job can expect, since others want them too. It is shaped to be
  // fastest on those, which wastes less. It may still run on more.
  double share = 1;
  std::uint64_t seed = 0;

  std::optional<SsaPath> path;  // The user's own order, which is then followed.
  Indices sliced;               // Indices that the user wants sliced.
  std::uint64_t min_slices = 1;
  std::optional<double> max_width;    // log2 of the largest tensor that a slice may have.
  std::optional<Rank> gang_size;      // Distribute over this many nodes, however small the job is.
  std::vector<Indices> environments;  // If they are wanted: see Program::environments.
  std::vector<std::uint32_t> outer_products;  // Leaves: see backward/factoring.h.
  Bytes snapshot_disk = 0;                    // What snapshots may take of each member's disk.
  std::optional<Symmetry> symmetry;           // That the values have. The plan may use it,
  bool insists_on_symmetry = false;           // or does so wherever it can, even at a loss.
  // If the network is one sample of about so many. They share the cores, but no value.
  std::optional<std::uint64_t> samples;
  std::vector<Reading> readings;  // If the network is a sweep: see sweep/readings.h.
  // Whether steps may run in parts (parts/stretches.h), and the plan warn of what memory costs.
  bool may_use_parts = true;
  std::optional<Krylov> krylov;  // If it is a row, whose eigenvalues are wanted.
  Bytes reserved_bytes = 0;      // Of each node's memory, for what the caller will add to the plan.
};

struct SliceRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  auto operator<=>(const SliceRange&) const = default;
};

struct Prediction {
  static constexpr std::size_t kFirstFields = 14;

  double flops = 0;             // Of the tree over all slices: see flops_per_multiply_add().
  double unsliced_flops = 0;    // Of the same tree without slicing.
  double width = 0;             // log2 of a slice's largest tensor.
  std::uint64_t exchanges = 0;  // In one slice.
  double bytes_sent = 0;        // By the whole job.
  Bytes peak_node_bytes = 0;    // On a gang of `gang_size`.
  Bytes checkpoint_bytes = 0;   // The largest checkpoint, before redundancy.
  Seconds slice_time{};         // On a gang of `gang_size`.
  Seconds time{};               // Of the whole job, alone on the cluster.
  Seconds work{};          // For which it keeps nodes computing, summed over a gang of `min_nodes`.
  Seconds restore_time{};  // To form a gang of `gang_size` and read that checkpoint.
  Seconds remake_time{};   // To compute again what a checkpoint leaves out, at worst.
  Seconds resume_time{};   // From a failure to the next step done, on a gang of `min_nodes`.
  std::string disk_warning;  // Empty unless its checkpoints cannot be made to fit the disks.
  double dense_flops = 0, dense_width = 0;  // If it uses a symmetry: of the same order without.
  std::string memory_warning;  // Empty unless slicing for memory has made it far dearer.

  std::string warning() const;  // Both of them.
};

// What a real network gives of a complex result, if it stands for a complex network.
enum class ComplexResult {
  kNone,
  kRealPart,   // There is no other.
  kBothParts,  // Its last open index has size 2, and is for the real and the imaginary part.
};

// What a job of samples has besides the plan for one of them.
struct Sampling {
  Samples samples;
  // If so, each sample has the tasks that a job of its own would have. Otherwise a task takes
  // *whole* samples through all their runs, on one node and without checkpoints.
  bool spread = false;
  // The rest is for whole samples.
  std::uint64_t per_range = 1;
  unsigned at_once = 1;  // Threads that have samples of their own.
  Bytes lane_bytes = 0;  // For each of those. 0 unless samples share the kernels' lanes.
};

struct Plan {
  static constexpr std::size_t kFirstFields = 12;

  Network network;  // Without its labels, which only cost memory on a node.
  SsaPath path;
  Program program = Program();
  std::uint64_t slices = 1;
  std::uint64_t slices_per_range = 1;  // Ranges are the units of commit.
  Rank min_nodes = 1;  // The smallest gang that fits, and that resumes in time if any can.
  Rank gang_size = 1;  // The best gang when nodes are to spare; no more help.
  Prediction prediction = Prediction();
  Checks checks = Checks();
  ComplexResult complex_result = ComplexResult::kNone;
  // If it gives the environments of a real form: the user's network, encoded, whose values follow
  // the plan's own in the leaf file.
  std::string given_network;
  // Of the one leaf file that it may run on. None until it is a job's plan.
  std::optional<std::uint64_t> leaf_identity;
  std::optional<Sampling> sampling;  // Its prediction is then for all the samples.
  // Of the first run, if that was proved for this program and these leaves: see src/proof.
  std::optional<NormProof> norm_proof;
  std::optional<Certificate> certificate;  // Its first run is then corrected, and may be enough.

  std::uint64_t ranges() const { return divide_up(slices, slices_per_range); }
  SliceRange range(std::uint64_t number) const {
    return {number * slices_per_range, std::min(slices, (number + 1) * slices_per_range)};
  }

  // The job as the scheduler sees it: runs of equally many tasks, each of consecutive *units*.
  // Those are whole samples, or else slices.
  bool has_whole_samples() const { return sampling && !sampling->spread; }
  std::uint64_t units() const;
  // That a run is expected to make. A search for eigenvalues usually ends long before its last.
  std::uint64_t usual_slices() const {
    return program.krylov ? program.krylov->usual_products() : slices;
  }
  std::uint64_t units_per_task() const;
  std::uint64_t tasks_per_run() const { return divide_up(units(), units_per_task()); }
  SliceRange units_of(std::uint64_t task) const;  // Slices are counted within their sample.
  std::uint32_t run_of(std::uint64_t task) const { return task / tasks_per_run(); }
  // These two are not for whole samples.
  std::uint64_t sample_of(std::uint64_t task) const { return task % tasks_per_run() / ranges(); }
  std::uint64_t task_of(std::uint32_t run, std::uint64_t sample, std::uint64_t range) const {
    return run * tasks_per_run() + sample * ranges() + range;
  }
};

// Does no I/O. Throws Refused, with the figures, for an invalid path or if it finds no order that
// fits. Once stopped, or near the ceiling, it returns the best plan so far.
Plan make_plan(const Network& network, const ClusterProfile& profile, const PlanOptions& options,
               std::stop_token stop = {});

struct RoughPlan {
  SsaPath path;  // Empty if make_plan() would surely refuse. The figures are then infinite.
  double flops = INFINITY;   // If the objective is flops. A good order may have ten times fewer.
  double excess = INFINITY;  // Bits by which it is too wide for the cluster.
  Seconds time{INFINITY};    // By the search's own estimate, with no layout.
  Rank fewest_nodes = 1;     // Likewise.
  bool is_in_parts = false;  // Whether it fits only so.
};

// The best of the search's first round, which takes some hundredths of a second.
RoughPlan rough_plan(const Network& network, const ClusterProfile& profile, PlanOptions options,
                     std::stop_token stop = {});

// What the cost model predicts for `options.path` on the job's share of the cluster, which takes a
// layout. Infinite if that does not fit.
Seconds time_if_laid_out(const Network& network, const ClusterProfile& profile, PlanOptions options,
                         std::stop_token stop = {});

// Predicts the plan's times again, as a job on a running cluster, whose rates need not be
// those that it was made with. They then count all of its first runs. Nothing else changes.
void retime(Plan& plan, const ClusterProfile& profile);

// The profile on which runs compute for so many times as long. A corrected run has such a pace.
ClusterProfile slowed_by(double pace, ClusterProfile profile);
inline double pace_of(const Plan& plan) {
  return plan.certificate ? plan.certificate->pace : 1;
}

// Raises `min_nodes` if it would resume too late at the profile's rates. The search has seen those
// only coarsely.
void keep_resume_promise(Plan& plan, const ClusterProfile& profile);

inline Precision precision_of(const Plan& plan) {
  return is_wide(plan.program.element) ? Precision::kWide : Precision::kDouble;
}

std::string encode_plan(const Plan& plan);

// Checks every reference and size, so that the executor can trust it. Throws Corrupt.
Plan decode_plan(std::string_view bytes);

// For bytes that are known, by their digest, to be those of a plan that has passed check_plan().
// The check takes most of the time of decode_plan(), and every member of a gang would repeat it.
Plan decode_checked_plan(std::string_view bytes);

// Steps of the tree in the operations [begin, end).
std::uint64_t count_steps(const Program& program, std::size_t begin, std::size_t end);

}  // namespace harrow
