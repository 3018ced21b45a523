#include "tensor/generated/kernel.h"

#include "base/error.h"

#ifdef __x86_64__

#include <bit>
#include <cstddef>

#include "tensor/generated/vector_assembler.h"

// The place of a member of the KernelCall.
#define HARROW_FIELD(member) (call_ + offsetof(KernelCall, member))

namespace harrow::generated {
namespace {

constexpr int kRow = kRowBytes;

class KernelAssembler : VectorAssembler {
 public:
  explicit KernelAssembler(std::span<std::byte> buffer) : VectorAssembler(buffer) {}

  std::span<const std::byte> assemble(const KernelSpec& spec) {
    spec_ = spec;
    start(spec.vector_bytes, is_single(spec.element));
    const std::pair<Xbyak::Reg64, Place> advancing[] = {
        {rows_, HARROW_FIELD(rows)},
        {groups_, spec.duties.delivers ? HARROW_FIELD(target.groups) : HARROW_FIELD(group_rows)},
        {requests_[0], HARROW_FIELD(requests[0].place)},
        {requests_[1], HARROW_FIELD(requests[1].place)}};
    for (const Xbyak::Reg64& saved : {rbx, rbp, r12, r13, r14, r15}) push(saved);
    for (const auto& [held, field] : advancing) mov(held, ptr[field]);
    repeat_until_equal([&] {
      turn();
      dec(qword[HARROW_FIELD(turns)]);
    });
    for (const auto& [held, field] : advancing) mov(ptr[field], held);
    for (const Xbyak::Reg64& saved : {r15, r14, r13, r12, rbp, rbx}) pop(saved);
    vzeroupper();
    ret();
    return std::as_bytes(std::span(getCode(), getSize()));
  }

 private:
  // The real loops of which a product is made: the factors that each takes from the matrix.
  enum class Factors : std::uint8_t { kReal, kImaginary, kShared, kPairs };

  // What a term does with the sum so far.
  enum class Sum : std::uint8_t { kStarted, kContinued, kTurned };

  bool takes(Multiplications kind) const { return spec_.multiplications == kind; }
  int factor_numbers() const { return takes(Multiplications::kOne) ? 1 : 2; }
  int row_vectors() const { return kRow / spec_.vector_bytes; }
  int table_entry_bytes() const {
    return spec_.duties.delivers ? sizeof(Location) : sizeof(RowOffset);
  }

  Vector sum(int column, int v) const { return vector(column * spec_.vectors() + v); }
  Vector spare(int number) const { return vector(spec_.registers() - 1 - number); }

  // Of the current term.
  Place value(int v) const {
    return rows_ + term_row_ +
           (v / row_vectors() * spec_.inner * kRow + v % row_vectors() * spec_.vector_bytes);
  }
  Place difference(int half) const {
    return HARROW_FIELD(differences) + term_row_ + half * spec_.inner * kRow;
  }

