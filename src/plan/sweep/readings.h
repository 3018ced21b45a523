// A sweep: a network that gives many numbers, each read off one running tensor (docs/sweeps.md).
//
// Its leaves are listed in the order in which they are applied. Some stretches of that list are
// *readings*, and the other leaves are the *trunk*. A reading's value is the closed network of its
// own leaves and of all the trunk before them. So the trunk is contracted once, and the tensor that
// it has made at a reading, the *cut*, is used both by that reading and by the rest of the trunk.
//
// A *quadratic* reading is one leaf, a matrix: its first axes are its rows, and equally many others
// its columns. Its value is conj(cut) * matrix * cut. The columns are indices of the cut. A row's
// index is its column's, where the matrix is diagonal, and otherwise none of the cut's. The last
// reading is never quadratic, and so shows which indices the trunk leaves open.
//
// A sweep's path has one step fewer than it has leaves, as any other. But it names each cut once
// more for each reading, and no step takes the value of a reading. The last reading comes last.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/program.h"

namespace harrow::sweep {

// Throws Refused unless there are at least two, in order, of which the last ends the list; and each
// closes exactly the indices that the trunk hands on.
void check_readings(const Network& network, std::span<const Reading> readings);

// By reading: the indices of its cut.
std::vector<Indices> cuts_of(const Network& network, std::span<const Reading> readings);

// Those of the trunk between a reading and the one before. There may be none.
inline Reading leaves_before(std::span<const Reading> readings, std::size_t reading) {
  return {reading == 0 ? 0 : readings[reading - 1].end, readings[reading].begin};
}

// By output of the job, in which the last reading leads: `one`, after `times(product, leaf)` for
// each leaf that this reading contains. A quadratic one contains the trunk twice.
template <typename T>
std::vector<T> products_by_output(std::span<const Reading> readings, T one, const auto& times) {
  std::vector<T> products(readings.size(), one);
  const auto take = [&](T product, Reading leaves) {
    for (std::uint32_t leaf = leaves.begin; leaf < leaves.end; ++leaf) times(product, leaf);
    return product;
  };
  T once = one, twice = one;
  for (std::size_t i = 0; i < readings.size(); ++i) {
    const Reading trunk = leaves_before(readings, i);
    once = take(once, trunk);
    twice = take(take(twice, trunk), trunk);
    products[(i + 1) % readings.size()] =
        take(readings[i].is_quadratic ? twice : once, readings[i]);
  }
  return products;
}

}  // namespace harrow::sweep
