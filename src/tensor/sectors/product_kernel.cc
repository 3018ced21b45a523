#include "tensor/sectors/product_kernel.h"

#include "base/error.h"

#ifdef __x86_64__

#include <cstddef>

#include "tensor/generated/vector_assembler.h"

// A member of the ProductCursor.
#define HARROW_FIELD(member) ptr[cursor_ + offsetof(ProductCursor, member)]

namespace harrow::sectors {
namespace {

// More terms are a loop, so that a kernel stays in the processor's cache of decoded instructions.
constexpr int kMostUnrolledTerms = 8, kTermsAtOnce = 4;
// Two multiply-adds a cycle, each of four cycles, need this many sums that are under way.
constexpr int kSumsInFlight = 8, kMostHeight = 4, kMostWidth = 8;

// It takes `height_` groups in each *turn*, and makes their sums for a *block* of `width_` columns
// at a time, in registers.
class ProductAssembler : generated::VectorAssembler {
 public:
  explicit ProductAssembler(std::span<std::byte> buffer) : VectorAssembler(buffer) {}

  std::span<const std::byte> assemble(const ProductSpec& spec) {
    spec_ = spec;
    start(spec.vector_bytes);
    choose_blocks();
    for (const Xbyak::Reg64& saved : {rbx, rbp, r12, r13, r14}) push(saved);
    mov(rows_, HARROW_FIELD(rows));
    mov(sources_, HARROW_FIELD(sources));
    mov(output_, HARROW_FIELD(output));
    mov(lines_, HARROW_FIELD(requests.next));
    if (lifts()) mov(lift_state_, HARROW_FIELD(lift_state));
    turns();
    if (std::exchange(height_, 1) > 1) turns();
    mov(HARROW_FIELD(sources), sources_);
    mov(HARROW_FIELD(output), output_);
    mov(HARROW_FIELD(requests.next), lines_);
    if (lifts()) mov(HARROW_FIELD(lift_state), lift_state_);
    for (const Xbyak::Reg64& saved : {r14, r13, r12, rbp, rbx}) pop(saved);
    vzeroupper();
    ret();
    return std::as_bytes(std::span(getCode(), getSize()));
  }

 private:
  static constexpr int kReal = 0, kImaginary = 1, kSwapParts = 0x55;

  bool lifts() const { return spec_.sums != Sums::kPlain; }
  int registers() const { return spec_.vector_bytes == kRowBytes ? 32 : 16; }
  int row_vectors() const { return kRowBytes / spec_.vector_bytes; }
  int vectors() const { return height_ * row_vectors(); }
  int factor_bytes() const { return spec_.parts * sizeof(double); }

  Vector value(int v) const { return vector(v); }
  Vector swapped(int v) const { return vector(vectors() + v); }
  int first_sum() const { return vectors() * (spec_.sums == Sums::kTurned ? 2 : 1); }
  Vector sum(int column, int v) const { return vector(first_sum() + column * vectors() + v); }
  Vector factor() const { return vector(registers() - 1); }
  Vector share() const { return vector(registers() - 2); }
  Vector real_factor() const { return vector(registers() - 3); }

  bool fits(int width) const {
    const int others = spec_.sums == Sums::kTurned ? 3 : lifts() ? 2 : 1;
    return first_sum() + width * vectors() + others <= registers();
  }

  // A factor serves at least two vectors.
  void choose_blocks() {
    height_ = 2 / row_vectors();
    int widest = kMostWidth;
    while (!fits(widest)) --widest;
    blocks_ = (spec_.columns - 1) / widest + 1;
    widest = (spec_.columns - 1) / blocks_ + 1;
    while (height_ < kMostHeight && widest * vectors() < kSumsInFlight) ++height_;
    while (!fits(widest)) --height_;
  }

  // As many as there are groups for.
  void turns() {
    imul(quota_, HARROW_FIELD(requests.per_row), height_ * spec_.columns / blocks_);
    shr(quota_, LineRequests::kFractionBits);
    inc(quota_);
    cmp(groups_, height_);
    unless(Condition::kLess, [&] {
      repeat_while(Condition::kNotLess, [&] {
        turn();
        sub(groups_, height_);
        cmp(groups_, height_);
      });
    });
  }

  // The blocks are as even as can be: 16 columns are 5, 5 and 6.
  void turn() {
    mov(factors_, matrix_);
    const int wider = spec_.columns % blocks_;
    width_ = spec_.columns / blocks_;
    repeat(blocks_ - wider, blocks_left_, [&] { block(); });
    ++width_;
    repeat(wider, blocks_left_, [&] { block(); });
    add(sources_, height_ * spec_.terms * sizeof(RowNumber));
    if (height_ > 1) add(output_, (height_ - 1) * spec_.columns * sizeof(Row));
  }

