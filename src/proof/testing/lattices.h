// For tests: norms of states on a square lattice. A state is real if its seed is even.
#pragma once

#include <fmt/format.h>

#include "network/testing/mirrored.h"

namespace harrow::proof {

using norms::Example;

enum class Kind { kGaussian, kDecaying, kBadGauge, kDifference };

struct Shape {
  int width = 3, length = 4, bond = 2;
  bool is_cylinder = false;
};

// Each ket is followed by its bra.
inline Example lattice(Shape shape, Kind kind, unsigned seed) {
  Example example;
  std::mt19937 random(seed);
  std::normal_distribution<double> normal;
  for (int site = 0; site < shape.width * shape.length; ++site) {
    const int row = site / shape.width, column = site % shape.width;
    norms::Names names;
    std::vector<double> ends;  // 1 at a bond's first end, and -1 at its second.
    const auto add = [&](bool exists, char direction, int r, int c, double end) {
      if (!exists) return;
      names.push_back(fmt::format("{}{},{}", direction, r, (c + shape.width) % shape.width));
      example.set_size(names.back(), shape.bond);
      ends.push_back(end);
    };
    add(row > 0, 'v', row - 1, column, -1);
    add(column > 0 || shape.is_cylinder, 'h', row, column - 1, -1);
    add(row + 1 < shape.length, 'v', row, column, 1);
    add(column + 1 < shape.width || shape.is_cylinder, 'h', row, column, 1);

    norms::Values ket;
    const Complex shared[] = {{normal(random), seed % 2 * normal(random)}, normal(random)};
    norms::Odometer place(std::vector<std::int64_t>(names.size(), shape.bond));
    do {
      double weight = 1;
      for (std::size_t axis = 0; axis < names.size(); ++axis) {
        if (kind == Kind::kDecaying) weight *= std::pow(0.3, place[axis]);
        if (kind == Kind::kBadGauge) weight *= std::pow(1e3, ends[axis] * double(place[axis]));
      }
      for (const Complex& common : shared) {
        Complex value = Complex(normal(random), seed % 2 * normal(random)) * weight;
        if (kind == Kind::kDifference) {  // Of two product states that are nearly the same.
          const bool is_even = std::ranges::count(place.values(), place[0]) == ssize(names);
          const double sign = site == 0 && place[0] == 1 ? -1 : 1;
          value = is_even && place[0] < 2 ? sign * (common + 1e-5 * value) : 0;
        }
        ket.push_back(value);
      }
    } while (place.advance());
    names.push_back(fmt::format("p{}", site));
    example.add_with_bra(names, ket);
  }
  return example;
}

inline void write_leaves(const Example& example, const LeafFile& file) {
  LeafWriter writer(file);
  for (const norms::Values& values : example.values()) writer.append(values), writer.end_tensor();
  writer.finish();
}

inline Network network_of(const Example& example) {
  Network network = example.network();
  network.labels.resize(network.sizes.size());
  if (std::ranges::all_of(example.values(), all_real)) network.element = ElementType::kFloat64;
  return network;
}

}  // namespace harrow::proof
