// A pass: one trip of a tensor through memory, which completes one or more steps of a run.
#pragma once

#include <span>

#include "tensor/loops.h"
#include "tensor/simd/simd.h"
#include "tensor/workers.h"

namespace harrow {

struct PassWatch;
struct TileModes;

// What a pass works on in one execution.
struct PassData {
  ElementType element = ElementType::kComplex128;
  Source input;
  Magnitude magnitude;             // Of the whole input, for the source's exponent.
  std::span<const Part> operands;  // One for each of its steps.
  std::span<const Part> output;
  Row* scratch = nullptr;
  std::uint64_t block = 0;
  PassWatch* watch = nullptr;
};

class Pass {
 public:
  virtual ~Pass() = default;

  // Returns the magnitude of the whole output.
  virtual Magnitude execute(const PassData& data, Workers& workers) const = 0;

  virtual const TileModes* tile_modes() const { return nullptr; }

  virtual Bytes table_bytes() const = 0;
};

// The modes of one step, by what becomes of them.
struct StepModes {
  StepModes(const Modes& input, const Modes& operand, const Modes& summed_modes)
      : batch(without(shared_with(input, operand), summed_modes)),
        rest(without(input, operand)),
        summed(shared_with(input, summed_modes)),
        fresh(without(operand, input)) {}

  Modes batch;   // On both, and kept.
  Modes rest;    // On the input alone.
  Modes summed;  // In the input's order.
  Modes fresh;   // On the operand alone.
};

template <typename Container>
Bytes heap_bytes(const Container& container) {
  return container.capacity() * sizeof(typename Container::value_type);
}

}  // namespace harrow
