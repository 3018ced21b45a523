#include "execute/operations/gradient.h"

#include <algorithm>

#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/allowance.h"
#include "execute/operations/block_threads.h"
#include "execute/operations/gang_sum.h"
#include "execute/stages.h"
#include "network/tunables.h"
#include "plan/backward/gradient_shape.h"
#include "plan/geometry.h"
#include "plan/tunables.h"
#include "tensor/dither.h"
#include "tensor/guards/fold.h"
#include "tensor/sectors/sector_gradient.h"

namespace harrow {
namespace {

// The runs of a Gradient. They are compiled once, as far as the memory bound allows for their
// tables, and the others for each use.
class Runs {
 public:
  Runs(const Context& context, const Phase& phase, const GradientShape& shape)
      : threads_(context.program.threads_per_run(phase)) {
    if (const SectorPhase* sectors = context.program.sectors_of_gradient(phase)) {
      keep_all(
          sector_gradient(context.program.charges,
                          shape_in_slice(context.program, sectors->shape, context.slice),
                          stored_for_gradient(context.program, phase, context.values.element()),
                          sectors->tape, threads_),
          shape);
      return;
    }
    keep(shape.last_adjoint);
    for (const GradientStep& step : shape.steps) {
      keep(step.forward);
      keep(step.backward);
    }
  }

  std::shared_ptr<const Run> operator[](const RunShape& shape) const {
    const auto found = kept_.find(&shape);
    return found != kept_.end() ? found->second : std::make_shared<const Run>(shape, threads_);
  }

  std::vector<sectors::OperandAdjoint> in_sectors;  // By step, if the tensor is symmetric.

 private:
  void keep_all(SectorGradient compiled, const GradientShape& shape) {
    const auto keep_as = [&](const RunShape* key, Run& run) {
      kept_.emplace(key, std::make_shared<const Run>(std::move(run)));
    };
    keep_as(&shape.last_adjoint, *compiled.last_adjoint);
    for (std::size_t i = 0; i < shape.steps.size(); ++i) {
      keep_as(&shape.steps[i].forward, compiled.forward[i]);
      keep_as(&shape.steps[i].backward, compiled.backward[i]);
    }
    keep_as(nullptr, compiled.forward.back());  // For its tables.
    in_sectors = std::move(compiled.operand_adjoints);
  }

  void keep(const RunShape& shape) {
    if (table_bytes_ > kGradientTableBytes) return;
    auto run = (*this)[shape];
    if ((table_bytes_ += run->table_bytes()) <= kGradientTableBytes) kept_.emplace(&shape, run);
  }

  unsigned threads_;
  std::unordered_map<const RunShape*, std::shared_ptr<const Run>> kept_;
  Bytes table_bytes_ = 0;
};

// What the lanes of one Gradient have in common.
struct Shared {
  Context& context;
  const Gradient& gradient;
  const BlockStage* stage;  // None if all is done at once.
  const GradientShape shape{
      gradient_shape(context.program, gradient.phase, context.values.element())};
  const RunCost cost{gradient_cost(context.program, gradient.phase)};
  const Runs runs{context, gradient.phase, shape};
  const bool blocked = !gradient.phase.block_modes.empty();
  const BlockRange blocks{
      blocked ? context.block_map.owned(context.rank, volume(gradient.phase.block_modes))
              : BlockRange{0, 1}};
  BlockThreads threads{context, gradient.phase};
};

// Takes blocks forward and backward in its own part of the workspace, and adds up what they give
// to the operands' adjoints. Of n lanes each takes every nth block, so no sum depends on timing.
class Lane {
 public:
  // A rehearsal lets no block go, keeps none and counts no progress.
  enum class Purpose { kResult, kRehearsal };

