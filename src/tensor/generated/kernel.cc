#include "tensor/generated/kernel.h"

#include "base/error.h"

#ifdef __x86_64__

#include <array>
#include <bitset>
#include <cstddef>

#include "tensor/generated/vector_assembler.h"
#include "tensor/lift.h"

// A member of the KernelCall.
#define HARROW_FIELD(member) qword[call_ + offsetof(KernelCall, member)]

namespace harrow::generated {
namespace {

// A longer sum is a loop, so that a kernel stays in the processor's cache of decoded instructions.
constexpr int kMostUnrolledTerms = 9, kTermsAtOnce = 4;
// A loop of up to so many terms requests its lines before it starts.
constexpr int kMostTermsPerRequest = 40;

class KernelAssembler : VectorAssembler {
 public:
  explicit KernelAssembler(std::span<std::byte> buffer) : VectorAssembler(buffer) {}

  std::span<const std::byte> assemble(const KernelSpec& spec) {
    spec_ = spec;
    repeats_ = 1;
    request_sites_ = 0;
    start(spec.vector_bytes);
    for (const Xbyak::Reg64& saved : {rbx, rbp, r12, r13, r14, r15}) push(saved);
    mov(HARROW_FIELD(request_sites), 0);
    const std::size_t sites_at = getSize() - 4;
    mov(rows_, HARROW_FIELD(input));
    mov(lines_, HARROW_FIELD(lines));
    xor_(credit_, credit_);
    repeat_while(Condition::kNotEqual, [&] {
      batch();
      dec(HARROW_FIELD(batches));
    });
    rewrite(sites_at, request_sites_, 4);
    for (const Xbyak::Reg64& saved : {r15, r14, r13, r12, rbp, rbx}) pop(saved);
    vzeroupper();
    ret();
    return std::as_bytes(std::span(getCode(), getSize()));
  }

 private:
  // Of a row, or of a factor. Three multiplications also take the rows' differences, times the
  // shared factors.
  enum class Component : std::uint8_t { kReal, kImaginary, kShared };

  struct RealProduct {
    Component rows, factors;
    std::uint64_t zeros = 0;
    bool negated = false;
  };

  int factor_bytes() const {
    return kNumberBytes * (spec_.multiplications == Multiplications::kOne ? 1 : 2);
  }
  int vectors() const { return height_ * spec_.vectors(); }
  Vector sum(int column, int v) const { return vector(first_sum_ + column * vectors() + v); }
  Vector spare(int number) const { return vector(spec_.registers() - 1 - number); }

  void repeat(int count, const Operand& counter, const auto& body) {
    if (count == 1) body();
    if (count <= 1) return;
    mov(counter, count);
    repeats_ *= count;
    repeat_while(Condition::kNotEqual, [&] {
      body();
      dec(counter);
    });
    repeats_ /= count;
  }

  // Cuts a total into the fewest even shares, and calls `emit(count, size)` for each of two sizes.
  static void in_even_shares(int total, int most, const auto& emit) {
    const int count = (total - 1) / most + 1;
    emit(total % count, total / count + 1);
    emit(count - total % count, total / count);
  }

  void batch() {
    mov(rax, HARROW_FIELD(batch_rows));
    mov(eax, ptr[rax]);
    add(rax, HARROW_FIELD(output));
    mov(HARROW_FIELD(batch_output), rax);
    mov(groups_, HARROW_FIELD(group_rows));
    in_even_shares(spec_.groups, spec_.height, [&](int count, int height) {
      height_ = height;
      repeat(count, HARROW_FIELD(turns_left), [&] { turn(); });
    });
    mov(HARROW_FIELD(matrix), matrix_);
    mov(HARROW_FIELD(shared), shared_);
    add(HARROW_FIELD(batch_rows), sizeof(RowOffset));
  }

  void turn() {
    for (int g = 0; g < height_; ++g) {
      mov(outputs_[g].cvt32(), ptr[groups_ + g * sizeof(RowOffset)]);
      add(outputs_[g], HARROW_FIELD(batch_output));
    }
    mov(matrix_, HARROW_FIELD(matrix));
    mov(shared_, HARROW_FIELD(shared));
    mov(columns_, HARROW_FIELD(column_rows));
    first_column_ = 0;
    in_even_shares(spec_.columns, spec_.width, [&](int count, int width) {
      width_ = width;
      if (spec_.zeros == Zeros()) return repeat(count, HARROW_FIELD(blocks_left), [&] { block(); });
      for (int i = 0; i < count; ++i, first_column_ += width) block();
    });
    add(rows_, height_ * spec_.inner * spec_.row_bytes);
    add(groups_, height_ * sizeof(RowOffset));
  }

