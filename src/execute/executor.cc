#include "execute/executor.h"

#include <array>
#include <unordered_map>

#include "base/hang_detection/watched_thread.h"
#include "execute/accuracy/rounding_mode.h"
#include "execute/allowance.h"
#include "execute/batch.h"
#include "execute/capture.h"
#include "execute/dealing/review.h"
#include "execute/krylov/steps.h"
#include "execute/lookout.h"
#include "execute/operations/collect.h"
#include "execute/operations/gradient.h"
#include "execute/operations/load.h"
#include "execute/operations/multiply.h"
#include "execute/operations/observe.h"
#include "execute/operations/parts.h"
#include "execute/operations/phase.h"
#include "execute/operations/snapshot_file.h"
#include "execute/range_sum.h"
#include "execute/stages.h"
#include "execute/transfers.h"
#include "execute/tunables.h"
#include "plan/backward/remaking.h"
#include "plan/geometry.h"
#include "plan/liveness.h"

namespace harrow {

class Executor::Member {
 public:
  explicit Member(const ExecutorSetup& setup)
      : context_(setup),
        loader_(std::in_place, context_, setup.leaf_file),
        leaf_file_(setup.leaf_file),
        sum_layout_(setup.plan),
        room_for_all_phases_(setup.room_for_all_phases),
        lookout_(setup.looks_early || context_.gang_size == 1) {
    context_.count_done = [this](double share) { count_done(share); };
  }

  // Gives it a further pool for each slice that it can run beside its own.
  void add_helpers(const ExecutorSetup& setup) {
    if (context_.gang_size > 1) return;
    const Program& program = context_.program;
    const unsigned pools = std::min(program.slices_at_once, setup.threads / program.threads);
    while (helpers_.size() + 1 < pools) helpers_.push_back(std::make_unique<Member>(setup));
    if (pools > 1) batch_threads_.emplace(pools);
  }

  Checksum run(const RangeTask& task) {
    HARROW_CHECK(task.slices.begin < task.slices.end && task.slices.end <= context_.plan.slices);
    // Kernels set allowances of their own. This one covers the work between them, which moves at
    // most the pool's content, in memory or through a file.
    const hang_detection::Allowance allowance(
        allowance_for(0, context_.values.pool().size() / context_.values.bytes(1)));
    const RoundingMode mode(context_.plan.checks, task.run);
    choose_auditing(task);
    counted_until_ = Clock::now();
    if (context_.plan.sampling) {  // It may be a repetition: see samples/repeating.h.
      loader_->forget_leaves();
      for (const auto& helper : helpers_) helper->loader_->forget_leaves();
    }
    if (context_.rank == 0) sum_.emplace(sum_layout_, task.slices, File::create(task.sum_file));

    const std::uint32_t first_varying = context_.program.invariant_operations;
    Position position = starting_position(task);
    if (sum_ && sum_layout_.has_environments()) sum_->start_all();
    if (position.invariant()) {
      advance(task, position, first_varying);
      position.slice = task.slices.begin;
    }
    invariants_ = task.run;
    for (std::uint64_t slice = *position.slice; slice < task.slices.end; ++slice) {
      const bool is_resumed = task.resume_from && task.resume_from->position().slice == slice;
      if (helpers_.empty() || is_resumed) {
        position.slice = slice;
        advance(task, position, context_.program.operations.size());
      } else {
        slice = run_batch(task, slice);
      }
      if (!context_.program.krylov) {
        collect_result(context_, sum_layout_, slice, sum());
      } else if (krylov::collect_if_finished(context_, leaf_file_, sum_layout_, sum())) {
        break;
      }
      position.operation = first_operation(slice + 1);
    }

    if (sum_) sum_->flush();
    const Checksum fingerprint = sum_ ? sum_->fingerprint() : 0;
    sum_.reset();
    snapshots_.reset();
    count_time();
    return fingerprint;
  }

