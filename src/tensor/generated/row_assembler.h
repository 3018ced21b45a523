// The code around a kernel's sums: it fetches, weighs and screens rows, and writes and measures
// them.
#pragma once

#include <bit>

#include "tensor/generated/turn_assembler.h"

namespace harrow::generated {

class RowAssembler : protected TurnAssembler {
 protected:
  using TurnAssembler::TurnAssembler;

  // Turns the location in `address_` into an address, and leaves `part_` at its PartAddress.
  void locate(const Place& parts) {
    mov(part_, address_);
    shr(part_, kOffsetBits);
    shl(part_, std::countr_zero(sizeof(PartAddress)));
    add(part_, ptr[parts]);
    shl(address_, std::countr_zero(size_of(spec_.element)));
    add(address_, ptr[part_ + offsetof(PartAddress, origin)]);
  }

  // While rows are read, only the even registers can have sums, and only the upper half rows.
  Vector most() const { return vector(1); }
  Vector least() const { return vector(3); }
  Vector minus_one() const { return vector(5); }
  Vector term_squares() const { return vector(7); }
  Vector read_squares() const { return vector(9); }
  Vector weighted_squares() const { return vector(11); }
  Vector work() const { return vector(13); }

  // Rows are read two vectors at a time.
  Vector just_read(int v) const {
    if (!spec_.holds_rows()) return vector(14 + v % 2);
    return v == 1 || takes(Multiplications::kOne) ? held(v) : vector(15);
  }

  // With three multiplications, `after_term` finds the last differences in work().
  void read_rows(bool weighs, const auto& after_term) {
    if (spec_.duties.screens) {
      load(most(), HARROW_FIELD(most));
      load(least(), HARROW_FIELD(least));
      set_all_bits(minus_one());
    }
    if (spec_.duties.fetches) mov(columns_, ptr[HARROW_FIELD(source.groups)]);
    if (weighs) {
      load(read_squares(), HARROW_FIELD(read_squares));
      load(weighted_squares(), HARROW_FIELD(weighted_squares));
    }
    for_all_terms([&] {
      read_term(weighs);
      after_term();
    });
    if (weighs) {
      store(HARROW_FIELD(read_squares), read_squares());
      store(HARROW_FIELD(weighted_squares), weighted_squares());
    }
    if (spec_.duties.screens) {
      store(HARROW_FIELD(most), most());
      store(HARROW_FIELD(least), least());
    }
  }

  void read_term(bool weighs) {
    if (spec_.duties.fetches) {
      mov(base_, ptr[HARROW_FIELD(source.within)]);
      mov(base_, ptr[base_ + term(int{sizeof(Location)} / number_bytes())]);
      add(base_, ptr[HARROW_FIELD(source.start)]);
    }
    if (weighs) load(term_squares(), HARROW_FIELD(floor));
    for (int v = 0; v < spec_.vectors(); ++v) {
      const bool last = v + 1 == spec_.vectors();
      spec_.duties.fetches ? fetch(just_read(v), v) : load(just_read(v), value(v));
      if (weighs) add_product(term_squares(), just_read(v), just_read(v));
      if (weighs && last) add_term_squares();
      if (v % 2 == 0 && !last) continue;
      if (spec_.duties.screens) screen(just_read(0), just_read(v));
      if (!takes(Multiplications::kOne)) take_apart(just_read(0), just_read(v), v / 2);
    }
  }

  void add_term_squares() {
    minus(term_squares(), term_squares(), ptr[HARROW_FIELD(floor)]);
    plus(read_squares(), read_squares(), term_squares());
    mov(address_, ptr[HARROW_FIELD(weights)]);
    broadcast(work(), address_ + term());
    add_product(weighted_squares(), term_squares(), work());
  }

  void screen(const Vector& first, const Vector& second) {
    constexpr int kHighWords = 0xdd;
    vshufps(work(), first, second, kHighWords);
    vpaddd(work(), work(), work());  // The signs drop out.
    vpmaxud(most(), most(), work());
    vpaddd(work(), work(), minus_one());  // A zero becomes the largest.
    vpminud(least(), least(), work());
  }

  void take_apart(const Vector& first, const Vector& second, int half) {
    const bool holds = spec_.holds_rows(), three = takes(Multiplications::kThree);
    if (!holds && !three) return;
    const Vector real = holds ? held(0) : work();
    parts_of(real, first, second, 0);
    parts_of(second, first, second, 1);
    if (three) minus(work(), real, second);
    if (!holds) store(difference(half), work());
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

  // Sums of held complex rows have their parts apart.
  void write_block(int width) {
    for_output_rows(width, [&](const Place& row, int column, int group) {
      if (spec_.holds_rows() && !takes(Multiplications::kOne)) {
        interleave(spare(0), sum(column, 0), sum(column, 1), group);
        return store(row, spare(0));
      }
      for (int v = 0; v < row_vectors(); ++v) {
        store(row + v * spec_.vector_bytes, sum(column, group * row_vectors() + v));
      }
    });
  }

  // In several chains and a tree, so that no instruction waits long for the one before.
  void measure_block(int width) {
    const int sums = width * spec_.vectors(), chains = std::min(sums, KernelCall::kChains);
    for (int i = 0; i < chains; ++i) load(spare(i), HARROW_FIELD(squares) + i * kRowBytes);
    const Vector size_mask = spare(KernelCall::kChains);
    set_size_mask(size_mask);
    for (int i = 0; i < sums; ++i) {
      add_product(spare(i % chains), vector(i), vector(i));
      vandps(vector(i), vector(i), size_mask);
    }
    for (int i = 0; i < chains; ++i) store(HARROW_FIELD(squares) + i * kRowBytes, spare(i));
    for (int i = sums; --i > 0;) larger(vector(i / 2), vector(i / 2), vector(i));
    larger(vector(0), vector(0), ptr[HARROW_FIELD(largest)]);
    store(HARROW_FIELD(largest), vector(0));
  }
};

}  // namespace harrow::generated
