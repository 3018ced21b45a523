#include "execute/operations/gradient.h"

#include <algorithm>
#include <bit>

#include "base/vitals/duty.h"
#include "execute/allowance.h"
#include "execute/transfers.h"
#include "plan/backward/gradient_shape.h"
#include "plan/geometry.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

class BackwardPhase {
 public:
  BackwardPhase(Context& context, const Gradient& gradient)
      : context_(context),
        values_(context.values),
        gradient_(gradient),
        phase_(gradient.phase),
        shape_(gradient_shape(context.program, phase_, values_.element())),
        cost_(gradient_cost(context.program, phase_)),
        tape_(shape_.steps.size()) {
    for (std::size_t i = 0; i < shape_.steps.size(); ++i) start_operand(i);
  }

  void execute() {
    const bool blocked = !phase_.block_modes.empty();
    const BlockRange mine =
        blocked ? context_.deal.owned(context_.rank, volume(phase_.block_modes)) : BlockRange{0, 1};
    if (blocked && gradient_.input_adjoint) values_.start_share(*gradient_.input_adjoint);
    for (std::uint64_t block = mine.begin; block < mine.end; ++block) {
      const vitals::Allowance allowance(
          allowance_for(cost_.weighted_multiply_adds, cost_.elements_moved));
      go_forward(block);
      go_backward(block);
      if (blocked || context_.rank == 0) {
        context_.stats.flops += flops_per_multiply_add(values_.element()) * cost_.multiply_adds;
      }
      if (blocked) context_.count_done(1.0 / mine.size());
      context_.supervisor.check_alive();
    }
    for (std::size_t i = 0; i < operands_.size(); ++i) finish_operand(i);
    if (blocked) add_across_gang();
    values_.release(phase_.input);
    values_.release(phase_.result);
  }

 private:
  struct Operand {
    Projection start;  // From a block to where its view of the operand starts,
    Projection part;   // and to its part of the operand's adjoint.
    std::vector<Part> adjoint;
    std::uint64_t part_elements = 0;
  };

  void start_operand(std::size_t i) {
    const GradientStep& step = shape_.steps[i];
    const Modes& modes = context_.program.values[phase_.steps[i].operand].modes;
    Operand operand{.start = {phase_.block_modes, modes},
                    .part = {phase_.block_modes, step.operand_blocks},
                    .adjoint = std::vector<Part>(volume(step.operand_blocks)),
                    .part_elements = volume(modes) / volume(step.operand_blocks)};
    std::byte* data = values_.replicated(gradient_.operand_adjoints[i]).data;
    std::fill_n(data, values_.bytes(volume(modes)), std::byte());
    for (Part& part : operand.adjoint) {
      part.data = std::exchange(data, data + values_.bytes(operand.part_elements));
    }
    operands_.push_back(std::move(operand));
  }

  void finish_operand(std::size_t i) {
    values_.replicated(gradient_.operand_adjoints[i]).magnitude =
        unify(values_.element(), operands_[i].adjoint, operands_[i].part_elements);
  }

  void go_forward(std::uint64_t block) {
    for (std::size_t i = 0; i < tape_.size(); ++i) {
      const GradientStep& step = shape_.steps[i];
      tape_[i] = i == 0 ? take_block(step.forward, phase_.input, block, step.tape_offset)
                        : absorb(step.forward, tape_[i - 1], i - 1, block, step.tape_offset);
    }
  }

  void go_backward(std::uint64_t block) {
    Part adjoint = take_block(shape_.last_adjoint, phase_.result, block,
                              shape_.adjoint_offsets[tape_.size() % 2]);
    for (std::size_t i = tape_.size(); i-- > 0;) {
      Part& sum = operands_[i].adjoint[operands_[i].part(block)];
      add_product(shape_.steps[i].product, tape_[i], adjoint, sum, context_.workers);
      if (i == 0 && !gradient_.input_adjoint) return;
      adjoint = absorb(shape_.steps[i].backward, adjoint, i, block, shape_.adjoint_offsets[i % 2]);
    }
    keep_input_adjoint(block, adjoint);
  }

  void keep_input_adjoint(std::uint64_t block, const Part& adjoint) {
    const ValueId id = *gradient_.input_adjoint;
    const Value& value = context_.program.values[id];
    if (value.blocked()) {
      Piece& piece = values_.share(id).block(block).front();
      piece.elements = values_.pool().allocate(values_.share(id).piece_bytes);
      return piece.update(adjoint);
    }
    std::copy_n(adjoint.data, values_.bytes(volume(value.modes)), values_.replicated(id).data);
    values_.replicated(id).magnitude = adjoint.magnitude;
  }