  void use_leaves(const std::optional<LeafFile>& leaf_file) {
    HARROW_CHECK(helpers_.empty() && !context_.plan.certificate);
    invariants_.reset();
    loader_.reset();
    if (!leaf_file) return;
    leaf_file_ = *leaf_file;
    loader_.emplace(context_, leaf_file_);
  }

  void abort() {
    if (context_.transport) context_.transport->abort();
  }

  const ExecutionStats& stats() const { return context_.stats; }

 private:
  enum class Place { kMarked, kOther };

  void choose_auditing(const RangeTask& task) {
    const Auditing kind = task.strict_audits ? Auditing::kStrict : Auditing::kLenient;
    const Auditing before = context_.auditing;
    context_.auditing = is_audited(context_.plan, task.run) ? kind : Auditing::kNone;
    context_.run = task.run;
    if (context_.auditing != before) forget_phases();
  }

  void forget_phases() {
    phases_.clear();
    phase_bytes_ = 0;
  }

  // Of a slice that follows another: the values of the operations before it are still good.
  std::uint32_t first_operation(std::uint64_t slice) const {
    std::uint32_t first = context_.program.invariant_operations;
    while (slice % context_.program.operations[first].period != 0) ++first;
    return first;
  }

  // See execute/batch.h. Returns the batch's last slice, whose result is yet to be collected.
  std::uint64_t run_batch(const RangeTask& task, std::uint64_t first_slice) {
    const std::vector<SliceRange> batch =
        next_batch(context_.program, {first_slice, task.slices.end}, helpers_.size() + 1);
    const auto member_for = [&](std::size_t stretch) -> Member& {
      return stretch + 1 == batch.size() ? *this : *helpers_[stretch];
    };
    batch_threads_->for_each(batch.size() - 1,
                             [&](std::uint64_t i) { helpers_[i]->copy_invariants(*this); });
    batch_threads_->for_each(
        batch.size(), [&](std::uint64_t i) { member_for(i).compute_stretch(task, batch[i]); });
    for (std::size_t i = 0; i < batch.size(); ++i) {
      Member& member = member_for(i);
      member.held_.add_to(*sum_, member.context_, sum_layout_, batch[i].begin);
      if (&member == this) break;
      collect_result(member.context_, sum_layout_, batch[i].end - 1, sum());
      context_.stats.flops += std::exchange(member.context_.stats.flops, 0);
    }

    const std::uint64_t last = batch.back().end - 1;
    const Position position{last, static_cast<std::uint32_t>(context_.program.operations.size())};
    count_time();
    context_.supervisor.reached(position, context_.stats);
    if (last + 1 < task.slices.end) offer_checkpoint(task, position, Place::kMarked);
    return last;
  }

  void copy_invariants(const Member& source) {
    if (invariants_ == source.invariants_) return;
    start_again();
    context_.values.copy_live_values(source.context_.values, context_.program.invariant_operations);
    invariants_ = source.invariants_;
  }

  // It reports no progress, since the slices before it may not be done.
  void compute_stretch(const RangeTask& task, SliceRange stretch) {
    const std::vector<Operation>& operations = context_.program.operations;
    choose_auditing(task);
    in_hand_ = {.operations = 0};
    std::uint32_t first = context_.program.invariant_operations;
    for (std::uint64_t slice = stretch.begin; slice < stretch.end;
         first = first_operation(++slice)) {
      for (std::uint32_t number = first; number < operations.size(); ++number) {
        execute(operations[number], task, {slice, number});
        hang_detection::beat();
        context_.supervisor.check_alive();
      }
      if (slice + 1 < stretch.end) held_.hold(context_);
    }
  }

  void start_again() {
    invariants_.reset();
    context_.values.start_again();
  }

  Position starting_position(const RangeTask& task) {
    Checkpoint* checkpoint = task.resume_from;
    const Position saved = checkpoint ? checkpoint->position() : Position{};
    if (saved.invariant() && invariants_ == task.run) {
      return {.operation = context_.program.invariant_operations};
    }
    start_again();
    if (checkpoint) {
      check_position(task, saved);
      Restorer restorer(capture_scope(task), *checkpoint);
      if (sum_layout_.has_environments()) remake_snapshots(task, saved, restorer);
      if (saved.within.begun()) drop_remade_blocks(context_, saved);
      restorer.restore_rest();
    }
    return saved;
  }