  void repeat(int count, const Xbyak::Reg64& counter, const auto& body) {
    if (count == 1) body();
    if (count <= 1) return;
    mov(counter, count);
    repeat_while(Condition::kNotEqual, [&] {
      body();
      dec(counter);
    });
  }

  void block() {
    request_lines();
    lifts() ? write_lifted() : write_plain();
    if (blocks_ > 1) add(factors_, width_ * spec_.terms * factor_bytes());
    add(output_, width_ * sizeof(Row));
  }

  // As LineRequests::make().
  void request_lines() {
    cmp(lines_, HARROW_FIELD(requests.end));
    unless(Condition::kEqual, [&] {
      lea(rcx, ptr[lines_ + quota_ * sizeof(void*)]);
      cmp(rcx, HARROW_FIELD(requests.end));
      cmova(rcx, HARROW_FIELD(requests.end));
      repeat_while(Condition::kNotEqual, [&] {
        mov(rax, ptr[lines_]);
        prefetcht1(ptr[rax]);
        add(lines_, sizeof(void*));
        cmp(lines_, rcx);
      });
    });
  }

  // The products by the factors' imaginary parts come first, and are then multiplied by i.
  void write_plain() {
    for (int first = 0, left = spec_.stretches; left > 0; --left) {
      const int end = first + (spec_.terms - first) / left;
      const auto add_later_terms = [&](int part) {
        for_terms(first + 1, end, [&](int k) {
          take(k, part, [&](Vector sum, Vector value) { vfmadd231pd(sum, value, factor()); });
        });
      };
      take(first, spec_.parts - 1, [&](Vector sum, Vector value) { vmulpd(sum, value, factor()); });
      add_later_terms(spec_.parts - 1);
      if (spec_.parts == 2) {
        take(first, kReal, [&](Vector sum, Vector value) {
          vpermilpd(sum, sum, kSwapParts);
          vfmaddsub231pd(sum, value, factor());
        });
        add_later_terms(kReal);
      }
      for_each_sum([&](Vector sum, const Place& place) {
        if (first > 0) vaddpd(sum, sum, ptr[place]);
        store(place, sum);
      });
      first = end;
    }
  }

  // As Lift::next_block(), and then as in sum_block.inc.
  void write_lifted() {
    imul(lift_state_, lift_state_, Lift::kMultiplier);
    mov(shares_.cvt32(), lift_state_);
    shr(shares_, Lift::kOffsetShift);
    shl(shares_, 3);
    add(shares_, HARROW_FIELD(shares));
    if (spec_.sums == Sums::kTurned) {
      take_turned(0);
      for_terms(1, spec_.terms, [&](int k) { take_turned(k); });
    } else {
      take_lifted(0, spec_.parts - 1);
      for_terms(1, spec_.terms, [&](int k) { take_lifted(k, spec_.parts - 1); });
      if (spec_.parts == 2) {
        clear(factor());
        for_each_sum([&](Vector sum, const Place&) {
          vpermilpd(sum, sum, kSwapParts);
          vfmaddsub231pd(sum, factor(), factor());
        });
        for_terms(0, spec_.terms, [&](int k) { take_lifted(k, kReal); });
      }
    }
    load(share(), shares_ - Lift::kScales * sizeof(double));
    Place nudges = shares_ - (Lift::kScales + Lift::kNudges) * sizeof(double);
    for_each_sum([&](Vector sum, const Place& place) {
      vaddpd(factor(), share(), ptr[nudges]);
      nudges = nudges + sizeof(double);
      vmulpd(sum, sum, factor());
      store(place, sum);
    });
  }

  // In a loop, `emit` is called for the first few, and the pointers move on.
  void for_terms(int first, int end, const auto& emit) {
    const int rounds = end - first > kMostUnrolledTerms ? (end - first) / kTermsAtOnce : 0;
    for (; first < end - rounds * kTermsAtOnce; ++first) emit(first);
    if (rounds == 0) return;
    const auto move_on = [&](int terms) {
      add(sources_, terms * int{sizeof(RowNumber)});
      add(factors_, terms * factor_bytes());
      if (lifts()) sub(shares_, terms * int{sizeof(double)});
    };
    repeat(rounds, rcx, [&] {
      for (int k = first; k < first + kTermsAtOnce; ++k) emit(k);
      move_on(kTermsAtOnce);
    });
    move_on(-rounds * kTermsAtOnce);
  }

