#include "execute/operations/observe.h"

#include <algorithm>
#include <numeric>

#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/allowance.h"
#include "execute/operations/gang_sum.h"
#include "plan/geometry.h"
#include "tensor/dither.h"
#include "tensor/expectation.h"

namespace harrow {
namespace {

// With one exponent. Its pieces are copied to the workspace, unless there is only one.
Part whole_block(Values& values, ValueId id, std::uint64_t block) {
  Share& share = values.share(id);
  std::byte* staging = values.workspace().data();
  if (share.pieces_per_block == 1) return share.block(block).front().contiguous(staging);
  std::vector<Part> parts;
  for (const Piece& piece : share.block(block)) {
    hang_detection::tick();
    parts.push_back({staging + parts.size() * share.piece_bytes, piece.magnitude});
    piece.elements.copy_to(parts.back().data);
  }
  return {staging, unify(values.element(), parts, share.piece_elements)};
}

// Returns the multiply-adds.
double add_term(Context& context, const Value& input, const Expectations& expectations,
                const Observe::Term& term, std::uint64_t block, Dither of_all_blocks) {
  const Modes& layout = context.program.values[term.matrix].modes;
  Part matrix = context.values.replicated(term.matrix);
  matrix.data += context.values.bytes(Projection(input.block_modes, layout)(block));
  const Modes rows = without(term.rows, input.block_modes);
  const Modes columns = without(term.columns, input.block_modes);
  return expectations.add(
      {matrix, rows, columns, strides_in(rows, layout), strides_in(columns, layout), of_all_blocks},
      context.values.replicated(term.result));
}

}  // namespace

void execute_observe(Context& context, const Observe& observe) {
  Values& values = context.values;
  const Value& input = context.program.values[observe.input];
  std::vector<ValueId> results;
  for (const Observe::Term& term : observe.terms) {
    Part& sum = values.replicated(results.emplace_back(term.result));
    std::fill_n(sum.data, values.bytes(1), std::byte());
    sum.magnitude = {};
  }

  const BlockRange mine = input.blocked() ? values.share(observe.input).blocks : BlockRange{0, 1};
  const auto elements = static_cast<double>(volume(input.modes));
  const Seconds allowed = allowance_for(multiply_adds_per_block(context.program, observe),
                                        elements * static_cast<double>(results.size() + 2));
  const Dither of_all_blocks = thread_dither().at(UINT64_MAX);
  std::vector<double> work(results.size());
  for (std::uint64_t block = mine.begin; block < mine.end; ++block) {
    const hang_detection::Allowance allowance(allowed);
    const DitherScope of_block(block);
    const Expectations expectations(values.element(),
                                    input.blocked() ? whole_block(values, observe.input, block)
                                                    : values.replicated(observe.input),
                                    input.modes);
    context.workers.for_each(results.size(), [&](std::uint64_t term) {
      const DitherScope of_term(term);
      work[term] = add_term(context, input, expectations, observe.terms[term], block,
                            of_all_blocks.at(term));
    });
    if (input.blocked() || context.rank == 0) {
      const double of_norm = is_real(values.element()) ? elements : elements / 2;
      context.stats.flops +=
          flops_per_multiply_add(values.element()) * std::reduce(work.begin(), work.end(), of_norm);
    }
    context.count_done(1.0 / static_cast<double>(mine.size()));
    context.supervisor.check_alive();
  }
  if (input.blocked()) add_across_gang(context, results);
  values.release(observe.input);
}

}  // namespace harrow