  // See plan/backward/remaking.h. It reports no progress, since all this has been reported before.
  void remake_snapshots(const RangeTask& task, const Position& position, Restorer& restorer) {
    const Program& program = context_.program;
    const std::vector<bool> repeated = backward::repeated_operations(program, position.operation);
    in_hand_ = {.operations = 0};
    for (std::uint32_t number = 0; number < position.operation; ++number) {
      const ValueIds inputs = inputs_of(program.operations[number]);
      if (repeated[number]) {
        restorer.restore({inputs.data(), inputs.size()});
        execute(program.operations[number], task, {position.slice, number});
        hang_detection::beat();
        context_.supervisor.check_alive();
      } else {
        context_.values.begin_operation(number);
        for (const ValueId input : inputs) context_.values.release(input);
      }
    }
  }

  void check_position(const RangeTask& task, const Position& position) const {
    const Program& program = context_.program;
    const bool in_range = position.invariant()
                              ? position.operation <= program.invariant_operations
                              : *position.slice >= task.slices.begin &&
                                    *position.slice < task.slices.end &&
                                    position.operation >= program.invariant_operations &&
                                    position.operation <= program.operations.size();
    if (!in_range) {
      throw CheckpointDamaged("a checkpoint is not of slices {} to {}", task.slices.begin,
                              task.slices.end);
    }
    if (position.within.begun() && !lies_within_its_operation(position)) {
      throw CheckpointDamaged("a checkpoint is not within operation {}", position.operation);
    }
  }

  bool lies_within_its_operation(const Position& position) const {
    const Program& program = context_.program;
    const std::size_t end =
        position.invariant() ? program.invariant_operations : program.operations.size();
    return position.operation < end && position.within.done < position.within.total &&
           position.within.total == stage_units(program, program.operations[position.operation]);
  }

  void advance(const RangeTask& task, Position& position, std::size_t end) {
    context_.slice = position.slice.value_or(0);
    while (position.operation < end) {
      const bool crosses_valley = position.operation + 1 < end && can_cross_valley(position);
      const ExecutionStats before = context_.stats;
      in_hand_ = {
          {position.slice, position.operation}, crosses_valley ? 2u : 1u, position.within.share()};
      const bool looks = execute_in_hand(task, position);
      position.operation += in_hand_.operations;
      const Operation& operation = context_.program.operations[position.operation - 1];
      count_time();
      if (works_on_blocks(operation)) count_block_work(before);
      context_.supervisor.check_alive();
      context_.supervisor.reached(position, context_.stats);

      const bool last = position.operation == end;
      const bool range_done = last && position.slice == task.slices.end - 1;
      const bool marked = operation.checkpoint_after || last;
      if ((marked || looks) && !range_done) {
        offer_checkpoint(task, position, marked ? Place::kMarked : Place::kOther);
      }
      if (std::exchange(review_is_due_, false) && review_shares(context_)) forget_phases();
    }
  }

  // Returns whether the gang is then to look for an overdue checkpoint.
  bool execute_in_hand(const RangeTask& task, Position& position) {
    const Operation* operation = &context_.program.operations[position.operation];
    if (in_hand_.operations == 2) {
      cross_valley(position);
      return lookout_.passes(Seconds{operation[0].seconds + operation[1].seconds});
    }
    Seconds predicted{operation->seconds};
    if (const auto share = share_of_first_stage(position, predicted)) {
      predicted *= execute_in_stages(task, position, *share);
    } else {
      execute(*operation, task, position);
    }
    return lookout_.passes(predicted);
  }

