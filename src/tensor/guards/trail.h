// What makes a run in single precision a sound probe of the answer. docs/accuracy.md has the
// argument.
//
// A probe's roundings stand for the answer's only while it rounds about the same numbers. A part of
// a tensor that is all noise can shrink away, and take with it the evidence that it was noise. So a
// run is cut into *legs* of a few steps, and two things happen at the end of each:
//
// - Both runs add a *mark*, which depends on the whole tensor, to their *trails*. If those agree,
//   no two tensors differed by more than kFarthestTrail of their norm. The trails in the magnitudes
//   of a tensor's parts add up to the marks of all that went into it.
// - The probe adds a *floor* of noise to each entry. It stands for the roundings of whatever the
//   answer had, and the probe has lost, within that limit.
//
// A block is *void* if it is far smaller than its share of the tensor, as half of those of a
// Clifford circuit can be. It is all noise, which differs between the runs, so it leaves no mark.
// Two void blocks differ by less than that limit times the usual size, for which the next floor is
// then made.
#pragma once

#include <optional>

#include "tensor/guards/growth.h"
#include "tensor/guards/pass_watch.h"

namespace harrow {

// Sound trails differ by 1e-6 to 1e-4.
inline constexpr double kFarthestTrail = 0x1p-9;

// Of so many elements with this magnitude and this signature. It is about 1 in size, and changes by
// about as much as they do, relative to their norm. Equal tensors should have different `place`s.
double mark_of(const Magnitude& magnitude, std::uint64_t elements, const Signature& signature,
               std::uint64_t place);

// The floor for a tensor, in its units. `reach_log2` is the most that the terms of an entry could
// be, were all of a factor's norm in the worst place. Its norm counts all blocks and slices.
double probe_floor(const Magnitude& magnitude, double reach_log2);

// That figure for one product of two factors, with so many elements in all blocks and slices.
double reach_log2(const Magnitude& left, double left_elements, const Magnitude& right,
                  double right_elements);

// The parts are in single precision, have one magnitude, and have `elements` each. Returns false if
// the floor would bury them.
[[nodiscard]] bool add_probe_floor(ElementType element, std::span<Part> parts,
                                   std::uint64_t elements, double floor, Workers& workers);

class RunTrail {
 public:
  // The shape must outlive it. It is run for so many blocks of so many slices.
  RunTrail(const RunShape& shape, const Run& run, std::span<const Run::Stop> stops,
           unsigned threads, double blocks, double slices);

  void forget_operands() { growth_.forget(); }

  // Follows one execution of the run, whose arguments it takes.
  class Execution {
   public:
    Execution(const RunTrail& trail, std::span<const Part> input, std::span<const Part> operands,
              Workers& workers, std::uint64_t place);

    void before_pass(std::size_t pass, PassWatch& watch);
    void stop_at(std::size_t stop, Part& tensor, const PassWatch& watch);
    // Returns the sum of the marks.
    double finish(std::span<Part> output, const Signature& signature);

   private:
    std::pair<std::size_t, std::size_t> steps_of_leg() const;
    double usual_size_log2() const;
    bool is_void(const Magnitude& end) const;
    double reach_of_leg_log2(double usual_log2) const;
    bool complete_floor(std::span<Part> parts) const;
    void hand_on_void(std::span<Part> output) const;
    void end_leg(std::span<Part> parts, const Signature& signature);

    const RunTrail& trail_;
    std::span<const Part> operands_;
    Workers& workers_;
    std::uint64_t place_;
    std::size_t leg_ = 0;
    Magnitude start_;       // Of that leg.
    bool is_void_ = false;  // If so, that start has the usual size in place of its own.
    double reach_log2_ = 0;
    std::optional<std::int64_t> added_floor_log2_;  // By its last pass.
    double marks_ = 0;
  };

 private:
  struct LegEnd {
    std::size_t stop, steps_done;
    std::uint64_t elements;
    std::optional<Fold> signer;  // Unless it is the last, or its pass can be watched.
  };

  const RunShape& shape_;
  bool has_blocks_;
  double copies_;  // Blocks times slices.
  Growth growth_{shape_};
  std::vector<LegEnd> legs_;
};

}  // namespace harrow