  Lane(Shared& shared, unsigned number, Workers& workers, Purpose purpose = Purpose::kResult)
      : shared_(shared),
        is_rehearsal_(purpose == Purpose::kRehearsal),
        context_(shared.context),
        values_(context_.values),
        phase_(shared.gradient.phase),
        shape_(shared.shape),
        number_(number),
        workers_(workers),
        workspace_(shared.threads.workspace_of(number)),
        tape_(shape_.steps.size()) {
    for (std::size_t i = 0; i < shape_.steps.size(); ++i) start_operand(i);
    for (const Absorb& step : phase_.steps) {
      view_starts_.emplace_back(phase_.block_modes, context_.program.values[step.operand].modes);
    }
  }

  // Returns its sum for each operand. Those of lane 0 lie where the adjoints belong.
  std::vector<Part> execute() {
    const BlockStage* stage = shared_.stage;
    const std::uint64_t count = stage ? stage->blocks.size() : shared_.blocks.size();
    for (std::uint64_t i = number_; i < count; i += phase_.blocks_at_once) {
      const std::uint64_t block = stage ? stage->blocks[i] : shared_.blocks.begin + i;
      const hang_detection::Allowance allowance(
          allowance_for(shared_.cost.weighted_multiply_adds, shared_.cost.elements_moved));
      const DitherScope of_block(block);
      go_forward(block);
      go_backward(block);
      shared_.threads.exclusively([&] {
        if (!is_rehearsal_) count_block();
        context_.supervisor.check_alive();
      });
    }
    std::vector<Part> sums;
    for (const Operand& operand : operands_) {
      sums.push_back({operand.adjoint.front().data,
                      unify(values_.element(), operand.adjoint, operand.part_elements)});
      add_to_seal(sums.back(), operand.adjoint.size() * operand.part_elements);
    }
    return sums;
  }

  // Of all that it has computed, in a strict audit.
  Seal seal() const { return seal_; }

 private:
  struct Operand {
    Projection part;  // From a block to its part of the operand's adjoint.
    std::vector<Part> adjoint;
    std::uint64_t part_elements = 0;
  };

  void start_operand(std::size_t i) {
    const GradientStep& step = shape_.steps[i];
    const Modes& modes = step.operand_adjoint;
    Operand operand{.part = {phase_.block_modes, step.operand_blocks},
                    .adjoint = std::vector<Part>(volume(step.operand_blocks)),
                    .part_elements = volume(modes) / volume(step.operand_blocks)};
    const Part& adjoint = values_.replicated(shared_.gradient.operand_adjoints[i]);
    std::byte* data = number_ == 0 ? adjoint.data : place(step.sum_offset);
    // One lane of the gang goes on from the sum of the earlier stages.
    const bool goes_on =
        shared_.stage && !shared_.stage->first && number_ == 0 && context_.rank == 0;
    hang_detection::in_portions(
        goes_on ? 0 : values_.bytes(volume(modes)),
        [&](auto first, auto count) { std::fill_n(data + first, count, std::byte()); });
    for (Part& part : operand.adjoint) {
      part.data = std::exchange(data, data + values_.bytes(operand.part_elements));
      if (goes_on) part.magnitude = adjoint.magnitude;
    }
    operands_.push_back(std::move(operand));
  }

  void add_to_seal(const Part& part, std::uint64_t elements) {
    if (context_.auditing == Auditing::kStrict) seal_ += seal_of(part, values_.bytes(elements));
  }

  void count_block() {
    if (shared_.blocked || context_.rank == 0) {
      context_.stats.flops +=
          flops_per_multiply_add(values_.element()) * shared_.cost.multiply_adds;
    }
    if (shared_.blocked) context_.count_done(1.0 / shared_.blocks.size());
  }

  void go_forward(std::uint64_t block) {
    for (std::size_t i = 0; i < tape_.size(); ++i) {
      const GradientStep& step = shape_.steps[i];
      const DitherScope of_step(i);
      tape_[i] = i == 0
                     ? take_block(step.forward, phase_.input, block, step.tape_offset)
                     : execute_run(*shared_.runs[step.forward], {&tape_[i - 1], 1},
                                   views_of(shape_.steps[i - 1], block), block, step.tape_offset);
    }
  }