  // None if the work from here, which is predicted to take so long, is better not cut.
  std::optional<double> share_of_first_stage(const Position& position, Seconds predicted) {
    if (position.within.begun()) return agree_on_stage(position) / predicted;
    if (predicted < kLeastTimeForStages || predicted <= lookout_.stride()) return std::nullopt;
    const Program& program = context_.program;
    const Operation& operation = program.operations[position.operation];
    if (stage_units(program, operation) < 2) return std::nullopt;
    // A later stage adds to its sums in place, and so could not be done twice.
    if (std::holds_alternative<Gradient>(operation.action) && context_.auditing != Auditing::kNone)
      return std::nullopt;
    const double share = agree_on_stage(position) / predicted;
    if (share > 0.5 || !can_resume_within(context_, position.operation)) return std::nullopt;
    return share;
  }

  // The predicted time of the next one, going by the pace that rank 0 has measured.
  Seconds agree_on_stage(const Position& position) {
    std::uint8_t stride = 0;
    if (Supervisor& supervisor = context_.supervisor; context_.rank == 0) {
      count_time();
      stride = lookout_.stride_for(
          std::max(supervisor.patience_for_a_place() / 2, supervisor.least_stage_time(position)),
          busy_);
    }
    return Lookout::length_of(or_across_gang(context_, stride));
  }

  // Returns the share of the last one.
  double execute_in_stages(const RangeTask& task, Position& position, double share_wanted) {
    const Operation& operation = context_.program.operations[position.operation];
    const Seconds predicted{operation.seconds};
    const DitherScope of_operation(dither_at(position));
    context_.values.begin_operation(position.operation);
    while (true) {
      const double share = execute_stage(operation, position.within, share_wanted);
      if (!position.within.begun()) return share;
      hang_detection::beat();
      context_.supervisor.check_alive();
      lookout_.passes(share * predicted);
      share_wanted = agree_on_stage(position) / predicted;
      offer_checkpoint(task, position, Place::kOther);
    }
  }

  double execute_stage(const Operation& operation, StageProgress& progress, double share) {
    if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
      return execute_multiply_stage(context_, *multiply, progress, share);
    }
    if (const auto* gradient = std::get_if<Gradient>(&operation.action)) {
      return execute_gradient_stage(context_, *gradient, progress, share);
    }
    return CompiledPhase(context_, std::get<Phase>(operation.action))
        .execute_stage(progress, share);
  }

  // The gang must know before a valley whether it will stop there for a checkpoint.
  bool can_cross_valley(Position position) {
    const Program& program = context_.program;
    if (context_.gang_size == 1 || position.within.begun()) return false;
    if (!runs_with_next(program, position.operation, context_.values.lifetimes())) return false;
    const Operation* both = &program.operations[position.operation];
    if (share_of_first_stage(position, Seconds{both[0].seconds + both[1].seconds})) return false;
    const bool may_stop = program.operations[position.operation++].checkpoint_after;
    return !may_stop || !gang_wants_checkpoint(position, Place::kMarked);
  }

  void cross_valley(const Position& position) {
    const Operation* both = &context_.program.operations[position.operation];
    context_.values.begin_operation(position.operation + 1);
    CompiledPhase first(context_, std::get<Phase>(both[0].action));
    CompiledPhase second(context_, std::get<Phase>(both[1].action));
    first.execute_with(second, dither_at(position),
                       dither_at({position.slice, position.operation + 1}));
  }

  // Slices that may share an operation's value give it the same dither.
  Dither dither_at(const Position& position) const {
    const Program& program = context_.program;
    const Dither dither = thread_dither().at(position.operation);
    if (position.operation < program.invariant_operations) return dither;
    return dither.at(*position.slice / program.operations[position.operation].period);
  }

