#include "tensor/generated/kernel.h"

#include "base/error.h"

#ifdef __x86_64__

#include <bitset>

#include "tensor/generated/row_assembler.h"

namespace harrow::generated {
namespace {

// Lays out a turn, and makes its sums.
class KernelAssembler : RowAssembler {
 public:
  explicit KernelAssembler(std::span<std::byte> buffer) : RowAssembler(buffer) {}

  std::span<const std::byte> assemble(const KernelSpec& spec) {
    spec_ = spec;
    start(spec.vector_bytes, is_single(spec.element));
    const std::pair<Xbyak::Reg64, Place> advancing[] = {
        {rows_, HARROW_FIELD(rows)},
        {groups_, spec.duties.delivers ? HARROW_FIELD(target.groups) : HARROW_FIELD(group_rows)},
        {requests_[0], HARROW_FIELD(requests[0].place)},
        {requests_[1], HARROW_FIELD(requests[1].place)}};
    for (const Xbyak::Reg64& saved : {rbx, rbp, r12, r13, r14, r15}) push(saved);
    for (const auto& [kept, field] : advancing) mov(kept, ptr[field]);
    repeat_until_equal([&] {
      turn();
      dec(qword[HARROW_FIELD(turns)]);
    });
    for (const auto& [kept, field] : advancing) mov(ptr[field], kept);
    for (const Xbyak::Reg64& saved : {r15, r14, r13, r12, rbp, rbx}) pop(saved);
    vzeroupper();
    ret();
    return std::as_bytes(std::span(getCode(), getSize()));
  }

 private:
  // The real loops of which a product is made: the factors that each takes from the matrix.
  enum class Factors : std::uint8_t { kReal, kImaginary, kShared, kPairs };

  // What a term does with the sum so far.
  enum class Sum : std::uint8_t { kStarted, kContinued, kTurned, kNegated };

  void turn() {
    const auto read = [&](bool weighs) {
      started_.reset();
      read_rows(weighs, [&] {
        if (!spec_.holds_rows() || !takes(Multiplications::kThree)) return;
        add_to_held_sums(0, work(), Factors::kShared, spec_.zeros.imaginary);
      });
    };
    mov(matrix_, ptr[HARROW_FIELD(matrix)]);
    mov(shared_, ptr[HARROW_FIELD(shared)]);
    cmp(qword[HARROW_FIELD(weights)], 0);
    if (!is_single(spec_.element)) {
      unless_equal([&] {
        read(true);
        test(call_, call_);  // Not equal, so that the other way is skipped.
      });
    }
    if (spec_.holds_rows() || spec_.duties.fetches || spec_.duties.screens ||
        takes(Multiplications::kThree)) {
      if_equal([&] { read(false); });
    }

    mov(columns_,
        ptr[spec_.duties.delivers ? HARROW_FIELD(target.within) : HARROW_FIELD(column_rows)]);
    const int count = (spec_.columns - 1) / spec_.widest_block() + 1;
    blocks(spec_.columns % count, spec_.columns / count + 1);
    blocks(count - spec_.columns % count, spec_.columns / count);

    add(rows_, spec_.groups * spec_.inner * kRow);
    add(groups_, spec_.groups * table_entry_bytes());
    if (spec_.duties.fetches)
      add(qword[HARROW_FIELD(source.groups)], spec_.groups * sizeof(Location));
  }

  void blocks(int count, int width) {
    const auto block = [&] {
      spec_.holds_rows() ? sum_held_rows() : sum_block(width);
      write_block(width);
      if (spec_.duties.measures) measure_block(width);
    };
    if (count == 0) return;
    if (width == spec_.columns) return block();
    mov(qword[HARROW_FIELD(blocks_left)], count);
    repeat_until_equal([&] {
      block();
      add(matrix_, width * spec_.inner * factor_numbers() * number_bytes());
      add(shared_, width * spec_.inner * number_bytes());
      add(columns_, width * table_entry_bytes());
      dec(qword[HARROW_FIELD(blocks_left)]);
    });
  }

  // Each multiply-add reads its own factor, and those that are `skipped` are left out.
  void add_to_held_sums(int v, const Vector& numbers, Factors factors, std::uint64_t skipped,
                        Sum how = Sum::kContinued) {
    for (int c = 0; c < spec_.columns; ++c) {
      if ((skipped >> (c * spec_.inner + unrolled_) & 1) != 0) continue;
      const Xbyak::Address number = ptr_b[factor(factors, c)];
      if (how == Sum::kNegated) {
        if (!started_[2 * c + v]) clear(sum(c, v));
        subtract_product(sum(c, v), numbers, number);
      } else if (started_[2 * c + v]) {
        add_product(sum(c, v), numbers, number);
      } else {
        times(sum(c, v), numbers, number);
      }
      started_.set(2 * c + v);
    }
  }

