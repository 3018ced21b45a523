// Applies the audits and seals of tensor/guards/ to the operations of an audited run. Only such a
// run has the two guards. The functions may be called in any.
#pragma once

#include "execute/context.h"
#include "plan/multiply_geometry.h"

namespace harrow {

inline bool is_guarded(const Context& context) {
  return context.auditing != Auditing::kNone;
}

// Whether this is the run of a norm that needs no other.
inline bool is_proved(const Context& context) {
  return context.plan.norm_proof && context.run == 0;
}

// For a part that has just been loaded.
void seal_part(const Context& context, Part& part, std::uint64_t elements);

// unify(), for the parts of one stretch of memory, which then has one seal.
Magnitude unify_sealed(const Context& context, std::span<const Part> parts, std::uint64_t elements);

// The magnitude with which each chunk of a slice's result joins the sum. Its seal is the imbalance.
Magnitude magnitude_to_collect(const Context& context, const Part& part, std::uint64_t elements);

class PhaseGuard {
 public:
  PhaseGuard(Context& context, const Phase& phase, const RunShape& shape, const Run& run,
             std::span<const Run::Stop> stops);
  ~PhaseGuard();

  // In place of run.execute().
  void execute(const Run& run, std::span<const Part> input, std::span<const Part> operands,
               std::span<Part> output, std::span<std::byte> workspace, Workers& workers,
               const std::function<void()>& before_writing, std::uint64_t block) const;

  // Whether each block is to be executed twice. The caller then passes on both outputs' magnitudes.
  bool repeats_blocks() const;
  void compare(const Magnitude& first, Magnitude& second) const;

  // After the member's last block, if the phase may be executed again.
  void finish();

  Bytes table_bytes() const;

 private:
  struct Guards;

  Seal inherited(std::uint64_t block) const;

  Context& context_;
  const Phase& phase_;
  std::unique_ptr<Guards> guards_;
};

// For one stage of a Multiply. A block of the result is judged and sealed after its last turn in
// it.
class ProductGuard {
 public:
  ProductGuard(Context& context, const MultiplyGeometry& geometry, ValueId result,
               std::uint64_t end_turn);
  ~ProductGuard();

  // In place of add_product().
  void add(const Part& left, const Part& right, Part& sum, const Round::Product& product,
           std::uint64_t turn);
  // The factor that is this need of the round has had its last product.
  void forget_factor(std::size_t need);

 private:
  struct Guards;

  Context& context_;
  ValueId result_;
  std::unique_ptr<Guards> guards_;
};

}  // namespace harrow