  void block() {
    repeat(spec_.stretches, stretches_left_, [&] {
      stretch();
      if (spec_.stretches == 1) return;
      advance(spec_.inner / spec_.stretches);
      in_longer_stretches([&] { advance(1); });
    });
    if (spec_.stretches > 1) advance(-spec_.inner);
    advance_factors(width_ * spec_.inner);
    add(columns_, width_ * sizeof(RowOffset));
  }

  // Those are the last ones, and have one more term.
  void in_longer_stretches(const auto& body) {
    if (spec_.inner % spec_.stretches == 0) return;
    cmp(stretches_left_, spec_.inner % spec_.stretches);
    unless(Condition::kGreater, body);
  }

  void advance(int terms) {
    if (terms == 0) return;
    add(rows_, terms * spec_.row_bytes);
    advance_factors(terms);
  }

  void advance_factors(int count) {
    add(matrix_, count * factor_bytes());
    if (spec_.multiplications == Multiplications::kThree) add(shared_, count * kNumberBytes);
  }

  void stretch() {
    using enum Component;
    const auto [real, imaginary] = spec_.zeros;
    first_sum_ = 0;
    started_.reset();
    if (spec_.lifting != Lifting::kNone) return lifted_block();
    switch (spec_.multiplications) {
      case Multiplications::kOne:
        add_terms({kReal, kReal, real});
        return write(kReal);
      case Multiplications::kFour:
        add_terms({kImaginary, kImaginary, imaginary, true});
        add_terms({kReal, kReal, real});
        write(kReal);
        started_.reset();
        add_terms({kReal, kImaginary, imaginary});
        add_terms({kImaginary, kReal, real});
        return write(kImaginary);
      case Multiplications::kThree:
        add_terms({kShared, kShared, imaginary});
        for_both_parts([&](Component part) {
          add_terms({part, part, real & imaginary});
          write(part);
        });
    }
  }

  // Each part goes on from the sums so far. They wait in other registers if there are enough.
  void for_both_parts(const auto& finish) {
    start_all_sums();
    const int sums = width_ * vectors();
    const bool fit = 2 * sums + std::min(width_, vectors()) < spec_.registers();
    const auto place = [&](int i) {
      return call_ + (offsetof(KernelCall, shared_sums) + std::size_t{spec_.vector_bytes} * i);
    };
    for (int i = 0; i < sums; ++i) {
      fit ? vmovaps(vector(sums + i), vector(i)) : store(place(i), vector(i));
    }
    finish(Component::kReal);
    if (fit) first_sum_ = sums;
    for (int i = 0; !fit && i < sums; ++i) load(vector(i), place(i));
    finish(Component::kImaginary);
  }

  void start_all_sums() {
    for (int c = 0; c < width_; ++c) {
      for (int v = 0; !started_[c] && v < vectors(); ++v) clear(sum(c, v));
    }
    started_.set();
  }

  void add_terms(const RealProduct& product) {
    const int terms = spec_.inner / spec_.stretches;
    const bool requests_once = terms > kMostUnrolledTerms && terms <= kMostTermsPerRequest;
    if (requests_once) request_lines();
    const auto some = [&](int first, int end) {
      for (int k = first; k < end; ++k) {
        if (!requests_once && (k - first) % kTermsAtOnce == 0) request_lines();
        add_term(product, k);
      }
    };
    int unrolled = terms;
    if (terms > kMostUnrolledTerms && spec_.zeros == Zeros()) {
      unrolled = started_[0] ? terms % kTermsAtOnce : (terms - 1) % kTermsAtOnce + 1;
    }
    some(0, unrolled);
    const bool shared = product.factors == Component::kShared;
    const auto move = [&](int count) {
      add(rows_, count * spec_.row_bytes);
      add(shared ? shared_ : matrix_, count * (shared ? kNumberBytes : factor_bytes()));
    };
    repeat((terms - unrolled) / kTermsAtOnce, ecx, [&] {
      some(unrolled, unrolled + kTermsAtOnce);
      move(kTermsAtOnce);
    });
    if (unrolled < terms) move(unrolled - terms);
    in_longer_stretches([&] { add_term(product, terms); });
  }

  // Whichever are fewer, the values or the factors, stay in registers while the others go by.
  void add_term(const RealProduct& product, int k) {
    const bool holds_values = vectors() <= width_;
    std::bitset<32> loaded, started = started_;
    for (int i = 0; i < width_ * vectors(); ++i) {
      const int v = holds_values ? i % vectors() : i / width_;
      const int c = holds_values ? i / vectors() : i % width_;
      if (is_zero(product, c, k)) continue;
      const Vector numbers = spare(holds_values ? 1 + v : 0);
      const Vector repeated = spare(holds_values ? 0 : 1 + c);
      if (!loaded[v]) load_value(numbers, product.rows, v, k);
      if (v == 0) broadcast(repeated, factor(product.factors, c, k));
      if (product.negated) {
        if (!started[c]) clear(sum(c, v));
        subtract_product(sum(c, v), numbers, repeated);
      } else if (started[c]) {
        add_product(sum(c, v), numbers, repeated);
      } else {
        times(sum(c, v), numbers, repeated);
      }
      loaded.set(v);
      started_.set(c);
    }
  }

