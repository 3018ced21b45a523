// The audits of all the passes of a run. Each tensor is read once more than the run reads it.
#pragma once

#include "tensor/guards/audit.h"

namespace harrow {

enum class AuditOutcome : std::uint8_t {
  kPassed,
  kDoubtful,  // A signature is off, but by no more than roundings could make it if terms cancel.
  kFailed,
};

class RunAudit {
 public:
  // The shape must outlive it.
  RunAudit(const RunShape& shape, std::span<const Run::Stop> stops, unsigned threads);

  bool fits(Bytes workspace) const;
  double weighted_multiply_adds() const;  // As in RunCost.
  Bytes table_bytes() const;

  // Follows one execution of the run, whose arguments it takes.
  class Execution {
   public:
    Execution(const RunAudit& audit, std::span<const Part> input, std::span<const Part> operands,
              std::span<std::byte> workspace, Workers& workers);

    // Returns the tensor's signature.
    Signature stop_at(const Part& tensor);
    AuditOutcome finish(const Signature& of_output);

    Seal seal_of_input;

   private:
    PassAudit::Reading read(std::size_t pass, std::span<const Part> input) const;
    void compare(const Signature& found);

    const RunAudit& audit_;
    std::span<const Part> operands_;
    std::span<std::byte> workspace_;
    Workers& workers_;
    AuditOutcome outcome_ = AuditOutcome::kPassed;
    // Of the pass in hand.
    std::size_t pass_ = 0;
    Magnitude input_;
    Signature expected_;
  };

 private:
  struct Audited {
    PassAudit audit;
    std::size_t first_step, steps;
    std::uint64_t input_elements;
  };

  const RunShape& shape_;
  std::vector<Audited> passes_;
};

}  // namespace harrow