  void execute(const Operation& operation, const RangeTask& task, const Position& position) {
    const DitherScope of_operation(dither_at(position));
    context_.slice = position.slice.value_or(0);
    context_.values.begin_operation(position.operation);
    if (const auto* load = std::get_if<Load>(&operation.action)) {
      loader_->load(*load, position.slice.value_or(0), task.run, task.sample);
    } else if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
      execute_multiply(context_, *multiply);
    } else if (const auto* ones = std::get_if<Ones>(&operation.action)) {
      execute_ones(context_, *ones);
    } else if (const auto* gradient = std::get_if<Gradient>(&operation.action)) {
      execute_gradient(context_, *gradient);
    } else if (const auto* observe = std::get_if<Observe>(&operation.action)) {
      execute_observe(context_, *observe, loader_->gauge(task.run));
    } else if (const auto* take = std::get_if<Take>(&operation.action)) {
      execute_take(context_, *take);
    } else if (const auto* join = std::get_if<Join>(&operation.action)) {
      execute_join(context_, *join);
    } else if (const auto* step = std::get_if<KrylovStep>(&operation.action)) {
      krylov::execute_step(context_, *step);
    } else if (const auto* collect = std::get_if<Collect>(&operation.action)) {
      collect_environment(context_, sum_layout_, *collect, *position.slice, sum());
    } else if (const auto* copy = std::get_if<Copy>(&operation.action)) {
      if (!snapshots_) snapshots_.emplace(context_, task.snapshot_file);
      snapshots_->execute(*copy, *position.slice);
    } else {
      execute_phase(std::get<Phase>(operation.action), position);
    }
  }

  void execute_phase(const Phase& phase, const Position& position) {
    if (const auto cached = phases_.find(position.operation); cached != phases_.end()) {
      return cached->second.execute();
    }
    CompiledPhase compiled(context_, phase);
    compiled.execute();
    const bool runs_again =
        (context_.plan.slices > 1 || context_.plan.sampling) && !position.invariant();
    const Bytes room = runs_again ? context_.program.cache_bytes / kCacheParts * (kCacheParts - 1)
                                  : room_for_all_phases_;
    if (room > 0 && compiled.serves_every_slice() && phase_bytes_ + compiled.heap_bytes() <= room) {
      phase_bytes_ += compiled.heap_bytes();
      phases_.emplace(position.operation, std::move(compiled));
    }
  }

  bool gang_wants_checkpoint(const Position& position, Place place) {
    constexpr std::uint8_t kDue = 1 << Lookout::kStrideBits, kBusy = 2 * kDue, kStride = kDue - 1;
    Supervisor& supervisor = context_.supervisor;
    const Supervisor::Wish wish = place == Place::kMarked
                                      ? supervisor.checkpoint_wish(position)
                                      : supervisor.overdue_checkpoint_wish(position);
    std::uint8_t flags =
        (wish == Supervisor::Wish::kDue ? kDue : 0) | (wish == Supervisor::Wish::kBusy ? kBusy : 0);
    if (context_.rank == 0) flags |= lookout_.propose(supervisor.patience_for_a_place() / 2, busy_);
    // A gang with a dealer votes on a second byte.
    std::array<std::uint8_t, 2> votes{flags,
                                      context_.dealer && context_.rank == 0 &&
                                          context_.dealer->wants_review(effort_of(context_))};
    or_across_gang(context_, std::span(votes).first(context_.dealer ? 2 : 1));
    lookout_.agree_on(votes[0] & kStride);
    const bool is_wanted = (votes[0] & ~kStride) == kDue;
    review_is_due_ = votes[1] != 0 && !is_wanted;
    return is_wanted;
  }

  void offer_checkpoint(const RangeTask& task, const Position& position, Place place) {
    if (!gang_wants_checkpoint(position, place)) return;
    Supervisor& supervisor = context_.supervisor;

    const Clock::time_point start = Clock::now();
    const Seconds waited = context_.stats.waiting;
    supervisor.captured(position, try_capture(capture_scope(task), position));
    context_.stats.checkpointing += Clock::now() - start - (context_.stats.waiting - waited);
  }

  std::unique_ptr<CaptureImage> try_capture(const CaptureScope& scope, const Position& position) {
    const std::vector<Bytes> sizes = section_sizes(scope, position);
    std::vector<File> files = context_.supervisor.capture_files(sizes);
    const bool able = !files.empty() && (context_.supervisor.files_have_room() ||
                                         can_stay_in_memory(scope, position));
    if (or_across_gang(context_, !able)) return nullptr;
    // Every multiply begins with this, and would then have to wait for the pieces that it moves.
    if (has_multiply(context_.program)) context_.values.compact();
    for (const Bytes size : sizes) context_.stats.checkpoint_bytes += size;
    return take_capture(scope, position, std::move(files));
  }

  CaptureScope capture_scope(const RangeTask& task) { return {context_, task, sum_layout_, sum()}; }

  RangeSum* sum() { return sum_ ? &*sum_ : nullptr; }

  // Whatever time is not spent waiting or checkpointing is spent computing.
  void count_time() {
    const Clock::time_point now = Clock::now();
    busy_ += now - std::exchange(counted_until_, now);
    const Seconds for_pins = context_.values.pool().time_waited();
    context_.stats.checkpointing += for_pins - std::exchange(waited_for_pins_, for_pins);
    context_.stats.computing = busy_ - context_.stats.waiting - context_.stats.checkpointing;
  }

  void count_done(double share) {
    if (in_hand_.operations == 0) return;
    in_hand_.done = std::min(in_hand_.done + share * context_.counted_share, 1.0);
    count_time();
    // The two sides of a valley advance together, but are reported in turn, by predicted time.
    Position position = in_hand_.position;
    const Operation* first = &context_.program.operations[position.operation];
    double done = in_hand_.done;
    if (in_hand_.operations == 2) {
      const double both = first[0].seconds + first[1].seconds;
      const double split = both > 0 ? first[0].seconds / both : 0.5;
      position.operation += done > split;
      if (done > 0) done = done > split ? (done - split) / (1 - split) : done / split;
    }
    context_.supervisor.part_way(position, done, context_.stats);
  }

  bool works_on_blocks(const Operation& operation) const {
    const bool uses_disk = std::holds_alternative<Load>(operation.action) ||
                           std::holds_alternative<Collect>(operation.action) ||
                           std::holds_alternative<Copy>(operation.action);
    // Its flops are far slower than a kernel's, and would make a sound member look slow.
    if (std::holds_alternative<Observe>(operation.action)) return false;
    if (std::holds_alternative<KrylovStep>(operation.action)) return false;
    return !uses_disk && !worked_blocks(context_.program, operation).empty();
  }

  void count_block_work(const ExecutionStats& before) {
    ExecutionStats& stats = context_.stats;
    stats.block_work.flops += stats.flops - before.flops;
    stats.block_work.time += stats.computing - before.computing;
    context_.time_on_blocks += stats.computing - before.computing + stats.waiting - before.waiting;
  }

  Context context_;
  std::optional<Loader> loader_;
  LeafFile leaf_file_;  // The loader's.
  const SumLayout sum_layout_;
  const Bytes room_for_all_phases_;
  bool review_is_due_ = false;  // As the gang has agreed.
  std::optional<RangeSum> sum_;
  std::optional<SnapshotFile> snapshots_;
  std::optional<std::uint32_t> invariants_;  // The run whose invariant values we hold.
  std::unordered_map<std::uint32_t, CompiledPhase> phases_;
  Bytes phase_bytes_ = 0;
  struct {
    Position position;
    std::uint32_t operations = 1;  // None within a batch.
    double done = 0;               // The share of them.
  } in_hand_;                      // What is being executed.
  Lookout lookout_;
  Seconds busy_{};
  Seconds waited_for_pins_{};
  Clock::time_point counted_until_;

  // For slices side by side.
  std::vector<std::unique_ptr<Member>> helpers_;
  std::optional<Workers> batch_threads_;
  HeldResults held_;
};

Executor::Executor(const ExecutorSetup& setup) try : member_(std::make_unique<Member>(setup)) {
  member_->add_helpers(setup);
} catch (...) {
  if (setup.transport) setup.transport->abort();
}

Executor::~Executor() = default;

Checksum Executor::run(const RangeTask& task) {
  try {
    return member_->run(task);
  } catch (...) {
    member_->abort();
    throw;
  }
}

void Executor::use_leaves(const std::optional<LeafFile>& leaf_file) {
  member_->use_leaves(leaf_file);
}

const ExecutionStats& Executor::stats() const {
  return member_->stats();
}

}  // namespace harrow