  // The two held vectors of a term are the real and the imaginary parts of two groups, or with real
  // factors the groups themselves. What both parts share was summed while the rows were read.
  void sum_held_rows() {
    const Zeros zeros = spec_.zeros;
    const bool three = takes(Multiplications::kThree);
    for (int c = 0; three && c < spec_.columns; ++c) {
      vmovaps(sum(c, 1), sum(c, 0));
      started_[2 * c + 1] = started_[2 * c];
    }
    if (takes(Multiplications::kFour)) {
      for_all_terms([&] {
        add_to_held_sums(0, held(1), Factors::kImaginary, zeros.imaginary, Sum::kNegated);
        add_to_held_sums(1, held(0), Factors::kImaginary, zeros.imaginary);
      });
    }
    const std::uint64_t skipped = three ? zeros.real & zeros.imaginary : zeros.real;
    for_all_terms([&] {
      add_to_held_sums(0, held(0), Factors::kReal, skipped);
      add_to_held_sums(1, held(1), three ? Factors::kImaginary : Factors::kReal, skipped);
      request_lines();
    });
    for (int i = 0; i < 2 * spec_.columns; ++i) {
      if (!started_[i]) clear(vector(i));
    }
  }

  void sum_block(int width) {
    const int all = spec_.inner * number_bytes(), sums = width * spec_.vectors();
    const int stretch = spec_.stretch * number_bytes();
    xor_(begin_, begin_);
    mov(end_, stretch);
    if (stretch == all) return sum_stretch(width);
    const auto earlier = [&](int i) { return HARROW_FIELD(earlier_sums) + i * kRowBytes; };
    repeat_until_equal([&] {
      sum_stretch(width);
      test(begin_, begin_);
      unless_equal([&] {
        for (int i = 0; i < sums; ++i) plus(vector(i), vector(i), ptr[earlier(i)]);
      });
      cmp(end_, all);
      unless_equal([&] {
        for (int i = 0; i < sums; ++i) store(earlier(i), vector(i));
        mov(begin_, end_);
        add(end_, stretch);
        mov(address_, all);
        cmp(end_, address_);
        cmova(end_, address_);
        test(end_, end_);  // Not equal, so that the loop goes on.
      });
    });
  }

  void sum_stretch(int width) {
    switch (spec_.multiplications) {
      case Multiplications::kOne:
        return add_terms(width, Factors::kReal, Sum::kStarted);
      case Multiplications::kFour:
        add_terms(width, Factors::kImaginary, Sum::kStarted);
        return add_terms(width, Factors::kReal, Sum::kTurned);
      case Multiplications::kThree:
        add_terms(width, Factors::kShared, Sum::kStarted);
        for (int c = 0; c < width; ++c) {
          for (int v = spec_.vectors(); v-- > 0;)
            interleave(sum(c, v), sum(c, v / 2), sum(c, v / 2), v % 2);
        }
        return add_terms(width, Factors::kPairs, Sum::kContinued);
    }
  }

  void add_terms(int width, Factors factors, Sum first) {
    mov(term_, begin_);
    imul(term_row_, begin_, kRow / number_bytes());
    const auto some = [&](int count, Sum how) {
      terms(count, [&] {
        add_term(width, factors, how);
        if (factors == Factors::kReal || factors == Factors::kPairs) request_lines();
      });
      cmp(term_, end_);
    };
    const int at_once = terms_at_once(spec_.stretch - (first == Sum::kContinued ? 0 : 1));
    const auto others = [&] { repeat_until_equal([&] { some(at_once, Sum::kContinued); }); };
    if (first == Sum::kContinued) return others();
    some(1, first);
    unless_equal(others);
  }

  // With narrow vectors a term is so little work that counting it shows.
  int terms_at_once(int count) const {
    if (row_vectors() == 1 || spec_.inner > int{kPlainTerms}) return 1;
    int at_once = 4;
    while (count % at_once != 0) --at_once;
    return at_once;
  }

  // Whichever are fewer, the values or the factors, stay in registers while the others go by.
  void add_term(int width, Factors factors, Sum how) {
    const int height = factors == Factors::kShared ? spec_.halves() : spec_.vectors();
    const bool holds_values = height <= width;
    for (int i = 0; i < width * height; ++i) {
      const int v = holds_values ? i % height : i / width;
      const int c = holds_values ? i / height : i % width;
      const Vector numbers = spare(holds_values ? 1 + v : 0);
      const Vector repeated = spare(holds_values ? 0 : 1 + c);
      if (c == 0) load(numbers, factors == Factors::kShared ? difference(v) : value(v));
      if (v == 0) broadcast(repeated, factor(factors, c), factors == Factors::kPairs ? 2 : 1);
      if (how == Sum::kStarted) times(sum(c, v), numbers, repeated);
      if (how == Sum::kContinued) add_product(sum(c, v), numbers, repeated);
      if (how == Sum::kTurned) {
        swap_parts(sum(c, v), sum(c, v));
        alternate_product(sum(c, v), numbers, repeated);
      }
    }
  }

  Place factor(Factors factors, int column) const {
    const int before = column * spec_.inner * number_bytes();
    if (factors == Factors::kShared) return shared_ + term() + before;
    const int part = factors == Factors::kImaginary ? number_bytes() : 0;
    return matrix_ + term(factor_numbers()) + (before * factor_numbers() + part);
  }

  std::bitset<2 * KernelSpec::kMostHeld> started_;  // The held sums that have had a term.
};

std::byte buffer[16 * KiB];
KernelAssembler assembler(buffer);

}  // namespace

std::span<const std::byte> assemble(const KernelSpec& spec) {
  return assembler.assemble(spec);
}

}  // namespace harrow::generated

#else

std::span<const std::byte> harrow::generated::assemble(const KernelSpec&) {
  throw Bug("kernels are generated only for x86-64");
}

#endif
