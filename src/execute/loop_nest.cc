#include "execute/loop_nest.h"

#include <array>
#include <atomic>
#include <bit>
#include <cfenv>

#include "execute/accuracy/problems.h"
#include "execute/accuracy/verdict.h"
#include "execute/spare_threads.h"

namespace harrow {
namespace {

// In terms. A box's numbers stay in the cache. No bit depends on who does which task.
constexpr std::uint64_t kBoxTerms = 1 << 12, kTaskTerms = 1 << 17;
// A long sum is made in stretches of about so many terms, whose totals are added in long doubles.
constexpr std::uint64_t kStretchTerms = 256;
constexpr std::uint64_t kShortestInnerLoop = 16;
// These cover the roundings of the bound itself, and its underflow.
constexpr double kSlack = 1.001, kLeastError = 0x1p-1000;

// The offsets of an element in each tensor, and last in the sums.
using Place = std::array<std::uint64_t, kMostLoopedTensors + 1>;

struct Axis {
  enum Kind { kOfProblems, kWithinProblem, kSummed };

  std::uint64_t length() const { return end - begin; }

  Place moved(Place place, std::uint64_t position) const {
#pragma GCC unroll 4
    for (std::size_t k = 0; k < kMostLoopedTensors; ++k) place[k] += position * strides[k];
    place.back() += (position >> shift) * strides.back();
    return place;
  }

