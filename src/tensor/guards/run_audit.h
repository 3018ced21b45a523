// The audits of all the passes of a run. Each pass must find in its input the signature that the
// one before it expects, which covers the memory between them too.
#pragma once

#include <memory>
#include <mutex>

#include "tensor/guards/audit.h"
#include "tensor/guards/growth.h"

namespace harrow {

enum class AuditOutcome : std::uint8_t {
  kPassed,
  kDoubtful,  // A signature is off, but by no more than roundings could make it if terms cancel.
  kFailed,
};

class RunAudit {
  struct Shadow;

 public:
  // The shape must outlive it.
  RunAudit(const RunShape& shape, const Run& run, std::span<const Run::Stop> stops,
           unsigned threads);

  bool fits(Bytes workspace) const;
  double weighted_multiply_adds() const;  // As in RunCost.
  Bytes table_bytes() const;

  // A shadow is kept while its operands lie in the same places. Call this once they have changed.
  void forget_operands();

  // Follows one execution of the run, whose arguments it takes.
  class Execution {
   public:
    Execution(const RunAudit& audit, std::span<const Part> operands, std::span<std::byte> workspace,
              Workers& workers)
        : audit_(audit), operands_(operands), workspace_(workspace), workers_(workers) {}

    void before_pass(std::size_t pass, std::span<const Part> input, PassWatch& watch);
    void after_pass(const PassWatch& watch);
    AuditOutcome finish(const Signature& of_output);

    Seal seal_of_input;
    // Of a corrected run, whose noise is larger, and which judges the gaps by its own bound. It
    // gets the base 2 logarithm of how far the two signatures of each pass's output differ.
    std::function<void(std::size_t pass, double log2_gap)> on_gap;
    // Of a proved run, by the number of steps done. A larger gap is at least doubtful.
    std::span<const double> most_log2_gaps;

   private:
    void take(const PassAudit::Reading& reading);
    void compare(Signature found);

    const RunAudit& audit_;
    std::span<const Part> operands_;
    std::span<std::byte> workspace_;
    Workers& workers_;
    AuditOutcome outcome_ = AuditOutcome::kPassed;
    std::shared_ptr<const Shadow> shadow_;  // Of the pass in hand.
    // Of the last pass whose input was read.
    std::size_t pass_ = 0;
    std::optional<PassAudit::Reading> reading_;
  };

 private:
  struct Audited {
    PassAudit audit;
    std::size_t first_step, steps;
    std::uint64_t input_elements;
    Bytes input_at, input_end;  // In the workspace, if it lies there.
    bool keeps_shadow = false;

    Bytes need() const;
    std::span<std::byte> room_in(std::span<std::byte> workspace) const;
  };

  std::shared_ptr<const Shadow> shadow_of(std::size_t pass, std::span<const Part> operands,
                                          std::span<std::byte> room, Workers& workers) const;

  const RunShape& shape_;
  Growth growth_{shape_};
  std::vector<Audited> passes_;
  Bytes first_output_end_ = 0;
  mutable std::mutex mutex_;
  mutable std::vector<std::shared_ptr<const Shadow>> shadows_;  // By pass. Guarded by the mutex.
};

}  // namespace harrow
