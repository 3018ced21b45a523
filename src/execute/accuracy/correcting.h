// Applies sampled correction (tensor/correction/) to a phase of a certified plan's first run, and
// keeps its Exposure. Such a run is audited, and the phase's guard makes all the calls.
//
// A large tile pass is sampled. Any other pass is *wide*: it is done again whole, and its output is
// replaced. Of several wide passes in a row, only the last one's output is rounded.
// The passes of the certificate's head are wide too, and begin from an input that is made again
// from the leaves. Their checksums are those of plain passes, whose noise on such large entries
// would look like a fault that matters. So they are audited by doing them twice.
#pragma once

#include <deque>

#include "execute/accuracy/exposure.h"
#include "execute/context.h"
#include "tensor/correction/pass_correction.h"
#include "tensor/guards/pass_watch.h"

namespace harrow {

inline bool is_corrected(const Context& context) {
  return context.plan.certificate && context.run == 0;
}

class PhaseCorrection {
 public:
  // The phase is one of the certificate's. The shape must outlive this.
  PhaseCorrection(Context& context, const Phase& phase, const RunShape& shape, const Run& run,
                  std::span<const Run::Stop> stops);

  bool replaces_output() const { return passes_.back().is_wide; }
  // Whether the caller is to execute each block twice. No checksum's gap then counts.
  bool is_repeated() const { return certified_.is_repeated; }

  // Follows one execution of the run, on one block.
  class Execution {
   public:
    Execution(PhaseCorrection& phase, std::span<const Part> input, std::uint64_t block);

    void before_pass(std::size_t pass, std::span<const Part> input, PassWatch& watch);
    void after_pass(std::size_t pass, std::span<Part> output);
    // Its audit found two checksums of the pass's output so far apart.
    void note_gap(std::size_t pass, double log2_gap);
    void note_no_audit() { exposure_.fault = INFINITY; }
    void finish(std::span<Part> output) const;

   private:
    void expose(std::size_t step, double log2_rounding, double log2_bias);

    PhaseCorrection& phase_;
    std::uint64_t block_;
    const DitherScope coins_;
    Exposure exposure_;
    PassCorrection sampled_;
    std::optional<WideTensor> exact_;  // The running tensor, during wide passes.
    std::optional<WideTensor> twin_;   // The same once more, during the head.
  };

 private:
  struct Step {
    const RunStep* shape = nullptr;  // None for the first sum.
    ValueId value = 0;
    Projection start;  // From a block's number to its view of the operand.
    ExactOperand operand;
  };
  struct Pass {
    std::size_t first_step = 0, end_step = 0;
    Layout input, output;
    bool is_wide = false;
  };

  void apply_step(std::size_t step, const WideTensor& operand, std::uint64_t block,
                  WideTensor& tensor) const;
  void make_operands();
  WideTensor make(ValueId value);
  bool is_discarded(std::size_t pass) const;

  Context& context_;
  const Phase& phase_;
  const Certificate& certificate_;
  const CertifiedPhase& certified_;
  const bool is_first_;   // Of the certificate's phases.
  double all_steps_ = 0;  // Of the certificate.
  std::vector<Pass> passes_;
  std::size_t head_passes_ = 0;
  std::deque<Step> steps_;
  std::once_flag made_operands_;
  WideTensor first_input_;          // Whole, if this is the first phase.
  bool operands_differed_ = false;  // When they were made twice.
};

}  // namespace harrow
