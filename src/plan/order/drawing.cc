#include "plan/order/drawing.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

class Diffusion {
 public:
  Diffusion(const Graph& graph, const Shortcuts& shortcuts)
      : degrees_(graph.size(), kShortcutConductance) {
    for (IndexId index = 0; index < shortcuts.size(); ++index) {
      if (graph.holders(index).empty()) continue;
      const Link link{graph.holders(index), shortcuts[index] ? kShortcutConductance : 1};
      for (TensorId holder : link.holders) degrees_[holder] += link.conductance;
      pins_ += link.holders.size();
      links_.push_back(link);
    }
  }

  std::size_t pins() const { return pins_; }

  // Reflects each point in the mean of its indices' centres. The eigenvalues are within [-1, 1].
  void step(const std::vector<Point>& points, std::vector<Point>& next) const {
    next.assign(points.size(), 0);
    for (const Link& link : links_) {
      Point centre = 0;
      for (TensorId holder : link.holders) centre += points[holder];
      centre /= link.holders.size();
      for (TensorId holder : link.holders) {
        next[holder] += link.conductance * (centre - points[holder]);
      }
    }
    for (TensorId tensor = 0; tensor < points.size(); ++tensor) {
      next[tensor] = points[tensor] + next[tensor] * (2 / degrees_[tensor]);
    }
  }

 private:
  struct Link {
    std::span<const TensorId> holders;
    double conductance = 0;
  };

  std::vector<Link> links_;
  std::size_t pins_ = 0;
  std::vector<double> degrees_;
};

// Gram and Schmidt's method, on a constant and the two coordinates.
void normalise(std::vector<Point>& points) {
  const Point centre = std::reduce(points.begin(), points.end()) / double(points.size());
  constexpr double kTiny = 1e-300;  // All points may be alike.
  double xx = kTiny, xy = 0, yy = kTiny;
  for (Point& point : points) {
    point -= centre;
    xx += point.real() * point.real();
    xy += point.real() * point.imag();
  }
  for (Point& point : points) {
    point.imag(point.imag() - xy / xx * point.real());
    yy += point.imag() * point.imag();
  }
  for (Point& point : points) point = {point.real() / std::sqrt(xx), point.imag() / std::sqrt(yy)};
}

}  // namespace

std::vector<Point> draw(const Graph& graph, const Shortcuts& shortcuts, Random& random,
                        Effort& effort) {
  const Diffusion diffusion(graph, shortcuts);
  std::vector<Point> points(graph.size());
  for (Point& point : points) point = {random.between(-1, 1), random.between(-1, 1)};

  // Chebyshev's polynomials are small on [-1, 1] and soar beyond it, where this puts slow modes.
  const double shift = kSlowModeGap / 2 / graph.size();
  const std::size_t steps = kDiffusionSteps * std::sqrt(graph.size());
  std::vector<Point> before = points;
  std::vector<Point> next;
  for (std::size_t step = 0; step < steps; ++step) {
    diffusion.step(points, next);
    for (TensorId tensor = 0; tensor < points.size(); ++tensor) {
      const Point shifted = next[tensor] + shift * (next[tensor] + points[tensor]);
      before[tensor] = std::exchange(points[tensor], 2.0 * shifted - before[tensor]);
    }
  }
  effort.spend(kRotationsPerDiffusedPin * steps * diffusion.pins());
  normalise(points);
  return points;
}

}  // namespace harrow::order
