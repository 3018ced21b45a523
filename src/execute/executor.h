// One member's share of a gang's work. Every member makes the same calls in the same order, on its
// compute thread. The embedded mode is a gang of one.
//
// Any exception ends the gang: the executor has then aborted the transport, and cannot be used
// again. GangBroken, Unavailable and Corrupt are worth another try with a new gang; Bug is not.
#pragma once

#include <memory>
#include <optional>

#include "base/checksum.h"
#include "base/file.h"
#include "execute/capture_image.h"
#include "execute/checkpoint.h"
#include "execute/dealing/dealer.h"
#include "plan/plan.h"
#include "wire/transport.h"

namespace harrow {

// The computing that went into a member's own blocks, and that a smaller share would shorten.
struct BlockWork {
  double flops = 0;
  Seconds time{};
  Seconds without_core{};  // A part of `time`. The executor leaves it to its node to measure.
};

struct ExecutionStats {
  double flops = 0;
  Bytes bytes_sent = 0;
  Bytes checkpoint_bytes = 0;  // Captured, before redundancy.
  Seconds computing{};
  Seconds waiting{};
  Seconds checkpointing{};
  BlockWork block_work;
};

// How the node around an executor follows and steers it. Called by one compute thread at a time,
// possibly millions of times, so each call must be cheap.
class Supervisor {
 public:
  virtual ~Supervisor() = default;

  // This member has done everything before `position`.
  virtual void reached(const Position& /*position*/, const ExecutionStats& /*so_far*/) {}

  // It has done this share of the operation at `position`, which may take minutes.
  virtual void part_way(const Position& /*position*/, double /*share*/,
                        const ExecutionStats& /*so_far*/) {}

  // Throws to end the work at once. Asked after every block, and by several threads at once.
  virtual void check_alive() {}

  // Asked at each place that suits a checkpoint. One is taken if some member says kDue and none
  // says kBusy, so that all agree.
  enum class Wish { kNone, kDue, kBusy };
  virtual Wish checkpoint_wish(const Position& /*position*/) { return Wish::kNone; }

  // A checkpoint that is due waits this long for such a place. Rank 0's answer counts.
  virtual Seconds patience_for_a_place() { return Seconds::max(); }
  // Asked at other places, at least twice in that time: see execute/lookout.h.
  virtual Wish overdue_checkpoint_wish(const Position& /*position*/) { return Wish::kNone; }
  // But within the operation at `position`, where that costs more, at most once in this time.
  virtual Seconds least_stage_time(const Position& /*position*/) { return {}; }

  // Into how many sections each member cuts its capture, if all together have about this size. It
  // must be the same on every member.
  virtual std::size_t count_sections(Bytes /*checkpoint_size*/) { return 1; }

  // A file of each of these sizes, or none if there is no room. Unless every member gets its files,
  // no capture is taken.
  virtual std::vector<File> capture_files(std::span<const Bytes> /*section_sizes*/) { return {}; }

  // False if those files have no room behind them. The capture then stays in memory until it has
  // been sent, and the work waits for that as far as it must. None is taken if that is not
  // possible.
  virtual bool files_have_room() { return true; }

  // Follows each capture_files(), with no image if no capture was taken. The work goes on.
  virtual void captured(const Position& /*position*/, std::unique_ptr<CaptureImage> /*image*/) {}
};

struct ExecutorSetup {
  const Plan& plan;
  LeafFile leaf_file;
  Transport* transport = nullptr;  // None for a gang of one.
  Supervisor& supervisor;
  unsigned threads = 1;
  Weights weights;                // The same on every member. None: equal weights.
  Bytes room_for_all_phases = 0;  // Beyond the plan's bound, for one that will serve further jobs.
  Dealer* dealer = nullptr;       // For all members or none. Without one, the weights stay.
  bool looks_early = false;       // The same on every member: see lookout.h.
};

struct RangeTask {
  SliceRange slices;
  Path sum_file;  // Rank 0 writes it: see execute/sum_file.h.
  // A checkpoint of this run, at this range or of the invariant values alone, taken by any gang.
  Checkpoint* resume_from = nullptr;
  std::uint32_t run = 0;  // Its place in Checks::runs.
  // Needed if the program keeps snapshots on disk: layout::place_on_disk() gives its size.
  Path snapshot_file;
  bool strict_audits = false;  // See accuracy/auditing.h.
  std::uint64_t sample = 0;
};

class Executor {
 public:
  // Maps the pool: bound_memory(program, its BlockShare).pool() bytes, until it is destroyed. There
  // is one for each slice that it runs at once.
  explicit Executor(const ExecutorSetup& setup);
  ~Executor();

  // Invariant values are computed or restored by the first call, and kept for later ones.
  // On rank 0 it returns the sum's fingerprint, without which its file is not to be trusted.
  Checksum run(const RangeTask& task);

  // For the next job of the same plan, which has one slice. With none, it only lets the last job's
  // go.
  void use_leaves(const std::optional<LeafFile>& leaf_file);

  const ExecutionStats& stats() const;

 private:
  class Member;
  std::unique_ptr<Member> member_;
};

}  // namespace harrow
