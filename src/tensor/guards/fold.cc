#include "tensor/guards/fold.h"

#include <cmath>
#include <ranges>

#include "base/hang_detection/tick.h"
#include "tensor/scaling.h"
#include "tensor/simd/sweeps.h"

namespace harrow {
namespace {

// Roundings move a signature by about 2^-50 of its tensor's norm, or as the running estimate says.
constexpr double kSlackOfNorm = 0x1p-44, kSlackOfNoise = 16;
// Tables stay this small, unless one mode is longer. A row is no shorter than the last figure.
constexpr std::uint64_t kMostTerms = 256, kMostTabledRows = 128, kLeastRowElements = 64;
constexpr std::uint64_t kElementsPerThread = 1 << 17, kGroupsPerThread = 16;

double weight_of_digit(Mode mode, std::uint64_t digit) {
  const std::uint64_t bits = Dither().at(mode.id).at(digit).seed;
  const double size = 1 + static_cast<double>(static_cast<std::int64_t>(bits)) * 0x1p-65;
  return bits % 2 == 0 ? size : -size;
}

struct Tally {
  void include(const Tally& other) {
    seal += other.seal;
    sum += other.sum;
  }

  Seal seal;
  Complex sum;
};

}  // namespace

std::vector<double> weights_of(const Modes& modes) {
  std::vector<double> weights(volume(modes), 1);
  std::size_t filled = 1;
  for (const Mode mode : modes | std::views::reverse) {
    for (std::size_t digit = mode.size; digit-- > 0;) {
      const double weight = weight_of_digit(mode, digit);
      for (std::size_t i = 0; i < filled; ++i) weights[digit * filled + i] = weights[i] * weight;
    }
    filled *= mode.size;
  }
  return weights;
}

double weight_of(const Modes& modes, std::uint64_t digits) {
  double weight = 1;
  for (const Mode mode : modes | std::views::reverse) {
    weight *= weight_of_digit(mode, digits % mode.size);
    digits /= mode.size;
  }
  return weight;
}

Seal seal_of(const Part& part, Bytes bytes) {
  WordSum sum;
  hang_detection::in_portions(bytes, [&](std::uint64_t first, std::uint64_t count) {
    sum += sweeps(ElementType::kFloat64).sum_words({part.data + first, count}, part.data + first);
  });
  return sum.seal(part.magnitude.exp2);
}

Signature Signature::of(Complex sum, const Magnitude& magnitude, double elements) {
  const double each = kSlackOfNorm * magnitude.rms + kSlackOfNoise * magnitude.fresh_noise;
  return {sum, kSlackOfNorm * std::abs(sum) + each * std::sqrt(elements), magnitude.exp2};
}

Signature operator+(const Signature& first, const Signature& second) {
  if (first.slack == 0) return second;
  if (second.slack == 0) return first;
  const std::int64_t exp2 =
      std::max(first.exp2 + exponent_of(first.slack), second.exp2 + exponent_of(second.slack));
  const double one = power_of_two(first.exp2 - exp2), other = power_of_two(second.exp2 - exp2);
  return {first.sum * one + second.sum * other, first.slack * one + second.slack * other, exp2};
}

double log2_gap(const Signature& first, const Signature& second) {
  const Signature gap = first + Signature{-second.sum, second.slack, second.exp2};
  return std::log2(std::abs(gap.sum)) + static_cast<double>(gap.exp2);
}

bool agree(const Signature& first, const Signature& second) {
  const Signature difference = first + Signature{-second.sum, second.slack, second.exp2};
  return std::abs(difference.sum) <= difference.slack && std::isfinite(difference.slack);
}

Fold::Fold(ElementType element, const Modes& layout, std::size_t part_modes, const Modes& unwanted,
           Keeps keeps)
    : element_(element), top_(layout) {
  const auto take_last = [&](std::size_t least_left, auto wants) {
    std::size_t left = top_.size();
    for (std::uint64_t taken = 1; left > least_left && wants(top_[left - 1], taken);) {
      taken *= top_[--left].size;
    }
    Modes last(top_.begin() + static_cast<std::ptrdiff_t>(left), top_.end());
    top_.resize(left);
    return last;
  };
  const Modes terms = take_last(part_modes, [&](Mode mode, std::uint64_t taken) {
    return contains(unwanted, mode) && (taken == 1 || taken * mode.size <= kMostTerms);
  });
  terms_ = volume(terms);
  const Modes groups = take_last(part_modes, [&](Mode mode, std::uint64_t taken) {
    return !contains(unwanted, mode) ||
           (keeps == Keeps::kLongRows && taken * terms_ < kLeastRowElements);
  });
  groups_ = volume(groups);
  kept_ = Layout::dense(followed_by(without(top_, unwanted), groups));

  const Modes tabled = take_last(
      0, [](Mode mode, std::uint64_t taken) { return taken * mode.size <= kMostTabledRows; });
  tabled_.assign(volume(tabled), {1, 0});
  std::size_t filled = 1;
  for (const Mode mode : tabled | std::views::reverse) {
    const std::uint64_t stride = kept_.stride(mode);
    for (std::size_t digit = mode.size; digit-- > 0;) {
      const double weight = stride == 0 ? weight_of_digit(mode, digit) : 1;
      for (std::size_t i = 0; i < filled; ++i) {
        tabled_[digit * filled + i] = {tabled_[i].weight * weight,
                                       tabled_[i].target + digit * stride};
      }
    }
    filled *= mode.size;
  }

  term_weights_.resize(terms_ * size_of(element));
  visit_element(element, [&]<class T>(T) {
    auto* next = reinterpret_cast<T*>(term_weights_.data());
    for (const double weight : weights_of(terms))
      *next++ = cast_element<T>(Complex(weight, weight));
  });
}

Seal Fold::fold_patch(std::span<const Part> parts, std::int64_t exp2, const Patch& patch,
                      double* target) const {
  const Sweeps& kernels = sweeps(element_);
  const std::uint64_t rows_in_part = volume(top_) * tabled_.size() / parts.size();
  const std::uint64_t numbers = is_real(element_) ? 1 : 2;
  const Bytes group_bytes = terms_ * size_of(element_);
  FoldedRow row{.groups = patch.end_group - patch.first_group,
                .terms = terms_,
                .weights = term_weights_.data()};
  Seal seal;
  // A stretch of rows lies in one part, and has one choice of the top modes.
  for (std::uint64_t first = patch.first_row, count = 0; first < patch.end_row; first += count) {
    const std::uint64_t in_table = first % tabled_.size(), in_part = first % rows_in_part;
    count = std::min({patch.end_row - first, tabled_.size() - in_table, rows_in_part - in_part});
    const Part& part = parts[first / rows_in_part];
    const Scale scale = scale_for(part.magnitude, exp2);
    RowFold top{scale.excess * scale.most, patch.first_group};
    std::uint64_t digits = first / tabled_.size();
    for (const Mode mode : top_ | std::views::reverse) {
      const std::uint64_t stride = kept_.stride(mode), digit = digits % mode.size;
      top = {top.weight * (stride == 0 ? weight_of_digit(mode, digit) : 1),
             top.target + digit * stride};
      digits /= mode.size;
    }
    const std::byte* const end = part.data + rows_in_part * groups_ * group_bytes;
    const std::byte* const next_part = &part == &parts.back() ? part.data : (&part + 1)->data;
    row.source = part.data + (in_part * groups_ + patch.first_group) * group_bytes;
    WordSum words;
    for (const RowFold& own : std::span(tabled_).subspan(in_table, count)) {
      hang_detection::tick();
      const std::byte* const next = row.source + groups_ * group_bytes;
      words +=
          kernels.sum_words({row.source, row.groups * group_bytes}, next == end ? next_part : next);
      row.factor = top.weight * own.weight;
      row.target = target + (top.target + own.target) * numbers;
      kernels.fold(row);
      row.source = next;
    }
    seal += words.seal(part.magnitude.exp2);
  }
  return seal;
}

// Threads share the groups, or the rows if each can have a target of its own.
Seal Fold::apply(std::span<const Part> parts, std::int64_t exp2, std::byte* target,
                 Workers& workers) const {
  const std::uint64_t rows = volume(top_) * tabled_.size();
  const Bytes bytes = volume(kept()) * size_of(in_double(element_));
  const std::uint64_t shares = kept().empty() ? rows : groups_ / kGroupsPerThread;
  const std::uint64_t tasks = std::clamp<std::uint64_t>(
      std::min(shares, rows * groups_ * terms_ / kElementsPerThread), 1, workers.threads());
  std::fill_n(target, bytes, std::byte());
  const auto tally = tally_tasks<Tally>(workers, tasks, [&](std::uint64_t task) {
    Tally own;
    if (kept().empty()) {
      const Patch patch{rows * task / tasks, rows * (task + 1) / tasks, 0, 1};
      own.seal = fold_patch(parts, exp2, patch, reinterpret_cast<double*>(&own.sum));
    } else {
      const Patch patch{0, rows, groups_ * task / tasks, groups_ * (task + 1) / tasks};
      own.seal = fold_patch(parts, exp2, patch, reinterpret_cast<double*>(target));
    }
    return own;
  });
  if (kept().empty()) std::copy_n(reinterpret_cast<const std::byte*>(&tally.sum), bytes, target);
  return tally.seal;
}

std::pair<Signature, Seal> Fold::sign(std::span<const Part> parts, Workers& workers) const {
  const Magnitude& magnitude = parts.front().magnitude;
  Complex sum;
  const Seal seal = apply(parts, magnitude.exp2, reinterpret_cast<std::byte*>(&sum), workers);
  return {Signature::of(sum, magnitude, elements()), seal};
}

}  // namespace harrow