  Kind kind = kWithinProblem;
  std::uint64_t begin = 0, end = 1;
  Place strides{};
  unsigned shift = 0;       // 2^shift consecutive positions go to the same sum.
  std::uint64_t reach = 1;  // Its least stride in a large array.
};

using Axes = std::vector<Axis>;

std::uint64_t volume_of(std::span<const Axis> axes) {
  std::uint64_t volume = 1;
  for (const Axis& axis : axes) volume *= axis.length();
  return volume;
}

Axes only(Axis::Kind kind, Axes axes) {
  std::erase_if(axes, [&](const Axis& axis) { return axis.kind != kind; });
  return axes;
}

// By falling reach. Neighbours in every array become one.
Axes axes_of(const Network& network) {
  Axes axes;
  for (const std::uint64_t size : network.sizes)
    axes.push_back({.kind = Axis::kSummed, .end = size, .reach = 0});
  for (const IndexId index : network.output) axes[index].kind = Axis::kWithinProblem;
  for (const std::uint32_t axis : find_problem_axes(network))
    axes[network.output[axis]].kind = Axis::kOfProblems;

  double most = count_elements(network, network.output);
  for (const Indices& own : network.inputs) most = std::max(most, count_elements(network, own));
  const auto lay_out = [&](const Indices& own, std::size_t array) {
    const bool is_large = 4 * count_elements(network, own) >= most;
    std::uint64_t stride = 1;
    for (auto index = own.rbegin(); index != own.rend(); stride *= network.sizes[*index++]) {
      Axis& axis = axes[*index];
      axis.strides[array] += stride;
      if (is_large && (axis.reach == 0 || stride < axis.reach)) axis.reach = stride;
    }
  };
  for (std::size_t k = 0; k < network.inputs.size(); ++k) lay_out(network.inputs[k], k);
  lay_out(network.output, kMostLoopedTensors);
  for (Axis& axis : axes) axis.reach = std::max<std::uint64_t>(axis.reach, 1);
  std::erase_if(axes, [](const Axis& axis) { return axis.end == 1; });
  std::ranges::sort(axes, std::greater(), &Axis::reach);

  Axes merged;
  for (Axis axis : axes) {
    if (!merged.empty() && merged.back().kind == axis.kind &&
        merged.back().strides == axis.moved({}, axis.end)) {
      axis.end *= merged.back().end;
      merged.pop_back();
    }
    merged.push_back(axis);
  }
  return merged.empty() ? Axes(1) : merged;
}

// Gives each stretch of the terms a copy of the result to add to. Returns how many there are.
std::uint64_t cut_into_stretches(Axes& axes, std::uint64_t entries) {
  std::uint64_t stretches = 1, room = kStretchTerms;
  for (auto axis = axes.rbegin(); axis != axes.rend(); ++axis) {
    if (axis->kind != Axis::kSummed) continue;
    axis->shift = axis->end < 2 * room ? std::bit_width(axis->end) : std::bit_width(room) - 1;
    axis->strides.back() = stretches * entries;
    stretches *= ((axis->end - 1) >> axis->shift) + 1;
    room = std::max<std::uint64_t>(room / axis->end, 1);
  }
  return stretches;
}

// The axis across which to halve a box, so that it keeps whole cache lines of all large arrays.
// Null if there is none that parts it into halves with sums of their own, and that is asked for.
Axis* widest(Axes& axes, bool own_sums) {
  const auto width = [&](const Axis& axis) {
    const bool is_one_sum = axis.begin >> axis.shift == (axis.end - 1) >> axis.shift;
    return own_sums && is_one_sum ? 0 : (axis.length() - 1) * axis.reach;
  };
  Axis& axis = *std::ranges::max_element(axes, {}, width);
  return width(axis) > 0 ? &axis : nullptr;
}

// Each bit of `task` chooses a half. False if nothing is left for it.
bool narrow_to_task(Axes& axes, std::uint64_t task, std::uint64_t tasks) {
  for (std::uint64_t bit = tasks / 2; bit > 0; bit /= 2) {
    Axis* axis = widest(axes, true);
    if (!axis) return task % (2 * bit) == 0;
    const unsigned shift = axis->shift;
    const std::uint64_t middle = ((axis->begin >> shift) + ((axis->end - 1) >> shift) + 1) / 2;
    (task & bit ? axis->begin : axis->end) = middle << shift;
  }
  return true;
}

// Each comes with the axis of its inner loop last.
void for_each_box(Axes& axes, const std::function<void(std::span<const Axis>)>& visit) {
  if (volume_of(axes) <= kBoxTerms) {
    const auto inner = axes.back().length() >= kShortestInnerLoop
                           ? axes.end() - 1
                           : std::ranges::max_element(axes, {}, &Axis::length);
    std::swap(*inner, axes.back());
    visit(axes);
    std::swap(*inner, axes.back());
    return;
  }
  Axis& axis = *widest(axes, false);
  const Axis whole = axis;
  axis.end = whole.begin + whole.length() / 2;
  for_each_box(axes, visit);
  axis.begin = std::exchange(axis.end, whole.end);
  for_each_box(axes, visit);
  axis = whole;
}

void for_each_place(std::span<const Axis> axes, const Place& start, const auto& visit) {
  if (axes.empty()) return visit(start);
  const Axis axis = axes.front();
  if (axes.size() == 1) {
    for (std::uint64_t i = axis.begin; i < axis.end; ++i) visit(axis.moved(start, i));
    return;
  }
  for (std::uint64_t i = axis.begin; i < axis.end; ++i)
    for_each_place(axes.subspan(1), axis.moved(start, i), visit);
}

template <std::floating_point Real>
Real times(Real a, Real b) {
  return a * b;
}

// The library's product would look for infinities.
template <class Real>
std::complex<Real> times(std::complex<Real> a, std::complex<Real> b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

// The modulus lies between these two.
template <class T>
double larger_part(T number) {
  if constexpr (std::floating_point<T>) return std::abs(number);
  return std::max(std::abs(std::real(number)), std::abs(std::imag(number)));
}

template <class T>
auto both_parts(T number) {
  if constexpr (std::floating_point<T>) return std::abs(number);
  return std::abs(std::real(number)) + std::abs(std::imag(number));
}

template <class T, std::size_t kTensors>
class LoopNest {
 public:
  LoopNest(const Network& network, std::span<const double* const> tensors, T* result,
           Supervisor& supervisor)
      : axes_(axes_of(network)), result_(result), supervisor_(supervisor) {
    for (std::size_t k = 0; k < kTensors; ++k) tensors_[k] = reinterpret_cast<const T*>(tensors[k]);
  }

  ProblemBounds contract(const AccuracyGoal& goal, const NewNumbers& new_numbers) {
    if (summed_.empty())
      return for_each_line([&](const Axis& axis, const Place& at) { return multiply(axis, at); });

    stretches_ = cut_into_stretches(axes_, entries_);
    const std::uint64_t count = stretches_ * entries_;
    sums_ = stretches_ == 1 ? result_ : reinterpret_cast<T*>(new_numbers(kParts * count));
    sizes_ = new_numbers(count);
    if (!sums_ || !sizes_) return {.in_doubt = true};
    const ProblemBounds made = for_each_line([&](const Axis& axis, const Place& at) {
      axis.shift > 0 ? add_along(axis, at) : add_across(axis, at);
      return ProblemBounds();
    });
    return made.in_doubt ? made : judge_all(goal);
  }

 private:
  static constexpr std::uint64_t kParts = std::floating_point<T> ? 1 : 2;
  using Long = std::conditional_t<kParts == 1, long double, std::complex<long double>>;
  // A complex product is off by at most sqrt(5) roundings of its modulus.
  static constexpr double kRoundingsOfTerm = (kTensors - 1) * (kParts == 1 ? 1 : 2.25);
  static constexpr double kErrorPerSize = kSlack * 0x1p-53 * (1 + 2 * kRoundingsOfTerm);
  static constexpr double kLongRoundingRatio = 0x1p52 * std::numeric_limits<long double>::epsilon();

  // The terms along an axis.
  struct Terms {
    Terms(const LoopNest& nest, const Axis& axis, const Place& at) {
#pragma GCC unroll 4
      for (std::size_t k = 0; k < kTensors; ++k) {
        factors[k] = nest.tensors_[k] + at[k];
        strides[k] = axis.strides[k];
      }
    }

    [[gnu::always_inline]] T operator[](std::uint64_t i) const {
      T term = factors[0][i * strides[0]];
#pragma GCC unroll 4
      for (std::size_t k = 1; k < kTensors; ++k) term = times(term, factors[k][i * strides[k]]);
      return term;
    }

    std::array<const T*, kTensors> factors{};
    std::array<std::uint64_t, kTensors> strides{};
  };

  ProblemBounds for_each_line(const auto& work) const {
    const std::uint64_t terms = volume_of(axes_);
    const std::uint64_t tasks = std::bit_ceil(divide_up(terms, kTaskTerms));
    Workers& workers = SpareThreads::for_moving(terms * (kTensors + 1) * sizeof(T));
    return tally_tasks<ProblemBounds>(workers, tasks, [&](std::uint64_t task) {
      supervisor_.check_alive();
      ProblemBounds found;
      Axes own = axes_;
      if (!narrow_to_task(own, task, tasks)) return found;
      std::feclearexcept(FE_UNDERFLOW);
      for_each_box(own, [&](std::span<const Axis> box) {
        for_each_place(box.first(box.size() - 1), {},
                       [&](const Place& at) { found.include(work(box.back(), at)); });
      });
      found.in_doubt = std::fetestexcept(FE_UNDERFLOW) != 0;
      return found;
    });
  }

  // Without sums every entry is right relative to itself, and so counts as a problem.
  ProblemBounds multiply(const Axis& axis, const Place& at) const {
    const Terms terms(*this, axis, at);
    T* const entries = result_ + at.back();
    // Sizes are compared by their bits, which is quicker. With 1 taken away, zero is the largest.
    std::uint64_t most = 0, least = std::bit_cast<std::uint64_t>(HUGE_VAL) - 1;
    for (std::uint64_t i = axis.begin, end = axis.end, stride = axis.strides.back(); i < end; ++i) {
      const T term = terms[i];
      entries[i * stride] = term;
      const auto bits = std::bit_cast<std::uint64_t>(larger_part(term));
      most = std::max(most, bits);
      least = std::min(least, bits - 1);
    }
    const auto largest = std::bit_cast<double>(most);
    const double relative = kSlack * 0x1p-53 * kRoundingsOfTerm * kParts;
    return {largest, std::bit_cast<double>(least + 1), relative * largest, relative};
  }

  // One term to each of many sums.
  void add_across(const Axis& axis, const Place& at) const {
    const Terms terms(*this, axis, at);
    T* const sums = sums_ + at.back();
    double* const sizes = sizes_ + at.back();
    for (std::uint64_t i = axis.begin, end = axis.end, stride = axis.strides.back(); i < end; ++i) {
      const T sum = sums[i * stride] + terms[i];
      sums[i * stride] = sum;
      sizes[i * stride] += both_parts(sum);
    }
  }

  // Many terms to each sum, in two chains, since an addition must wait for the one before.
  void add_along(const Axis& axis, const Place& at) const {
    const Terms terms(*this, axis, at);
    for (std::uint64_t i = axis.begin; i < axis.end;) {
      const std::uint64_t target = axis.moved(at, i).back();
      const std::uint64_t end = std::min(axis.end, ((i >> axis.shift) + 1) << axis.shift);
      T even = (end - i) % 2 == 1 ? terms[i++] : T(), odd = sums_[target];
      double sizes = sizes_[target] + both_parts(even);
      for (; i < end; i += 2) {
        even += terms[i];
        odd += terms[i + 1];
        sizes += both_parts(even) + both_parts(odd);
      }
      sums_[target] = even + odd;
      sizes_[target] = sizes + both_parts(even + odd);
    }
  }

  // Leaves the sizes of the whole sum in the place of its first stretch's.
  void join_stretches(std::uint64_t entry) const {
    Long sum{};
    long double sizes = 0;
    for (std::uint64_t place = entry; place < stretches_ * entries_; place += entries_) {
      sum += Long(sums_[place]);
      sizes += sizes_[place] + kLongRoundingRatio * both_parts(sum);
    }
    result_[entry] = T(sum);
    sizes_[entry] = static_cast<double>(sizes + both_parts(sum));
  }

  // Not inlined, so that its arithmetic stays between the caller's looks at the flag.
  [[gnu::noinline]] long double add_in_long_doubles(const Place& entry) const {
    Long sum{};
    long double sizes = 0;
    for_each_place(summed_, entry, [&](const Place& at) {
      Long term = tensors_[0][at[0]];
      for (std::size_t k = 1; k < kTensors; ++k) term = times(term, Long(tensors_[k][at[k]]));
      sum += term;
      sizes += both_parts(sum);
    });
    result_[entry.back()] = T(sum);
    return sizes;
  }

  // Returns its new error. Sums of whole numbers are often zero, and pass since nothing is rounded.
  double make_again(const Place& entry) const {
    supervisor_.check_alive();
    std::feclearexcept(FE_INEXACT);
    const long double sizes = add_in_long_doubles(entry);
    if (std::fetestexcept(FE_INEXACT) == 0) return 0;
    return kLeastError + kErrorPerSize * (static_cast<double>(kLongRoundingRatio * sizes) +
                                          both_parts(result_[entry.back()]));
  }

  static double error_after(double sizes) {
    return sizes == 0 ? 0 : kErrorPerSize * sizes + kLeastError;
  }

  ProblemBounds judge(const Place& problem, const AccuracyGoal& goal) const {
    double size = 0, sizes = 0;
    for_each_place(within_, problem, [&](const Place& at) {
      if (stretches_ > 1) join_stretches(at.back());
      size = std::max(size, larger_part(result_[at.back()]));
      sizes = std::max(sizes, sizes_[at.back()]);
    });
    const double allowed = std::min(goal.tolerance, AccuracyGoal().tolerance) * size;
    if (error_after(sizes) <= allowed) return ProblemBounds::of_one(size, error_after(sizes));

    size = 0;
    double error = 0;
    for_each_place(within_, problem, [&](const Place& at) {
      const double own = error_after(sizes_[at.back()]);
      error = std::max(error, 2 * own <= allowed ? own : make_again(at));
      size = std::max(size, larger_part(result_[at.back()]));
    });
    if (!(error <= allowed_error(goal, size))) return {.in_doubt = true};
    return ProblemBounds::of_one(size, error);
  }

  ProblemBounds judge_all(const AccuracyGoal& goal) const {
    const Axes axes = only(Axis::kOfProblems, axes_);
    const std::uint64_t problems = volume_of(axes);
    Workers& workers = SpareThreads::for_moving(4 * stretches_ * entries_ * sizeof(T));
    const std::uint64_t tasks = std::bit_floor(std::min(problems, 8ul * workers.threads()));
    std::atomic<bool> in_doubt = false;
    return tally_tasks<ProblemBounds>(workers, tasks, [&](std::uint64_t task) {
      ProblemBounds found;
      Axes own = axes;
      if (!narrow_to_task(own, task, tasks)) return found;
      for_each_place(own, {}, [&](const Place& problem) {
        if (in_doubt) return;
        found.include(judge(problem, goal));
        if (found.in_doubt) in_doubt = true;
      });
      return found;
    });
  }

  Axes axes_;
  const Axes summed_ = only(Axis::kSummed, axes_), within_ = only(Axis::kWithinProblem, axes_);
  const std::uint64_t entries_ = volume_of(axes_) / volume_of(summed_);
  std::array<const T*, kTensors> tensors_{};
  T* const result_;
  Supervisor& supervisor_;

  std::uint64_t stretches_ = 1;
  // By stretch and entry: the sum so far, and the sizes of its partial sums, added up.
  T* sums_ = nullptr;
  double* sizes_ = nullptr;
};

template <class T, std::size_t kTensors = kMostLoopedTensors>
ProblemBounds contract_as(const Network& network, std::span<const double* const> tensors, T* result,
                          const AccuracyGoal& goal, const NewNumbers& new_numbers,
                          Supervisor& supervisor) {
  if constexpr (kTensors > 1) {
    if (tensors.size() < kTensors)
      return contract_as<T, kTensors - 1>(network, tensors, result, goal, new_numbers, supervisor);
  }
  HARROW_CHECK(tensors.size() == kTensors);
  return LoopNest<T, kTensors>(network, tensors, result, supervisor).contract(goal, new_numbers);
}

}  // namespace

ProblemBounds contract_in_loops(const Network& network, std::span<const double* const> tensors,
                                double* result, const AccuracyGoal& goal,
                                const NewNumbers& new_numbers, Supervisor& supervisor) {
  if (is_real(network.element))
    return contract_as(network, tensors, result, goal, new_numbers, supervisor);
  return contract_as(network, tensors, reinterpret_cast<Complex*>(result), goal, new_numbers,
                     supervisor);
}

}  // namespace harrow