  void go_backward(std::uint64_t block) {
    Part adjoint = take_block(shape_.last_adjoint, phase_.result, block,
                              shape_.adjoint_offsets[tape_.size() % 2]);
    for (std::size_t i = tape_.size(); i-- > 0;) {
      const DitherScope of_step(tape_.size() + i);
      Part& sum = operands_[i].adjoint[operands_[i].part(block)];
      if (shared_.runs.in_sectors.empty()) {
        add_product(shape_.steps[i].product, tape_[i], adjoint, sum, workers_);
      } else {
        shared_.runs.in_sectors[i].add(tape_[i], adjoint, block, sum, runs_workspace(), workers_);
      }
      if (i == 0 && !shared_.gradient.input_adjoint) return;
      const std::span<Part> views = views_of(shape_.steps[i], block);
      std::ranges::reverse(views);
      adjoint = execute_run(*shared_.runs[shape_.steps[i].backward], {&adjoint, 1}, views, block,
                            shape_.adjoint_offsets[i % 2]);
    }
    keep_input_adjoint(block, adjoint);
  }

  void keep_input_adjoint(std::uint64_t block, const Part& adjoint) {
    const ValueId id = *shared_.gradient.input_adjoint;
    const Value& value = context_.program.values[id];
    add_to_seal(adjoint, value.blocked() ? values_.share(id).piece_elements : volume(value.modes));
    if (is_rehearsal_) return;
    if (value.blocked()) {
      Share& share = values_.share(id);
      Piece& piece = share.block(block).front();
      shared_.threads.exclusively(
          [&] { piece.elements = values_.pool().allocate(share.piece_bytes); });
      return piece.update(adjoint);
    }
    hang_detection::copy_ticking(adjoint.data, values_.bytes(volume(value.modes)),
                                 values_.replicated(id).data);
    values_.replicated(id).magnitude = adjoint.magnitude;
  }

  // Brings a block of a value into the workspace, and lets it go unless it is needed later.
  Part take_block(const RunShape& shape, ValueId id, std::uint64_t block, std::uint64_t offset) {
    const std::shared_ptr<const Run> run = shared_.runs[shape];
    if (const Value& value = context_.program.values[id]; !value.blocked()) {
      Part own = values_.replicated(id);
      own.data += values_.bytes(Projection(phase_.block_modes, value.modes)(block));
      return execute_run(*run, {&own, 1}, {}, block, offset);
    }
    Share& share = values_.share(id);
    std::byte* staging = place(shape_.runs_offset + run->input_staging());
    std::vector<Part> parts;
    for (const Piece& piece : share.block(block)) {
      parts.push_back(piece.contiguous(staging + parts.size() * share.piece_bytes));
    }
    const Part taken = execute_run(*run, parts, {}, block, offset);
    if (is_rehearsal_ || values_.kept(id)) return taken;
    shared_.threads.exclusively(
        [&] { std::ranges::generate(share.block(block), [] { return Piece{}; }); });
    return taken;
  }

  // What a block sees of the step's operands. They last until the next call.
  std::span<Part> views_of(const GradientStep& step, std::uint64_t block) {
    for (std::size_t i = 0; i < step.count; ++i) {
      views_[i] = values_.replicated(phase_.steps[step.first + i].operand);
      views_[i].data += values_.bytes(view_starts_[step.first + i](block));
    }
    return {views_, step.count};
  }

  Part execute_run(const Run& run, std::span<const Part> input, std::span<const Part> operands,
                   std::uint64_t block, std::uint64_t offset) {
    Part output{place(offset)};
    run.execute(input, operands, {&output, 1}, runs_workspace(), workers_, {}, block);
    return output;
  }

  std::span<std::byte> runs_workspace() const {
    return workspace_.subspan(values_.bytes(shape_.runs_offset));
  }

  std::byte* place(std::uint64_t offset) const { return workspace_.data() + values_.bytes(offset); }