  void turn() {
    cmp(qword[HARROW_FIELD(weights)], 0);
    if (!is_single(spec_.element)) {
      unless_equal([&] {
        read_rows(true);
        test(call_, call_);  // Not equal, so that the other way is skipped.
      });
    }
    if (spec_.duties.fetches || spec_.duties.screens || takes(Multiplications::kThree)) {
      if_equal([&] { read_rows(false); });
    }

    mov(matrix_, ptr[HARROW_FIELD(matrix)]);
    mov(shared_, ptr[HARROW_FIELD(shared)]);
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

  void first_term() {
    xor_(term_, term_);
    xor_(term_row_, term_row_);
  }

  void next_term() {
    add(term_, number_bytes());
    add(term_row_, kRow);
  }

  // Turns the location in `address_` into an address, and leaves `part_` at its PartAddress.
  void locate(const Place& parts) {
    mov(part_, address_);
    shr(part_, kOffsetBits);
    shl(part_, std::countr_zero(sizeof(PartAddress)));
    add(part_, ptr[parts]);
    shl(address_, std::countr_zero(size_of(spec_.element)));
    add(address_, ptr[part_ + offsetof(PartAddress, origin)]);
  }

  // While the rows are read, no sum needs a register.
  Vector most(int v) const { return vector(2 * v); }
  Vector least(int v) const { return vector(2 * v + 1); }
  Vector size_mask() const { return spare(3); }
  Vector minus_one() const { return spare(4); }
  Vector term_squares() const { return spare(5); }
  Vector read_squares() const { return spare(6); }
  Vector weighted_squares() const { return spare(7); }

  void read_rows(bool weighs) {
    if (spec_.duties.screens) begin_screen();
    if (spec_.duties.fetches) mov(columns_, ptr[HARROW_FIELD(source.groups)]);
    if (weighs) {
      load(read_squares(), HARROW_FIELD(read_squares));
      load(weighted_squares(), HARROW_FIELD(weighted_squares));
    }
    first_term();
    repeat_until_equal([&] {
      read_term(weighs);
      next_term();
      cmp(term_, spec_.inner * number_bytes());
    });
    if (weighs) {
      store(HARROW_FIELD(read_squares), read_squares());
      store(HARROW_FIELD(weighted_squares), weighted_squares());
    }
    if (spec_.duties.screens) end_screen();
  }

  void read_term(bool weighs) {
    const Vector work = spare(2);
    if (spec_.duties.fetches) {
      mov(base_, ptr[HARROW_FIELD(source.within)]);
      mov(base_, ptr[base_ + term_ * (int{sizeof(Location)} / number_bytes())]);
      add(base_, ptr[HARROW_FIELD(source.start)]);
    }
    if (weighs) load(term_squares(), HARROW_FIELD(floor));
    for (int v = 0; v < spec_.vectors(); ++v) {
      const Vector numbers = spare(v % 2);
      spec_.duties.fetches ? fetch(numbers, v) : load(numbers, value(v));
      if (weighs) add_product(term_squares(), numbers, numbers);
      if (spec_.duties.screens) {
        vandps(work, numbers, size_mask());
        larger(most(v), most(v), work);
        add_as_integers(work, minus_one());  // A zero is then not a number, and is passed over.
        smaller(least(v), work, least(v));
      }
      if (takes(Multiplications::kThree) && (v % 2 == 1 || v + 1 == spec_.vectors())) {
        parts_of(work, spare(0), numbers, 0);
        parts_of(numbers, spare(0), numbers, 1);
        minus(work, work, numbers);
        store(difference(v / 2), work);
      }
    }
    if (!weighs) return;
    minus(term_squares(), term_squares(), ptr[HARROW_FIELD(floor)]);
    plus(read_squares(), read_squares(), term_squares());
    mov(address_, ptr[HARROW_FIELD(weights)]);
    broadcast(work, address_ + term_);
    add_product(weighted_squares(), term_squares(), work);
  }

  void fetch(const Vector& to, int v) {
    if (v % row_vectors() == 0) {
      mov(address_, ptr[columns_ + v / row_vectors() * sizeof(Location)]);
      add(address_, base_);
      locate(HARROW_FIELD(source.parts));
    }
    broadcast(to, part_ + offsetof(PartAddress, scale));
    times(to, to, ptr[address_ + v % row_vectors() * spec_.vector_bytes]);
    store(value(v), to);
  }

  void begin_screen() {
    set_size_mask(size_mask());
    set_all_bits(minus_one());
    for (int v = 0; v < spec_.vectors(); ++v) {
      clear(most(v));
      load(least(v), HARROW_FIELD(infinity));
    }
  }

  void end_screen() {
    const Vector excess = spare(0), other_part = spare(1);
    load(excess, HARROW_FIELD(excess));
    for (int v = 0; v < spec_.vectors(); ++v) {
      if (!takes(Multiplications::kOne)) {
        swap_parts(other_part, most(v));
        larger(most(v), most(v), other_part);
      }
      subtract_product(most(v), least(v), ptr[HARROW_FIELD(ratio)]);
      larger(excess, excess, most(v));
    }
    store(HARROW_FIELD(excess), excess);
  }

  void blocks(int count, int width) {
    if (count == 0) return;
    mov(qword[HARROW_FIELD(blocks_left)], count);
    repeat_until_equal([&] {
      sum_block(width);
      write_block(width);
      if (spec_.duties.measures) measure_block(width);
      add(matrix_, width * spec_.inner * factor_numbers() * number_bytes());
      add(shared_, width * spec_.inner * number_bytes());
      add(columns_, width * table_entry_bytes());
      dec(qword[HARROW_FIELD(blocks_left)]);
    });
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
          for (int v = spec_.vectors(); v-- > 0;) in_both_parts(sum(c, v), sum(c, v / 2), v % 2);
        }
        return add_terms(width, Factors::kPairs, Sum::kContinued);
    }
  }

  void add_terms(int width, Factors factors, Sum first) {
    mov(term_, begin_);
    imul(term_row_, begin_, kRow / number_bytes());
    const auto term = [&](Sum how) {
      add_term(width, factors, how);
      if (factors == Factors::kReal || factors == Factors::kPairs) request_lines();
      next_term();
      cmp(term_, end_);
    };
    const auto others = [&] { repeat_until_equal([&] { term(Sum::kContinued); }); };
    if (first == Sum::kContinued) return others();
    term(first);
    unless_equal(others);
  }