  // Brings a block of a value into the workspace, and lets it go unless it is needed later.
  Part take_block(const RunShape& shape, ValueId id, std::uint64_t block, std::uint64_t offset) {
    const std::shared_ptr<const Run> run = compiled(shape);
    if (!context_.program.values[id].blocked()) {
      return execute_run(*run, {&values_.replicated(id), 1}, {}, offset);
    }
    Share& share = values_.share(id);
    std::byte* staging = place(shape_.runs_offset + run->input_staging());
    std::vector<Part> parts;
    for (const Piece& piece : share.block(block)) {
      parts.push_back(piece.contiguous(staging + parts.size() * share.piece_bytes));
    }
    const Part taken = execute_run(*run, parts, {}, offset);
    if (!values_.kept(id)) std::ranges::generate(share.block(block), [] { return Piece{}; });
    return taken;
  }

  Part absorb(const RunShape& shape, const Part& input, std::size_t step, std::uint64_t block,
              std::uint64_t offset) {
    Part operand = values_.replicated(phase_.steps[step].operand);
    operand.data += values_.bytes(operands_[step].start(block));
    return execute_run(*compiled(shape), {&input, 1}, {&operand, 1}, offset);
  }

  Part execute_run(const Run& run, std::span<const Part> input, std::span<const Part> operands,
                   std::uint64_t offset) {
    Part output{place(offset)};
    run.execute(input, operands, {&output, 1},
                values_.workspace().subspan(values_.bytes(shape_.runs_offset)), context_.workers);
    return output;
  }

  // Runs are kept for the next block as far as the memory bound allows for their tables.
  std::shared_ptr<const Run> compiled(const RunShape& shape) {
    if (const auto found = runs_.find(&shape); found != runs_.end()) return found->second;
    auto run = std::make_shared<const Run>(shape, context_.program.threads);
    if ((table_bytes_ += run->table_bytes()) <= kGradientTableBytes) runs_.emplace(&shape, run);
    return run;
  }

  std::byte* place(std::uint64_t offset) const {
    return values_.workspace().data() + values_.bytes(offset);
  }

  // Up a binomial tree to rank 0 and down again, so that all members end with the same sums.
  void add_across_gang() {
    const Rank rank = context_.rank, size = context_.gang_size;
    const Rank reach = rank == 0 ? std::bit_ceil(size) : Rank{1} << std::countr_zero(rank);
    for (Rank distance = 1; distance < reach && rank + distance < size; distance *= 2) {
      add_adjoints_of(rank + distance);
    }
    Transport::Buffers sums;
    for (const ValueId id : gradient_.operand_adjoints) {
      append_part(sums, values_.replicated(id), values_.bytes(elements_of(id)));
    }
    Transfers transfers(context_);
    if (rank != 0) {
      transfers.send(rank - reach, sums);
      transfers.finish();
      transfers.receive(rank - reach, sums);
      transfers.finish();
    }
    for (Rank distance = reach / 2; distance > 0; distance /= 2) {
      if (rank + distance < size) transfers.send(rank + distance, sums);
    }
    transfers.finish();
  }

  void add_adjoints_of(Rank member) {
    const std::vector<ValueId>& ids = gradient_.operand_adjoints;
    std::vector<Part> terms(ids.size());
    Transport::Buffers buffers;
    std::uint64_t offset = 0;
    for (std::size_t i = 0; i < ids.size(); ++i) {
      terms[i].data = place(std::exchange(offset, offset + elements_of(ids[i])));
      append_part(buffers, terms[i], values_.bytes(elements_of(ids[i])));
    }
    Transfers transfers(context_);
    transfers.receive(member, std::move(buffers));
    transfers.finish();
    for (std::size_t i = 0; i < ids.size(); ++i) {
      add_to(values_.element(), values_.replicated(ids[i]), terms[i], elements_of(ids[i]));
    }
  }

  std::uint64_t elements_of(ValueId id) const { return volume(context_.program.values[id].modes); }

  Context& context_;
  Values& values_;
  const Gradient& gradient_;
  const Phase& phase_;
  const GradientShape shape_;
  const RunCost cost_;
  std::vector<Operand> operands_;
  std::vector<Part> tape_;
  std::unordered_map<const RunShape*, std::shared_ptr<const Run>> runs_;
  Bytes table_bytes_ = 0;
};

}  // namespace

void execute_gradient(Context& context, const Gradient& gradient) {
  BackwardPhase(context, gradient).execute();
}

void execute_ones(Context& context, const Ones& ones) {
  Values& values = context.values;
  Part& part = values.replicated(ones.result);
  const std::uint64_t elements = volume(context.program.values[ones.result].modes);
  visit_element(values.element(), [&]<class T>(T) { std::fill_n(part.as<T>(), elements, T(1)); });
  part.magnitude = normalize(values.element(), {part.data, values.bytes(elements)});
}

}  // namespace harrow
