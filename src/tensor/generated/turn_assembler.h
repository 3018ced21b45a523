// What a kernel keeps in which register, and where it finds the numbers of the current term.
#pragma once

#include <cstddef>

#include "tensor/generated/kernel.h"
#include "tensor/generated/vector_assembler.h"

// The place of a member of the KernelCall.
#define HARROW_FIELD(member) (call_ + offsetof(KernelCall, member))

namespace harrow::generated {

class TurnAssembler : protected VectorAssembler {
 protected:
  using VectorAssembler::VectorAssembler;

  static constexpr int kRow = kRowBytes;

  bool takes(Multiplications kind) const { return spec_.multiplications == kind; }
  int factor_numbers() const { return takes(Multiplications::kOne) ? 1 : 2; }
  int row_vectors() const { return kRow / spec_.vector_bytes; }
  int table_entry_bytes() const {
    return spec_.duties.delivers ? sizeof(Location) : sizeof(RowOffset);
  }

  Vector sum(int column, int v) const { return vector(column * spec_.vectors() + v); }
  Vector spare(int number) const { return vector(spec_.registers() - 1 - number); }

  // The current term's number, times the bytes of a row or of so many numbers.
  Place term(int numbers = 1) const {
    return (spec_.holds_rows() ? Place() : term_ * numbers) + unrolled_ * numbers * number_bytes();
  }
  Place term_row() const {
    return (spec_.holds_rows() ? Place() : Place(term_row_)) + unrolled_ * kRow;
  }

  // Of the current term.
  Vector held(int v) const { return vector(2 * (KernelSpec::kMostHeld + unrolled_) + v); }
  Place value(int v) const {
    return rows_ + term_row() +
           (v / row_vectors() * spec_.inner * kRow + v % row_vectors() * spec_.vector_bytes);
  }
  Place difference(int half) const {
    return HARROW_FIELD(differences) + term_row() + half * spec_.inner * kRow;
  }

  void for_all_terms(const auto& body) {
    if (spec_.holds_rows()) {
      for (unrolled_ = 0; unrolled_ < spec_.inner; ++unrolled_) body();
      return;
    }
    xor_(term_, term_);
    xor_(term_row_, term_row_);
    repeat_until_equal([&] {
      terms(1, body);
      cmp(term_, spec_.inner * number_bytes());
    });
  }

  // Emits so many terms, and moves on.
  void terms(int count, const auto& body) {
    for (unrolled_ = 0; unrolled_ < count; ++unrolled_) body();
    add(term_, count * number_bytes());
    add(term_row_, count * kRow);
  }

  KernelSpec spec_;
  int unrolled_ = 0;  // How far the current term is beyond what the registers count.
  const Xbyak::Reg64 call_ = rdi;
  const Xbyak::Reg64 rows_ = rsi, groups_ = rdx;                    // Of the turn.
  const Xbyak::Reg64 matrix_ = r10, shared_ = rbx, columns_ = r11;  // Of the block.
  // Terms count in the bytes of one number each, but for `term_row_`, which counts in rows' bytes.
  const Xbyak::Reg64 begin_ = rbp, end_ = r9, term_ = rcx, term_row_ = r8;
  const Xbyak::Reg64 requests_[2] = {r12, r13};
  const Xbyak::Reg64 address_ = rax, part_ = r14, base_ = r15;  // For brief use.
};

}  // namespace harrow::generated
