// The shape of a run on a symmetric tensor, of which only the allowed entries are stored.
//
// An entry is allowed if the charges of its legs' values add up to the tensor's total. The allowed
// ones lie in row-major order, with no gaps. Three legs with charges (0, 1) and a total of 1 are
// stored as 001, 010, 100.
//
// To distribute it, a few neighbouring legs are *cut*: their states are sorted by charge, and dealt
// to B parts like cards. So each part has about as many of every charge, and all are nearly equal
// in size. The rest of the engine sees equal blocks and pieces, each with room for the largest, and
// with zeros after its own entries. See docs/engine.md.
#pragma once

#include <optional>
#include <stdexcept>

#include "base/charges.h"

namespace harrow {

struct SectorLeg {
  std::uint32_t index = 0;
  BasisId basis = 0;

  bool operator==(const SectorLeg&) const = default;
};
using SectorLegs = std::vector<SectorLeg>;

struct SectorTensor {
  SectorLegs legs;
  Charge total = 0;

  bool operator==(const SectorTensor&) const = default;
};

// With no legs it is no cut.
struct Cut {
  std::uint32_t first_index = 0;
  std::uint32_t legs = 0;
  std::uint32_t parts = 1;

  bool operator==(const Cut&) const = default;
};

struct OperandLeg {
  static constexpr BasisId kSummed = UINT32_MAX;

  std::uint32_t index = 0;
  BasisId basis = 0;
  std::uint32_t stride = 0;  // Operands are dense.
  BasisId after = kSummed;   // Its basis on the running tensor, if the step leaves it there.
};

struct SectorStep {
  std::vector<OperandLeg> operand;
  Charge total = 0;
  SectorLegs sliced;  // The total includes their charges: see slices.h.
};

struct SectorPassShape {
  std::vector<SectorStep> steps;
  // The indices of its output. Those that are not in its tile are in the same order as before.
  std::vector<std::uint32_t> order;
  // Indices that its tile takes in though no step has them, so that it has more rows.
  std::vector<std::uint32_t> idle;
};

struct SectorRunShape {
  SectorTensor input;
  // The input's pieces, the blocks, and the output's pieces. No step touches the blocks' legs.
  Cut input_cut, block_cut, output_cut;
  std::vector<SectorPassShape> passes;
  // The first and the last tensor of a program are dense, with these strides by leg.
  std::optional<std::vector<std::uint32_t>> dense_input, dense_output;
  SectorLegs sliced;  // Of all earlier steps.
};

// A step has more rows or terms than a tile can hold. The planner then does without sectors.
struct TooWideForTiles : std::runtime_error {
  TooWideForTiles() : std::runtime_error("a step on a symmetric tensor is too wide for a tile") {}
};

// Legs that the step adds come last.
SectorTensor after_step(const ChargeGroup& group, SectorTensor tensor, const SectorStep& step);
// Throws Bug unless the pass's order lists the legs that remain.
SectorTensor after_pass(const ChargeGroup& group, SectorTensor tensor, const SectorPassShape& pass);
SectorTensor output_of(const ChargeGroup& group, const SectorRunShape& shape);

Sectors sectors_of(const ChargeTable& charges, std::span<const SectorLeg> legs);

// By sector: the states that are dealt to one of so many parts.
using Hand = std::vector<std::uint32_t>;
Hand hand_of(const Sectors& sectors, std::uint64_t part, std::uint64_t parts);

// One digit of a stored tensor: a leg, or all those of a cut. A value of the latter is a sector,
// and stands for as many states as the part has of it.
struct Level {
  std::uint32_t index = 0;  // Of its first leg.
  std::vector<Sector> values;
  std::uint32_t parts = 1;
};
using Levels = std::vector<Level>;

Levels levels_of(const ChargeTable& charges, const SectorLegs& legs,
                 std::initializer_list<Cut> cuts);
Sectors sectors_of(const ChargeGroup& group, std::span<const Level> levels);

// The elements of the largest part, with up to two cuts.
std::uint64_t count_stored(const ChargeTable& charges, const SectorTensor& tensor,
                           std::initializer_list<Cut> cuts);

}  // namespace harrow