  void lifted_block() {
    using enum Component;
    const auto [real, imaginary] = spec_.zeros;
    if (spec_.multiplications == Multiplications::kOne) {
      lifted_sums({{{kReal, kReal, real}}});
      return write(kReal);
    }
    lifted_sums({{{kReal, kReal, real}, {kImaginary, kImaginary, imaginary, true}}});
    write(kReal);
    lifted_sums({{{kImaginary, kReal, real}, {kReal, kImaginary, imaginary}}});
    write(kImaginary);
  }

  bool is_zero(const RealProduct& product, int column, int k) const {
    const int element = (first_column_ + column) * spec_.inner + k;
    return product.zeros != 0 && (product.zeros >> element & 1) != 0;
  }

  void lifted_sums(std::span<const RealProduct> products) {
    const int terms = spec_.inner, links = spec_.links();
    const auto link = [&](int i) { return products.subspan(i, spec_.together()); };
    for (int c = 0; c < width_; ++c) {
      links_left_[c] = 0;
      for (int i = 0; i < terms * links; ++i) {
        links_left_[c] += std::ranges::any_of(
            link(i % links), [&](const RealProduct& one) { return !is_zero(one, c, i / links); });
      }
      is_alone_[c] = links_left_[c] == 1;
    }
    const int at_once = kTermsAtOnce / static_cast<int>(products.size());
    const auto some = [&](int first, int end) {
      for (int k = first; k < end; ++k) {
        if ((k - first) % at_once == 0) request_lines();
        for (int i = 0; i < links; ++i) add_link(link(i), k);
      }
    };
    const auto move = [&](int count) {
      advance(count);
      sub(shares_, count * links * kNumberBytes);
    };
    const bool is_loop =
        std::ssize(products) * terms > kMostUnrolledTerms && spec_.zeros == Zeros();
    const int unrolled = is_loop ? (terms - 1) % at_once + 1 : terms;
    started_.reset();
    draw_shares();
    some(0, unrolled);
    repeat((terms - unrolled) / at_once, ecx, [&] {
      some(unrolled, unrolled + at_once);
      move(at_once);
    });
    advance(unrolled - terms);
    const int moved = (terms - unrolled) * links;
    const int scales = moved - static_cast<int>(Lift::kScales);
    int nudges = scales - static_cast<int>(Lift::kNudges);
    load(spare(0), shares_ + scales * kNumberBytes);
    for (int c = 0; c < width_; ++c) {
      for (int v = 0; started_[c] && !is_alone_[c] && v < vectors(); ++v) {
        plus(spare(1), spare(0), ptr[shares_ + nudges++ * kNumberBytes]);
        times(sum(c, v), sum(c, v), spare(1));
      }
    }
  }

  // As Lift::next_block().
  void draw_shares() {
    imul(rax, HARROW_FIELD(lift_state), static_cast<int>(Lift::kMultiplier));
    mov(HARROW_FIELD(lift_state), rax);
    shr(eax, Lift::kOffsetShift);
    mov(shares_, HARROW_FIELD(shares));
    lea(shares_, ptr[shares_ + rax * sizeof(double)]);
  }

  // One term of the lifted sums. The values stay in registers. A first term takes its share on its
  // factors, and one that is alone needs none.
  void add_link(std::span<const RealProduct> products, int k) {
    const int count = static_cast<int>(products.size());
    const Vector term = spare(0), share = spare(1);
    const auto repeated = [&](int i) { return spare(2 + i); };
    const auto numbers = [&](int i, int v) { return spare(2 + count + i * vectors() + v); };
    bool loaded[2] = {};
    int later_of_share = -1;
    for (int c = 0; c < width_; ++c) {
      int first = 0, end = count;
      if (is_zero(products.front(), c, k)) ++first;
      if (is_zero(products.back(), c, k)) --end;
      if (first >= end) continue;
      const int later = --links_left_[c];
      if (!is_alone_[c] && std::exchange(later_of_share, later) != later)
        load(share, shares_ + later * kNumberBytes);
      for (int i = first; i < end; ++i) {
        for (int v = 0; !loaded[i] && v < vectors(); ++v)
          load_value(numbers(i, v), products[i].rows, v, k);
        loaded[i] = true;
        load_factor(repeated(i), products[i].factors, c, k, term);
        if (!started_[c] && !is_alone_[c]) times(repeated(i), repeated(i), share);
      }
      for (int v = 0; v < vectors(); ++v) {
        const Vector to = started_[c] ? term : sum(c, v);
        if (started_[c]) vmovaps(term, sum(c, v));
        for (int i = first; i < end; ++i) {
          const bool starts = !started_[c] && i == first;
          if (products[i].negated) {
            if (starts) clear(to);
            subtract_product(to, numbers(i, v), repeated(i));
          } else {
            starts ? times(to, numbers(i, v), repeated(i))
                   : add_product(to, numbers(i, v), repeated(i));
          }
        }
        if (started_[c]) add_product(sum(c, v), term, share);
      }
      started_.set(c);
    }
  }

