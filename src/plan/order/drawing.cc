#include "plan/order/drawing.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// The indices inside a region. Its tensors are numbered by their places in it.
class Diffusion {
 public:
  Diffusion(const Graph& graph, const Shortcuts& shortcuts, std::span<const TensorId> region)
      : degrees_(region.size(), kShortcutConductance) {
    std::vector<std::pair<IndexId, std::uint32_t>> pins;
    for (std::uint32_t place = 0; place < region.size(); ++place) {
      for (Leg leg : graph.legs(region[place])) pins.emplace_back(leg.index, place);
    }
    std::ranges::sort(pins);
    for (auto pin = pins.begin(); pin != pins.end();) {
      const IndexId index = pin->first;
      Link link{.begin = places_.size(), .conductance = shortcuts[index] ? kShortcutConductance : 1};
      for (; pin != pins.end() && pin->first == index; ++pin) {
        places_.push_back(pin->second);
        degrees_[pin->second] += link.conductance;
      }
      link.end = places_.size();
      links_.push_back(link);
    }
  }

  std::size_t pins() const { return places_.size(); }

  // Reflects each point in the mean of its indices' centres. The eigenvalues are within [-1, 1].
  void step(const std::vector<Point>& points, std::vector<Point>& next) const {
    next.assign(points.size(), 0);
    for (const Link& link : links_) {
      const auto holders = std::span(places_).subspan(link.begin, link.end - link.begin);
      Point centre = 0;
      for (std::uint32_t place : holders) centre += points[place];
      centre /= holders.size();
      for (std::uint32_t place : holders) next[place] += link.conductance * (centre - points[place]);
    }
    for (std::size_t place = 0; place < points.size(); ++place) {
      next[place] = points[place] + next[place] * (2 / degrees_[place]);
    }
  }

 private:
  struct Link {
    std::size_t begin = 0;  // In `places_`.
    std::size_t end = 0;
    double conductance = 0;
  };

  std::vector<Link> links_;
  std::vector<std::uint32_t> places_;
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

std::vector<Point> draw(const Graph& graph, const Shortcuts& shortcuts,
                        std::span<const TensorId> region, Random& random, Effort& effort) {
  const Diffusion diffusion(graph, shortcuts, region);
  std::vector<Point> points(region.size());
  for (Point& point : points) point = {random.between(-1, 1), random.between(-1, 1)};

  // Chebyshev's polynomials are small on [-1, 1] and soar beyond it, where this puts slow modes.
  const double shift = kSlowModeGap / 2 / region.size();
  const std::size_t steps = kDiffusionSteps * std::sqrt(region.size());
  std::vector<Point> before = points;
  std::vector<Point> next;
  for (std::size_t step = 0; step < steps; ++step) {
    diffusion.step(points, next);
    for (std::size_t place = 0; place < points.size(); ++place) {
      const Point shifted = next[place] + shift * (next[place] + points[place]);
      before[place] = std::exchange(points[place], 2.0 * shifted - before[place]);
    }
  }
  effort.spend(kRotationsPerDiffusedPin * steps * diffusion.pins());
  normalise(points);
  return points;
}

}  // namespace harrow::order
