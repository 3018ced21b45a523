#include "execute/operations/observe.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/allowance.h"
#include "execute/operations/gang_sum.h"
#include "plan/geometry.h"
#include "tensor/dither.h"
#include "tensor/expectation.h"
#include "tensor/scaling.h"

namespace harrow {
namespace {

// Smaller pieces are too short for the kernel, and are joined first.
constexpr std::uint64_t kLeastPieceElements = 256;

std::size_t part_modes(const Value& input) {
  const bool are_long = volume(input.modes) / count_block_pieces(input) >= kLeastPieceElements;
  return are_long ? input.piece_modes : 0;
}

// They are copied to `staging` if they are scattered, or must be joined.
std::vector<Part> parts_of_block(Context& context, ValueId id, std::uint64_t block,
                                 std::byte* staging) {
  const Value& input = context.program.values[id];
  if (!input.blocked()) return {context.values.replicated(id)};
  Share& share = context.values.share(id);
  const bool joins = part_modes(input) < input.piece_modes;
  std::vector<Part> parts;
  for (Piece& piece : share.block(block)) {
    hang_detection::tick();
    std::byte* const place = staging + parts.size() * share.piece_bytes;
    parts.push_back(joins ? Part{place, piece.magnitude} : piece.contiguous(place));
    if (joins) piece.elements.copy_to(place);
  }
  if (!joins) return parts;
  return {{staging, unify(context.values.element(), parts, share.piece_elements)}};
}

Expectations expectations_for(const Context& context, const Observe& observe) {
  const Value& input = context.program.values[observe.input];
  const Dither of_all_blocks = thread_dither().at(UINT64_MAX);
  std::vector<Expectations::Shape> shapes;
  for (const Observe::Term& term : observe.terms) {
    const Modes& layout = context.program.values[term.matrix].modes;
    const Modes rows = without(term.rows, input.block_modes);
    const Modes columns = without(term.columns, input.block_modes);
    shapes.push_back({rows, columns, strides_in(rows, layout), strides_in(columns, layout),
                      of_all_blocks.at(shapes.size())});
  }
  return {context.values.element(), input.modes, part_modes(input), std::move(shapes)};
}

std::vector<Part> matrices_for(Context& context, const Observe& observe, std::uint64_t block) {
  const std::vector<Value>& values = context.program.values;
  std::vector<Part> matrices;
  for (const Observe::Term& term : observe.terms) {
    const Projection offset(values[observe.input].block_modes, values[term.matrix].modes);
    matrices.push_back(context.values.replicated(term.matrix));
    matrices.back().data += context.values.bytes(offset(block));
  }
  return matrices;
}

}  // namespace

// Each thread takes a block, as far as the workspace has room. Their numbers are added in order.
void execute_observe(Context& context, const Observe& observe, const Gauge* gauge) {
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
  const Bytes room = values.bytes(round_up(volume(input.modes), kGrainElements));
  const std::uint64_t at_once =
      std::clamp<std::uint64_t>(values.workspace().size() / room, 1, context.workers.threads());
  const Expectations expectations = expectations_for(context, observe);
  std::vector numbers(at_once, std::vector<Expectations::Number>(results.size()));
  for (std::uint64_t first = mine.begin; first < mine.end; first += at_once) {
    const hang_detection::Allowance allowance(allowed);
    std::vector<double> work(std::min(at_once, mine.end - first));
    context.workers.for_each(work.size(), [&](std::uint64_t i) {
      const DitherScope of_block(first + i);
      std::byte* staging = values.workspace().data() + i * room;
      const std::vector<Part> block = parts_of_block(context, observe.input, first + i, staging);
      Expectations::CopyChunk without_gauge;
      if (gauge) {
        CutFactors factors(gauge->walk(observe, context.run, first + i));
        without_gauge = std::bind_front(&CutFactors::copy, std::move(factors));
      }
      work[i] = expectations.measure(block, matrices_for(context, observe, first + i), numbers[i],
                                     without_gauge);
    });
    for (std::size_t i = 0; i < work.size(); ++i) {
      const DitherScope of_block(first + i);
      for (std::size_t term = 0; auto& [element, magnitude] : numbers[i]) {
        const DitherScope of_term(term);
        add_to(values.element(), values.replicated(results[term++]),
               {reinterpret_cast<std::byte*>(&element), magnitude}, 1);
      }
    }
    if (input.blocked() || context.rank == 0)
      context.stats.flops +=
          flops_per_multiply_add(values.element()) * std::reduce(work.begin(), work.end());
    context.count_done(static_cast<double>(work.size()) / static_cast<double>(mine.size()));
    context.supervisor.check_alive();
  }
  if (input.blocked()) add_across_gang(context, results);
  values.release(observe.input);
}

}  // namespace harrow
