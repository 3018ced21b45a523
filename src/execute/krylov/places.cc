#include "execute/krylov/places.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace harrow::krylov {
namespace {

double angle_of(Complex value) {
  return std::abs(std::arg(value));
}

// Whether it leads if their moduli count as equal. Together they may be off by `blur`.
bool leads_among_equals(Complex first, Complex second, double blur, double tie) {
  const double arc = std::abs(second) * (angle_of(second) - angle_of(first));
  if (first.real() - second.real() > blur || arc > blur) return true;
  return first.imag() > second.imag() && std::abs(arc) + blur <= 2 * tie;
}

bool surely_precedes(const Disc& first, const Disc& second, const Ties& ties) {
  const double modulus = std::abs(first.value), tie = ties.permitted(modulus);
  const double own = std::max(first.radius, first.width), blur = own + second.radius;
  const double least_lead = modulus - std::abs(second.value) - blur;
  if (least_lead > ties.promised(modulus) / 2) return true;
  // To exchange these two adds nothing to the errors that they have.
  const double shared = std::min(own, std::max(second.radius, second.width));
  if (std::abs(first.value - second.value) <= 2 * (tie + shared)) return true;
  if (std::abs(first.value - std::conj(second.value)) <= ties.conjugate(modulus))
    return first.value.imag() > 0;
  return least_lead >= -2 * tie && leads_among_equals(first.value, second.value, blur, tie);
}

// Errors leave the head of a cluster too far ahead, and so its other members too far behind. Their
// own radii do not show that: a shake is scaled back to first order, but a Jordan block moves as a
// root of it. So each member's disc must reach the head.
void widen_members(const Disc& head, std::span<Disc> later) {
  for (Disc& disc : later) {
    // The width is of another Schur form, whose roundings may have split the block less.
    const double distance = std::abs(disc.value - head.value);
    if (distance <= 2 * head.width) disc.radius = std::max(disc.radius, distance);
  }
}

}  // namespace

Places ranked(std::span<const Complex> values, std::uint32_t favoured, const Tie& tie,
              double noise) {
  Places order(values.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<double> moduli;
  for (const Complex value : values) moduli.push_back(std::abs(value));
  std::ranges::sort(order, std::greater(), [&](auto place) { return moduli[place]; });
  for (auto next = order.begin(); next != order.end(); ++next) {
    const double most = moduli[*next], slack = tie(most);
    const std::span equals(next, std::find_if(next, order.end(), [&](auto one) {
                             return moduli[one] < most - slack;
                           }));
    const auto real_part = [&](std::uint32_t place) { return values[place].real(); };
    const double least_real = real_part(std::ranges::max(equals, {}, real_part)) - noise;
    const Complex rightmost = values[std::ranges::min(equals, {}, [&](std::uint32_t place) {
      return std::pair(real_part(place) < least_real, angle_of(values[place]));
    })];
    const Complex upper(rightmost.real(), std::abs(rightmost.imag()));
    const auto best = std::ranges::min_element(equals, {}, [&](std::uint32_t place) {
      const auto is_at = [&](Complex point) { return std::abs(values[place] - point) <= slack; };
      return std::pair(is_at(upper) ? 0 : is_at(rightmost) ? 1 : 2, place >= favoured);
    });
    std::rotate(equals.begin(), best, best + 1);
  }
  return order;
}

// If two may change places, each one between them may move too. So the list falls into stretches,
// whose members may come in any order.
std::vector<double> doubts_of_places(std::span<const Disc> discs, std::size_t count,
                                     const Ties& ties) {
  std::vector<Disc> rivals(discs.begin(), discs.end());
  std::vector<double> doubts(count);
  for (std::size_t begin = 0, end = 1; begin < count; begin = end++) {
    std::vector<bool> is_rival(discs.size());
    for (std::size_t first = begin; first < end; ++first) {
      for (std::size_t second = first + 1; second < discs.size(); ++second) {
        if (surely_precedes(discs[first], rivals[second], ties)) continue;
        is_rival[begin] = is_rival[second] = true;
        end = std::max(end, std::min(second + 1, count));
      }
      widen_members(discs[first], std::span(rivals).subspan(first + 1));
    }
    if (!is_rival[begin]) continue;
    for (std::size_t rival = begin; rival < discs.size(); ++rival) {
      if (rival >= end && !is_rival[rival]) continue;
      const auto& [value, radius, width] = discs[rival];
      for (std::size_t place = begin; place < end; ++place) {
        const double distance = std::abs(discs[place].value - value) + std::max(radius, width);
        doubts[place] = std::max(doubts[place], distance);
      }
    }
  }
  return doubts;
}

}  // namespace harrow::krylov