  Shared& shared_;
  const bool is_rehearsal_;
  Context& context_;
  Values& values_;
  const Phase& phase_;
  const GradientShape& shape_;
  const unsigned number_;
  Workers& workers_;  // They share each pass.
  const std::span<std::byte> workspace_;
  std::vector<Operand> operands_;
  std::vector<Projection> view_starts_;  // From a block to where its view of an operand starts.
  Part views_[kMostOuterProductAxes];
  std::vector<Part> tape_;
  Seal seal_;
};

std::vector<Part> run_lane(Shared& shared, unsigned number, Workers& workers) {
  std::optional<Seal> rehearsed;
  if (shared.context.auditing == Auditing::kStrict && !shared.stage) {
    Lane rehearsal(shared, number, workers, Lane::Purpose::kRehearsal);
    rehearsal.execute();
    rehearsed = rehearsal.seal();
  }
  Lane lane(shared, number, workers);
  std::vector<Part> sums = lane.execute();
  if (rehearsed && *rehearsed != lane.seal()) fail_repetition();
  return sums;
}

class BackwardPhase {
 public:
  BackwardPhase(Context& context, const Gradient& gradient, const BlockStage* stage = nullptr)
      : context_(context), values_(context.values), gradient_(gradient), stage_(stage) {}

  void execute() {
    const Phase& phase = gradient_.phase;
    const bool blocked = !phase.block_modes.empty();
    const bool first = !stage_ || stage_->first;
    if (first && blocked && gradient_.input_adjoint) values_.start_share(*gradient_.input_adjoint);
    add_up(run_lanes());
    if (blocked) add_across_gang(context_, gradient_.operand_adjoints);
    if (stage_ && !stage_->last) return;
    values_.release(phase.input);
    values_.release(phase.result);
  }

 private:
  using LaneSums = std::vector<std::vector<Part>>;  // By lane, and then by operand.

  LaneSums run_lanes() {
    Shared shared{context_, gradient_, stage_};
    const unsigned lanes = gradient_.phase.blocks_at_once;
    if (lanes == 1) return {run_lane(shared, 0, context_.workers)};
    LaneSums sums(lanes);
    context_.workers.for_each(lanes, [&](std::uint64_t lane) {
      Workers alone(1);
      sums[lane] = run_lane(shared, lane, alone);
    });
    return sums;
  }

  void add_up(const LaneSums& sums) {
    for (std::size_t i = 0; i < gradient_.operand_adjoints.size(); ++i) {
      const ValueId id = gradient_.operand_adjoints[i];
      values_.replicated(id).magnitude = sums[0][i].magnitude;
      for (const std::vector<Part>& of_lane : std::span(sums).subspan(1)) {
        const DitherScope of_term(thread_dither().at(i).at(&of_lane - sums.data()));
        add_to(values_.element(), values_.replicated(id), of_lane[i], elements_of(id));
      }
    }
  }

  std::uint64_t elements_of(ValueId id) const { return volume(context_.program.values[id].modes); }

  Context& context_;
  Values& values_;
  const Gradient& gradient_;
  const BlockStage* stage_;
};

}  // namespace

void execute_gradient(Context& context, const Gradient& gradient) {
  BackwardPhase(context, gradient).execute();
}

double execute_gradient_stage(Context& context, const Gradient& gradient, StageProgress& progress,
                              double share) {
  const BlockStage stage(context, gradient.phase, progress, share);
  BackwardPhase(context, gradient, &stage).execute();
  return stage.share;
}

void execute_ones(Context& context, const Ones& ones) {
  Values& values = context.values;
  Part& part = values.replicated(ones.result);
  const std::uint64_t elements = volume(context.program.values[ones.result].modes);
  hang_detection::in_portions(elements, [&](std::uint64_t first, std::uint64_t count) {
    std::fill_n(part.data + values.bytes(first), values.bytes(count), std::byte());
    visit_element(as_plain_numbers(values.element()), [&]<class T>(T) {
      for (std::uint64_t i = first; i < first + count; ++i) new (part.data + values.bytes(i)) T(1);
    });
  });
  part.magnitude = normalize(values.element(), {part.data, values.bytes(elements)});
}

}  // namespace harrow
