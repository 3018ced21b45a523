#include "tensor/wide/product_pass.h"

namespace harrow::wide {
namespace {

bool swaps_factors(const ProductShape& shape) {
  return shape.columns > shape.rows;
}

Product product_of(const RunStep& step, const ProductShape& shape, const Layout& input,
                   const Layout& output) {
  const Layout operand{step.operand, step.strides};
  const Layout& first = swaps_factors(shape) ? operand : input;
  const Layout& second = swaps_factors(shape) ? input : operand;
  const StepModes modes(first.modes, second.modes, step.summed);
  const auto loops = [&](const Modes& over) {
    return loops_over(over, {&first, &second, &output});
  };
  return Product(shape.element, loops(modes.batch), loops(in_lane_order(modes.rest, first, output)),
                 loops(modes.summed), loops(shared_with(output.modes, modes.fresh)));
}

}  // namespace

ProductShape with_longer_side_in_lanes(ProductShape shape) {
  if (swaps_factors(shape)) std::swap(shape.rows, shape.columns);
  return shape;
}

ProductPass::ProductPass(const RunStep& step, const ProductShape& shape, const Layout& input,
                         const Layout& output, unsigned threads)
    : product_(product_of(step, shape, input, output)), threads_(threads) {
  shapes_ = {shape};
  input_is_matrix_ = swaps_factors(shape);
}

std::vector<WidePass::Seen> ProductPass::compute(const Attempt& attempt, Workers& workers) const {
  Product::Tensors tensors{.first = attempt.input.parts,
                           .second = attempt.operands.front().parts,
                           .output = attempt.output,
                           .scale = attempt.scale_of(0),
                           .boost_log2 = attempt.boosts_log2.front(),
                           .dither = attempt.dither};
  if (input_is_matrix_) std::swap(tensors.first, tensors.second);
  const std::uint64_t rows = Product::scratch_rows(product_.shape());
  const auto tally = tally_tasks<Product::Tally>(workers, threads_, [&](std::uint64_t share) {
    return product_.compute(tensors, share, threads_, attempt.scratch + share * rows);
  });
  Seen seen{tally.first.input.squares, tally.second, tally.first.terms, tally.output,
            tally.underflowed};
  if (input_is_matrix_) std::swap(seen.input, seen.operand);
  return {seen};
}

}  // namespace harrow::wide
