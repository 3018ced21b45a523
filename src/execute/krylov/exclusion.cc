#include "execute/krylov/exclusion.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <queue>

namespace harrow::krylov {
namespace {

struct Arc {
  double middle = 0, reach = 0;  // Angles.
};

struct Logarithms {
  double at_middle = 0, least = 0;
};

// Of the product of distances. One bound takes each root by itself, and the other is Taylor's in
// the angle, in which the slopes of many roots cancel.
Logarithms on_arc(std::span<const Complex> roots, double radius, Arc arc) {
  const Complex point = std::polar(1.0, arc.middle);
  double at_middle = 0, least = 0, slope = 0, curvature = 0;
  for (const Complex given : roots) {
    const Complex root = given / radius;
    const double square = std::norm(point - root), modulus = std::sqrt(std::norm(root));
    const double nearest = std::max(std::sqrt(square) - arc.reach, 1 - modulus);
    at_middle += std::log(square) / 2;
    least += std::log(nearest);
    slope += (point.imag() * root.real() - point.real() * root.imag()) / square;
    curvature += modulus / (nearest * nearest);
  }
  const double fall = arc.reach * (std::abs(slope) + arc.reach * curvature / 2);
  const double scale = static_cast<double>(roots.size()) * std::log(radius);
  return {scale + at_middle, scale + std::max(least, at_middle - fall)};
}

// The norm of y, if (z - H) y is the unit vector `axis`.
double norm_of_solution(const Schur& form, std::uint32_t axis, Complex z) {
  const std::uint32_t size = form.triangle.rows;
  std::vector<Complex> solution(size);
  double squares = 0;
  for (std::uint32_t row = size; row-- > 0;) {
    Complex sum = std::conj(form.vectors(axis, row));
    for (std::uint32_t column = row + 1; column < size; ++column)
      sum += form.triangle(row, column) * solution[column];
    solution[row] = sum / (z - form.values[row]);
    squares += std::norm(solution[row]);
  }
  return std::sqrt(squares);
}

}  // namespace

// With all roots inside, the least value is on the circle. Arcs are halved until each has a bound.
bool is_large_outside(std::span<const Complex> roots, double radius, double level) {
  constexpr int kMostArcs = 1024;
  if (roots.empty()) return level <= 0;
  const Complex largest = std::ranges::max(roots, {}, [](Complex root) { return std::norm(root); });
  if (std::abs(largest) >= radius) return false;
  std::queue<Arc> arcs;
  arcs.push({std::arg(largest), std::numbers::pi});
  for (int tried = 0; !arcs.empty(); ++tried, arcs.pop()) {
    const Arc arc = arcs.front();
    const auto [at_middle, least] = on_arc(roots, radius, arc);
    if (least >= level) continue;
    if (!(at_middle >= level) || tried == kMostArcs) return false;
    for (const double side : {-0.5, 0.5}) arcs.push({arc.middle + side * arc.reach, arc.reach / 2});
  }
  return true;
}

// At the restart, the residual of x was the next vector over p(z).
double log_gain_of_roundings(const Matrix& active, std::span<const Complex> discarded,
                             const Restart& restart, double radius, double reach) {
  const Schur form(active, /*is_real=*/false);
  std::vector<Complex> roots =
      Schur(active.part(0, 0, restart.kept, restart.kept), /*is_real=*/false).values;
  roots.insert(roots.end(), discarded.begin(), discarded.end());
  double most = -INFINITY;
  for (const Complex value : form.values) {
    const Complex point = std::polar(radius, std::arg(value));
    const auto is_near = [&](Complex root) { return std::norm(point - root) <= reach * reach; };
    if (std::ranges::any_of(form.values, is_near) || std::ranges::any_of(roots, is_near)) continue;
    double gain = restart.level + std::log(norm_of_solution(form, restart.kept, point));
    for (const Complex root : roots) gain -= std::log(std::norm(point - root)) / 2;
    most = std::max(most, gain);
  }
  return most;
}

}  // namespace harrow::krylov
