#include "tensor/passes/direct_pass.h"

#include <numeric>

namespace harrow {
namespace {

// Terms are added up this many at a time, so that a long sum rounds as a short one does.
constexpr std::uint64_t kTermsAtOnce = 1024;

// A long sum is shared among threads in this many pieces, and they are added in a fixed order.
constexpr std::uint64_t kPiecesOfSum = 64;

}  // namespace

struct DirectPass::Factors {
  Source input;
  const Complex* operand;
  double operand_scale;
};

struct DirectPass::Tally {
  void include(const Tally& other) {
    input += other.input;
    operand += other.operand;
    terms += other.terms;
    output.include(other.output);
    underflowed |= other.underflowed;
  }

  double input = 0, operand = 0, terms = 0;  // Squares, summed over all the terms.
  Extent output;
  bool underflowed = false;
};

DirectPass::DirectPass(const PassPlan& plan, Layout& layout, const Layout* output)
    : shape_(plan.first_shape), threads_(plan.threads) {
  const RunStep& step = plan.steps.front();
  const Layout operand{step.operand, step.strides};
  const Modes fresh = without(step.operand, layout.modes);
  Layout result =
      output ? *output : Layout::dense(followed_by(without(layout.modes, step.summed), fresh));
  kept_ = loops_over(result.modes, {&layout, &operand, &result});
  summed_ = loops_over(shared_with(layout.modes, step.summed), {&layout, &operand});
  outputs_ = iterations(kept_);
  terms_ = iterations(summed_);
  layout = std::move(result);
}

inline Complex DirectPass::sum_terms(const Factors& factors, const Odometer& element,
                                     std::uint64_t first, std::uint64_t end, Tally& tally) const {
  Odometer term(summed_, first);
  Complex sum = 0;
  double input = 0, operand = 0, terms = 0;
  while (first < end) {
    double real = 0, imaginary = 0;
    for (const auto stop = std::min(end, first + kTermsAtOnce); first < stop; ++first) {
      const Complex a = factors.input[element[0] + term[0]];
      const Complex b = factors.operand[element[1] + term[1]] * factors.operand_scale;
      real += a.real() * b.real() - a.imag() * b.imag();
      imaginary += a.real() * b.imag() + a.imag() * b.real();
      input += square_of(a);
      operand += square_of(b);
      terms += square_of(a) * square_of(b);
      term.advance();
    }
    sum += Complex(real, imaginary);
  }
  tally.input += input;
  tally.operand += operand;
  tally.terms += terms;
  return sum;
}

DirectPass::Tally DirectPass::compute(const Factors& factors, std::span<const Part> output,
                                      std::uint64_t first, std::uint64_t end) const {
  Tally tally;
  take_underflow_flag();
  for (Odometer element(kept_, first); first < end; ++first, element.advance()) {
    const Complex sum = sum_terms(factors, element, 0, terms_, tally);
    output[part_of(element[2])].data[offset_of(element[2])] = sum;
    tally.output.include(Extent::of(sum));
  }
  tally.underflowed = take_underflow_flag();
  return tally;
}

DirectPass::Tally DirectPass::share_outputs(const Factors& factors, std::span<const Part> output,
                                            Workers& workers) const {
  return tally_tasks<Tally>(workers, threads_, [&](std::uint64_t task) {
    return compute(factors, output, outputs_ * task / threads_, outputs_ * (task + 1) / threads_);
  });
}

DirectPass::Tally DirectPass::share_terms(const Factors& factors, std::span<const Part> output,
                                          Workers& workers) const {
  Tally total;
  Odometer element(kept_);
  for (std::uint64_t done = 0; done < outputs_; ++done, element.advance()) {
    std::array<Complex, kPiecesOfSum> pieces;
    total.include(tally_tasks<Tally>(workers, kPiecesOfSum, [&](std::uint64_t piece) {
      Tally tally;
      take_underflow_flag();
      pieces[piece] = sum_terms(factors, element, terms_ * piece / kPiecesOfSum,
                                terms_ * (piece + 1) / kPiecesOfSum, tally);
      tally.underflowed = take_underflow_flag();
      return tally;
    }));
    const Complex sum = std::accumulate(pieces.begin(), pieces.end(), Complex());
    output[part_of(element[2])].data[offset_of(element[2])] = sum;
    total.output.include(Extent::of(sum));
  }
  return total;
}

Magnitude DirectPass::execute(const PassData& data, Workers& workers) const {
  const Part& stored = data.operands.front();
  const Magnitude operand = levelled(stored.magnitude);
  const Factors factors{data.input, stored.data, scale_for(stored.magnitude, operand.exp2)};
  const bool long_sums = terms_ >= kPiecesOfSum * kTermsAtOnce && outputs_ < kPiecesOfSum;
  const Tally tally = long_sums       ? share_terms(factors, data.output, workers)
                      : threads_ == 1 ? compute(factors, data.output, 0, outputs_)
                                      : share_outputs(factors, data.output, workers);

  // Each input was met once for each column, and each element of the operand once for each row.
  const StepGains::Norms norms{.input = std::sqrt(tally.input / shape_.columns),
                               .terms = std::sqrt(tally.terms),
                               .output = tally.output.norm(),
                               .operand = std::sqrt(tally.operand / shape_.rows)};
  Magnitude result =
      after_step(data.magnitude, operand, StepGains::from(shape_, norms, tally.underflowed));
  set_extent(result, tally.output, outputs_);
  return result;
}

Bytes DirectPass::table_bytes() const {
  return sizeof(*this) + heap_bytes(kept_) + heap_bytes(summed_);
}

}  // namespace harrow
