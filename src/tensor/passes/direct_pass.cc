#include "tensor/passes/direct_pass.h"

#include <numeric>

namespace harrow {
namespace {

// Terms are added up this many at a time, so that a long sum rounds as a short one does.
constexpr std::uint64_t kTermsAtOnce = 1024;

// A long sum is shared among threads in this many pieces, and they are added in a fixed order.
constexpr std::uint64_t kPiecesOfSum = 64;

// std::complex would also test for infinities.
template <class T>
T product_of(T a, T b) {
  if constexpr (is_real(kTypeOf<T>)) {
    return a * b;
  } else {
    return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
  }
}

}  // namespace

template <class T>
struct DirectPass<T>::Factors {
  Source input;
  const T* operand;
  RealOf<T> operand_scale;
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
inline T DirectPass<T>::sum_terms(const Factors& factors, const Odometer& element,
                                  std::uint64_t first, std::uint64_t end, Tally& tally) const {
  Odometer term(summed_, first);
  T sum = 0;
  double input = 0, operand = 0, terms = 0;
  while (first < end) {
    T some = 0;
    for (const auto stop = std::min(end, first + kTermsAtOnce); first < stop; ++first) {
      const T a = factors.input.template at<T>(element[0] + term[0]);
      const T b = factors.operand[element[1] + term[1]] * factors.operand_scale;
      some += product_of(a, b);
      input += square_of(a);
      operand += square_of(b);
      terms += square_of(a) * square_of(b);
      term.advance();
    }
    sum += some;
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
  const UnderflowWatch watch(kTypeOf<T>);
  for (Odometer element(kept_, first); first < end; ++first, element.advance()) {
    const T sum = sum_terms(factors, element, 0, terms_, tally);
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
    std::array<T, kPiecesOfSum> pieces;
    total.include(tally_tasks<Tally>(workers, kPiecesOfSum, [&](std::uint64_t piece) {
      Tally tally;
      const UnderflowWatch watch(kTypeOf<T>);
      pieces[piece] = sum_terms(factors, element, terms_ * piece / kPiecesOfSum,
                                terms_ * (piece + 1) / kPiecesOfSum, tally);
      tally.underflowed = watch.underflowed();
      return tally;
    }));
    const T sum = std::accumulate(pieces.begin(), pieces.end(), T());
    output[part_of(element[2])].template as<T>()[offset_of(element[2])] = sum;
    total.output.include(Extent::of(sum));
  }
  return total;
}

template <class T>
Magnitude DirectPass<T>::execute(const PassData& data, Workers& workers) const {
  const Part& stored = data.operands.front();
  const Magnitude operand = levelled(stored.magnitude);
  const Factors factors{data.input, stored.as<T>(),
                        static_cast<RealOf<T>>(scale_for(stored.magnitude, operand.exp2))};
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

template <class T>
Bytes DirectPass<T>::table_bytes() const {
  return sizeof(*this) + heap_bytes(kept_) + heap_bytes(summed_);
}

template class DirectPass<std::complex<double>>;
template class DirectPass<double>;
template class DirectPass<std::complex<float>>;
template class DirectPass<float>;

}  // namespace harrow