  void read_values(int k) {
    for (int group = 0; group < height_; ++group) {
      movzx(eax, word[sources_ + (group * spec_.terms + k) * sizeof(RowNumber)]);
      shl(eax, std::countr_zero(sizeof(Row)));
      for (int v = 0; v < row_vectors(); ++v)
        load(value(group * row_vectors() + v), rows_ + rax + v * spec_.vector_bytes);
    }
  }

  Place place_of_factor(int column, int k, int part) const {
    return factors_ + (column * spec_.terms + k) * factor_bytes() + part * sizeof(double);
  }

  // Calls emit(sum, value) for one part of one term, with its factor() ready.
  void take(int k, int part, const auto& emit) {
    read_values(k);
    for (int column = 0; column < width_; ++column) {
      broadcast(factor(), place_of_factor(column, k, part));
      for (int v = 0; v < vectors(); ++v) emit(sum(column, v), value(v));
    }
  }

  // The factor's register becomes t, so that the sum needs no copy. The sums of the imaginary
  // factors will change lanes, and so their shares do too.
  void take_lifted(int k, int part) {
    read_values(k);
    load(share(), shares_ + ((part + 1) * spec_.terms - 1 - k) * sizeof(double));
    if (part == kImaginary) vpermilpd(share(), share(), kSwapParts);
    for (int column = 0; column < width_; ++column) {
      if (k == 0 && part == spec_.parts - 1) {
        broadcast(factor(), place_of_factor(column, k, part));
        vmulpd(factor(), factor(), share());
        for (int v = 0; v < vectors(); ++v) vmulpd(sum(column, v), value(v), factor());
        continue;
      }
      for (int v = 0; v < vectors(); ++v) {
        broadcast(factor(), place_of_factor(column, k, part));
        vfmadd213pd(factor(), value(v), sum(column, v));
        vfmadd231pd(sum(column, v), factor(), share());
      }
    }
  }

  // Both real products of a complex term go into one t. Its real part changes its sign twice.
  void take_turned(int k) {
    read_values(k);
    for (int v = 0; v < vectors(); ++v) vpermilpd(swapped(v), value(v), kSwapParts);
    load(share(), shares_ + (spec_.terms - 1 - k) * sizeof(double));
    for (int column = 0; column < width_; ++column) {
      broadcast(real_factor(), place_of_factor(column, k, kReal));
      if (k == 0) broadcast(factor(), place_of_factor(column, k, kImaginary));
      for (int v = 0; v < vectors(); ++v) {
        const Vector own = sum(column, v), term = k == 0 ? own : factor();
        if (k == 0) {
          vmulpd(term, swapped(v), factor());
        } else {
          broadcast(term, place_of_factor(column, k, kImaginary));
          vfmaddsub213pd(term, swapped(v), own);
        }
        vfmaddsub231pd(term, value(v), real_factor());
        k == 0 ? vmulpd(own, term, share()) : vfmadd231pd(own, term, share());
      }
    }
  }

  // Calls emit(sum, its place in the output).
  void for_each_sum(const auto& emit) {
    for (int group = 0; group < height_; ++group) {
      for (int column = 0; column < width_; ++column) {
        const Place row = output_ + (group * spec_.columns + column) * sizeof(Row);
        for (int v = 0; v < row_vectors(); ++v)
          emit(sum(column, group * row_vectors() + v), row + v * spec_.vector_bytes);
      }
    }
  }

  ProductSpec spec_;
  int height_ = 1, width_ = 1, blocks_ = 1;

  // The first three are the arguments. rax and rcx are for brief use.
  const Xbyak::Reg64 cursor_ = rdi, matrix_ = rsi, groups_ = rdx;
  const Xbyak::Reg64 rows_ = r8, sources_ = r9, output_ = r10, factors_ = rbx, blocks_left_ = r11;
  const Xbyak::Reg64 lines_ = r12, quota_ = r13, shares_ = rbp;
  const Xbyak::Reg32 lift_state_ = r14d;
};

}  // namespace

std::span<const std::byte> assemble(const ProductSpec& spec) {
  static std::byte buffer[40 * KiB];
  static ProductAssembler assembler(buffer);
  return assembler.assemble(spec);
}

}  // namespace harrow::sectors

#else

std::span<const std::byte> harrow::sectors::assemble(const ProductSpec&) {
  throw Bug("kernels are generated only for x86-64");
}

#endif
