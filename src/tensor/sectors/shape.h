// The shape of a run on a symmetric tensor, of which only the allowed entries are stored.
//
// An entry is allowed if the charges of its legs' values add up to the tensor's total. The allowed
// ones lie in row-major order, with no gaps. Three legs with charges (0, 1) and a total of 1 are
// stored as 001, 010, 100.
//
// To distribute it, a few legs are *cut*: their states are sorted by charge, and dealt
// to B parts like cards. So each part has about as many of every charge, and all are nearly equal
// in size. The rest of the engine sees equal blocks and pieces, each with room for the largest, and
// with zeros after its own entries. See storage.h, and docs/engine.md.
//
// In a norm, each entry is the conjugate of its *image*, in which kets and bras are exchanged. If
// the charges have images, a cut therefore keeps only one of each state and its image.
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
  SectorLegs legs;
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
  std::vector<std::uint32_t> order;  // The indices of its output.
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

bool has_index(std::span<const SectorLeg> legs, std::uint32_t index);
SectorLegs without(SectorLegs legs, std::span<const SectorLeg> others);
std::vector<std::uint32_t> indices_of(std::span<const SectorLeg> legs);

// Whether the charges have no images, or each leg's image is among the legs.
bool is_own_image(const ChargeTable& charges, std::span<const SectorLeg> legs);

// Of the states that the cut keeps.
Sectors dealt_sectors(const ChargeTable& charges, const Cut& cut);

// Whether the pieces between these cuts hold the images of the blocks' entries too.
bool adds_images(const ChargeTable& charges, const Cut& blocks, const std::optional<Cut>& pieces);

// The elements of the largest block, or of the largest piece of one.
std::uint64_t count_stored(const ChargeTable& charges, const SectorTensor& tensor,
                           const Cut& blocks, const std::optional<Cut>& pieces = {});

}  // namespace harrow
