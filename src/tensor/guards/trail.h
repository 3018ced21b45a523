// What makes a run in single precision a sound probe of the answer. docs/accuracy.md has the
// argument.
//
// A probe's roundings stand for the answer's only while it rounds about the same numbers. A part of
// a tensor that is all noise can shrink away, and take with it the evidence that it was noise. So a
// run is cut into *legs* of a few steps, and three things happen at the end of each:
//
// - The probe adds a *floor* of noise to each entry, which does not shrink with that entry.
// - Both runs add a *mark*, which depends on the whole tensor, to their *trails*. A difference that
//   the floor does not cover is large enough to show there. The trails in the magnitudes of a
//   tensor's parts add up to the marks of all that went into it.
// - The probe makes sure that the leg was too tame for a part to grow and shrink again within it.
#pragma once

#include <optional>

#include "tensor/guards/fold.h"
#include "tensor/run.h"

namespace harrow {

// Of so many elements with this magnitude and this signature. It is about 1 in size, and changes by
// about as much as they do, relative to their norm. Equal tensors should have different `place`s.
double mark_of(const Magnitude& magnitude, std::uint64_t elements, const Signature& signature,
               std::uint64_t place);

// The parts are in single precision, have one magnitude, and have `elements` each.
void add_probe_floor(ElementType element, std::span<Part> parts, std::uint64_t elements,
                     Workers& workers);

class RunTrail {
 public:
  // The shape must outlive it.
  RunTrail(const RunShape& shape, std::span<const Run::Stop> stops, unsigned threads);

  // Follows one execution of the run, whose arguments it takes.
  class Execution {
   public:
    Execution(const RunTrail& trail, std::span<const Part> input, std::span<const Part> operands,
              Workers& workers, std::uint64_t place);

    // The answer's audit has found the signature already.
    void stop_at(std::size_t stop, Part& tensor, Signature signature);
    // Returns the sum of the marks, which is infinite if a leg was not tame.
    double finish(std::span<Part> output, const Signature& signature);

   private:
    void end_leg(std::span<Part> parts, const Signature& signature);

    const RunTrail& trail_;
    std::span<const Part> operands_;
    Workers& workers_;
    std::uint64_t place_;
    std::size_t leg_ = 0;
    double norm_log2_ = 0;  // At its start.
    double marks_ = 0;
  };

 private:
  struct LegEnd {
    std::size_t stop, steps_done;
    std::uint64_t elements;
    std::optional<Fold> signer;  // For a probe's stop.
  };

  const RunShape& shape_;
  std::vector<LegEnd> legs_;
};

}  // namespace harrow