  // As it was before any rewriting for three multiplications, which is exact: simd/three.h.
  void load_factor(const Vector& to, Component part, int column, int k, const Vector& scratch) {
    if (spec_.multiplications != Multiplications::kThree)
      return broadcast(to, factor(part, column, k));
    broadcast(to, factor(Component::kShared, column, k));
    if (part == Component::kImaginary) return;
    broadcast(scratch, factor(Component::kReal, column, k));
    plus(to, to, scratch);
  }

  void load_value(const Vector& to, Component part, int v, int k) {
    const int row = v / spec_.vectors() * spec_.inner + k;
    const Place real = rows_ + (row * spec_.row_bytes + v % spec_.vectors() * spec_.vector_bytes);
    const Place imaginary = real + spec_.vector_bytes;
    load(to, part == Component::kImaginary ? imaginary : real);
    if (part == Component::kShared) minus(to, to, ptr[imaginary]);
  }

  Place factor(Component part, int column, int k) const {
    const int element = column * spec_.inner + k;
    if (part == Component::kShared) return shared_ + element * kNumberBytes;
    return matrix_ + (element * factor_bytes() + (part == Component::kReal ? 0 : kNumberBytes));
  }

  // A later stretch adds its sums to what the earlier ones wrote.
  void write(Component part) {
    const auto for_all_sums = [&](const auto& visit) {
      for (int c = 0; c < width_; ++c) {
        mov(eax, ptr[columns_ + c * sizeof(RowOffset)]);
        for (int v = 0; v < vectors(); ++v) {
          const int in_row = part == Component::kImaginary ? 1 : v % spec_.vectors();
          visit(sum(c, v), outputs_[v / spec_.vectors()] + rax + in_row * spec_.vector_bytes);
        }
      }
    };
    start_all_sums();
    if (spec_.stretches > 1) {
      cmp(stretches_left_, spec_.stretches);
      unless(Condition::kEqual, [&] {
        for_all_sums([&](const Vector& own, const Place& place) { plus(own, own, ptr[place]); });
      });
    }
    for_all_sums([&](const Vector& own, const Place& place) { store(place, own); });
  }

  // The lines of a batch are spread evenly over all these sites, as in Bresenham's algorithm.
  void request_lines() {
    request_sites_ += repeats_;
    sub(credit_, HARROW_FIELD(line_count));
    unless(Condition::kNotLess, [&] {
      repeat_while(Condition::kLess, [&] {
        mov(rax, ptr[lines_]);
        prefetcht1(ptr[rax]);
        add(lines_, sizeof(void*));
        add(credit_, HARROW_FIELD(request_sites));
      });
    });
  }

  KernelSpec spec_;
  int height_ = 0, width_ = 0;           // Of the current block.
  int first_column_ = 0;                 // Of that block, if the matrix has zeros.
  int first_sum_ = 0;                    // Its register.
  std::bitset<32> started_;              // The columns whose sums have had a term.
  std::array<int, 32> links_left_ = {};  // Of each column's lifted sum.
  std::bitset<32> is_alone_;             // The columns whose lifted sums have one term.
  std::uint32_t repeats_ = 1;            // How often the current instruction runs in one batch.
  std::uint32_t request_sites_ = 0;

  // rax is for brief use, and rcx counts terms.
  const Xbyak::Reg64 call_ = rdi, rows_ = rsi, matrix_ = rdx, shared_ = rbx;
  const Xbyak::Reg64 groups_ = r8, columns_ = r9, stretches_left_ = r10;
  const Xbyak::Reg64 shares_ = stretches_left_;  // A lifted sum has one stretch.
  const Xbyak::Reg64 lines_ = r11, credit_ = rbp;
  const Xbyak::Reg64 outputs_[KernelSpec::kMostHeight] = {r12, r13, r14, r15};
};

std::byte buffer[64 * KiB];  // The longest kernel has about 44 KiB.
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
