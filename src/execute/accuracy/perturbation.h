// How the leaves are changed for the runs that check the answer.
//
// For a perturbed run, each leaf is multiplied by a random factor between 1 and 2, and the result
// is later divided by all the factors. The network's value stays, but every intermediate number has
// other digits, and so every rounding is drawn afresh, also between tensors that were equal. Each
// number is moved by a few units in its last place besides, so that terms which cancelled exactly
// no longer do. A gauge (gauge.h) gives equal numbers of one leaf other sizes too.
#pragma once

#include <cstdint>
#include <span>

#include "base/element.h"
#include "execute/accuracy/gauge.h"
#include "plan/checks.h"

namespace harrow {

// Which numbers of which leaf. They are changed alike, whichever node loads them.
struct LeafPlace {
  std::uint64_t leaf = 0;
  std::uint64_t offset = 0;  // Of the slice.
  std::uint64_t block = 0;
  bool scaled = true;   // By the leaf's factor: see Load::scaled.
  bool turned = false;  // By the leaf's phase: see Checks::turned.
  bool is_complex = false;
};

// The `seed` is that of the run: see Checks::seed_of().
double leaf_factor(std::uint64_t seed, std::uint64_t leaf);
// Its modulus is 1 but for rounding, and it has the same bits on every machine.
Complex leaf_phase(std::uint64_t seed, std::uint64_t leaf);

// How many times further than usual a run moves each number. It is 1 but for the loud run.
double loudness(const Checks& checks, std::uint32_t run);

// The values must be doubles, and far from overflowing.
void perturb_leaf(std::span<std::byte> values, const Checks& checks, std::uint32_t run,
                  const LeafPlace& place, GaugeWalk gauge = {});

}  // namespace harrow
