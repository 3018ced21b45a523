#include "tensor/passes/direct_pass.h"

#include <cstring>
#include <limits>

#include "base/hang_detection/tick.h"

namespace harrow {
namespace {

#include "tensor/simd/summation.inc"

// Terms are added up this many at a time, so that the compensation itself stays accurate.
constexpr std::uint64_t kTermsAtOnce = 1024;

// The squares of smaller numbers are left out of the estimate, lest their products underflow.
constexpr double kLeastWeighed = 0x1p-255;

// A long sum is shared among threads in this many pieces, and they are added in a fixed order.
constexpr std::uint64_t kPiecesOfSum = 64;

}  // namespace

template <class T>
struct DirectPass<T>::Factors {
  Source input;
  const T* operand;
  Scale<RealOf<T>> operand_scale;
  Dither dither;
};

template <class T>
struct DirectPass<T>::Sum {
  using Parts = summation::Numbers<RealOf<T>, sizeof(T)>;

  void add_product(T a, T b) {
    if constexpr (is_real(kTypeOf<T>)) {
      parts.add(Parts{a * b});
    } else {
      parts.add(Parts{b.real(), b.imag()} * a.real());
      parts.add(Parts{-b.imag(), b.real()} * a.imag());
    }
  }

  T total(const Dither& dither, std::uint64_t element) const {
    return std::bit_cast<T>(parts.total(dither, 2 * element));
  }

  summation::CompensatedSum<Parts> parts;
};

template <class T>
struct DirectPass<T>::Tally {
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

template <class T>
DirectPass<T>::DirectPass(const PassPlan& plan, const Layout& input, const Layout& output)
    : shape_(plan.first_shape), threads_(plan.threads) {
  const RunStep& step = plan.steps.front();
  const Layout operand{step.operand, step.strides};
  kept_ = loops_over(output.modes, {&input, &operand, &output});
  summed_ = loops_over(shared_with(input.modes, step.summed), {&input, &operand});
  outputs_ = iterations(kept_);
  terms_ = iterations(summed_);
}

template <class T>
inline typename DirectPass<T>::Sum DirectPass<T>::sum_terms(const Factors& factors,
                                                            const Odometer& element,
                                                            std::uint64_t first, std::uint64_t end,
                                                            Tally& tally) const {
  Odometer term(summed_, first);
  Sum sum;
  double input = 0, operand = 0, terms = 0;
  while (first < end) {
    hang_detection::tick();
    Sum some;
    for (const auto stop = std::min(end, first + kTermsAtOnce); first < stop; ++first) {
      const T a = factors.input.template at<T>(element[0] + term[0]);
      const T b = factors.operand[element[1] + term[1]] * factors.operand_scale.excess *
                  factors.operand_scale.most;
      some.add_product(a, b);
      input += square_of(a);
      operand += square_of(b);
      terms += square_of(a, kLeastWeighed) * square_of(b, kLeastWeighed);
      term.advance();
    }
    sum.parts.add(some.parts);
  }
  tally.input += input;
  tally.operand += operand;
  tally.terms += terms;
  return sum;
}

template <class T>
typename DirectPass<T>::Tally DirectPass<T>::compute(const Factors& factors,
                                                     std::span<const Part> output,
                                                     std::uint64_t first, std::uint64_t end) const {
  Tally tally;
  const UnderflowWatch watch;
  for (Odometer element(kept_, first); first < end; ++first, element.advance()) {
    const T sum = sum_terms(factors, element, 0, terms_, tally).total(factors.dither, first);
    output[part_of(element[2])].template as<T>()[offset_of(element[2])] = sum;
    tally.output.include(Extent::of(sum));
  }
  tally.underflowed = watch.underflowed();
  return tally;
}

template <class T>
typename DirectPass<T>::Tally DirectPass<T>::share_outputs(const Factors& factors,
                                                           std::span<const Part> output,
                                                           Workers& workers) const {
  return tally_tasks<Tally>(workers, threads_, [&](std::uint64_t task) {
    return compute(factors, output, outputs_ * task / threads_, outputs_ * (task + 1) / threads_);
  });
}

template <class T>
typename DirectPass<T>::Tally DirectPass<T>::share_terms(const Factors& factors,
                                                         std::span<const Part> output,
                                                         Workers& workers) const {
  Tally total;
  Odometer element(kept_);
  for (std::uint64_t done = 0; done < outputs_; ++done, element.advance()) {
    std::array<Sum, kPiecesOfSum> pieces;
    total.include(tally_tasks<Tally>(workers, kPiecesOfSum, [&](std::uint64_t piece) {
      Tally tally;
      const UnderflowWatch watch;
      pieces[piece] = sum_terms(factors, element, terms_ * piece / kPiecesOfSum,
                                terms_ * (piece + 1) / kPiecesOfSum, tally);
      tally.underflowed = watch.underflowed();
      return tally;
    }));
    Sum all;
    for (const Sum& piece : pieces) all.parts.add(piece.parts);
    const UnderflowWatch watch;
    const T sum = all.total(factors.dither, done);
    output[part_of(element[2])].template as<T>()[offset_of(element[2])] = sum;
    total.output.include(Extent::of(sum));
    total.underflowed |= watch.underflowed();
  }
  return total;
}

template <class T>
Magnitude DirectPass<T>::execute(const PassData& data, Workers& workers) const {
  const Part& stored = data.operands.front();
  const Magnitude operand = levelled(stored.magnitude);
  const Factors factors{data.input, stored.as<T>(),
                        scale_for<RealOf<T>>(stored.magnitude, operand.exp2), thread_dither()};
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
  if (tally.underflowed)
    cover_underflow(data.element, data.output, outputs_ / data.output.size(), result, level_log2());
  return result;
}

template <class T>
Bytes DirectPass<T>::table_bytes() const {
  return sizeof(*this) + heap_bytes(kept_) + heap_bytes(summed_);
}

template class DirectPass<std::complex<double>>;
template class DirectPass<double>;

}  // namespace harrow