  // Whichever are fewer, the values or the factors, stay in registers while the others go by.
  void add_term(int width, Factors factors, Sum how) {
    const int height = factors == Factors::kShared ? spec_.halves() : spec_.vectors();
    const bool holds_values = height <= width;
    for (int i = 0; i < width * height; ++i) {
      const int v = holds_values ? i % height : i / width;
      const int c = holds_values ? i / height : i % width;
      const Vector numbers = spare(holds_values ? 1 + v : 0);
      const Vector factor = spare(holds_values ? 0 : 1 + c);
      if (c == 0) load(numbers, factors == Factors::kShared ? difference(v) : value(v));
      if (v == 0) load_factor(factor, factors, c);
      if (how == Sum::kStarted) times(sum(c, v), numbers, factor);
      if (how == Sum::kContinued) add_product(sum(c, v), numbers, factor);
      if (how == Sum::kTurned) {
        swap_parts(sum(c, v), sum(c, v));
        alternate_product(sum(c, v), numbers, factor);
      }
    }
  }

  void load_factor(const Vector& to, Factors factors, int column) {
    const int before = column * spec_.inner * number_bytes();
    if (factors == Factors::kShared) return broadcast(to, shared_ + term_ + before);
    const int part = factors == Factors::kImaginary ? number_bytes() : 0;
    broadcast(to, matrix_ + term_ * factor_numbers() + (before * factor_numbers() + part),
              factors == Factors::kPairs ? 2 : 1);
  }

  void request_lines() {
    const int counts[] = {spec_.duties.read_requests, spec_.duties.write_requests};
    for (std::size_t list = 0; list < std::size(counts); ++list) {
      const Place cursor = HARROW_FIELD(requests) + list * sizeof(RequestCursor);
      for (int i = 0; i < counts[list]; ++i) {
        mov(address_, requests_[list]);
        shr(address_, RequestCursor::kFractionBits);
        mov(address_, ptr[address_ * sizeof(void*)]);
        add(address_, ptr[cursor + offsetof(RequestCursor, offset)]);
        prefetcht1(ptr[address_]);
        add(requests_[list], ptr[cursor + offsetof(RequestCursor, pace)]);
      }
    }
  }

  // Calls `visit(row, column, group)` with the place of each row of the block.
  void for_output_rows(int width, const auto& visit) {
    const bool delivers = spec_.duties.delivers;
    const auto read_entry = [&](const Xbyak::Reg64& to, const Xbyak::Reg64& table, int entry) {
      const Place place = table + entry * table_entry_bytes();
      delivers ? mov(to, ptr[place]) : mov(to.cvt32(), ptr[place]);
    };
    constexpr int kHeld = 4;
    const Xbyak::Reg64 offsets[kHeld] = {begin_, end_, term_, term_row_};
    for (int first = 0; first < width; first += kHeld) {
      const int count = std::min(kHeld, width - first);
      for (int c = 0; c < count; ++c) read_entry(offsets[c], columns_, first + c);
      for (int g = 0; g < spec_.groups; ++g) {
        read_entry(base_, groups_, g);
        add(base_, ptr[delivers ? HARROW_FIELD(target.start) : HARROW_FIELD(output)]);
        for (int c = 0; c < count; ++c) {
          if (delivers) {
            lea(address_, ptr[base_ + offsets[c]]);
            locate(HARROW_FIELD(target.parts));
          }
          visit(delivers ? Place(address_) : base_ + offsets[c], first + c, g);
        }
      }
    }
  }

  void write_block(int width) {
    for_output_rows(width, [&](const Place& row, int column, int group) {
      for (int v = 0; v < row_vectors(); ++v) {
        store(row + v * spec_.vector_bytes, sum(column, group * row_vectors() + v));
      }
    });
  }

  void measure_block(int width) {
    const Vector squares = spare(0), largest = spare(1);
    load(squares, HARROW_FIELD(squares));
    load(largest, HARROW_FIELD(largest));
    set_size_mask(size_mask());
    for (int i = 0; i < width * spec_.vectors(); ++i) {
      add_product(squares, vector(i), vector(i));
      vandps(vector(i), vector(i), size_mask());
      larger(largest, largest, vector(i));
    }
    store(HARROW_FIELD(squares), squares);
    store(HARROW_FIELD(largest), largest);
  }

  KernelSpec spec_;
  const Xbyak::Reg64 call_ = rdi;
  const Xbyak::Reg64 rows_ = rsi, groups_ = rdx;                    // Of the turn.
  const Xbyak::Reg64 matrix_ = r10, shared_ = rbx, columns_ = r11;  // Of the block.
  // Terms count in the bytes of one number each, but for `term_row_`, which counts in rows' bytes.
  const Xbyak::Reg64 begin_ = rbp, end_ = r9, term_ = rcx, term_row_ = r8;
  const Xbyak::Reg64 requests_[2] = {r12, r13};
  const Xbyak::Reg64 address_ = rax, part_ = r14, base_ = r15;  // For brief use.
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
