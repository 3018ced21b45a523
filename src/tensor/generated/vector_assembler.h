// Instructions on vectors of either width and precision, and loops, on top of Xbyak.
#pragma once

#include <xbyak/xbyak.h>

#include <cstdint>
#include <span>

namespace harrow::generated {

class VectorAssembler : protected Xbyak::CodeGenerator {
 protected:
  using Vector = Xbyak::Ymm;  // Or a Zmm.
  using Operand = Xbyak::Operand;
  using Place = Xbyak::RegExp;

  explicit VectorAssembler(std::span<std::byte> buffer)
      : CodeGenerator(buffer.size(), buffer.data()) {}

  void start(int vector_bytes, bool single) {
    setSize(0);
    wide_ = vector_bytes == 64;
    single_ = single;
  }

  Vector vector(int number) const {
    return wide_ ? Vector(number, Operand::ZMM, 512) : Vector(number);
  }
  int number_bytes() const { return single_ ? 4 : 8; }

#define HARROW_IN_EITHER_PRECISION(name, instruction)                \
  void name(const Vector& to, const Vector& a, const Operand& b) {   \
    single_ ? instruction##ps(to, a, b) : instruction##pd(to, a, b); \
  }
  HARROW_IN_EITHER_PRECISION(plus, vadd)
  HARROW_IN_EITHER_PRECISION(minus, vsub)
  HARROW_IN_EITHER_PRECISION(times, vmul)
  HARROW_IN_EITHER_PRECISION(larger, vmax)
  HARROW_IN_EITHER_PRECISION(add_product, vfmadd231)
  HARROW_IN_EITHER_PRECISION(subtract_product, vfnmadd231)
  HARROW_IN_EITHER_PRECISION(alternate_product, vfmaddsub231)  // ab - to, ab + to, and so on.
#undef HARROW_IN_EITHER_PRECISION

  void load(const Vector& to, const Place& from) {
    vmovups(to, ptr[from]);
  }
  void store(const Place& to, const Vector& from) {
    vmovups(ptr[to], from);
  }
  void clear(const Vector& to) {
    vxorps(to, to, to);
  }

  void set_all_bits(const Vector& to) {
    wide_ ? vpternlogd(to, to, to, 0xff) : vpcmpeqd(to, to, to);
  }

  // All bits but the signs.
  void set_size_mask(const Vector& to) {
    set_all_bits(to);
    single_ ? vpsrld(to, to, 1) : vpsrlq(to, to, 1);
  }

  // Repeats one number, or two.
  void broadcast(const Vector& to, const Place& from, int numbers = 1) {
    const int bytes = numbers * number_bytes();
    if (bytes == 4) return vbroadcastss(to, ptr[from]);
    if (bytes == 8) return vbroadcastsd(to, ptr[from]);
    wide_ ? vbroadcastf32x4(to, ptr[from]) : vbroadcastf128(to, ptr[from]);
  }

  // These two are as in simd/vector.inc.
  void swap_parts(const Vector& to, const Vector& from) {
    single_ ? vshufps(to, from, from, 0xb1) : vshufpd(to, from, from, 0x55);
  }

  void parts_of(const Vector& to, const Vector& a, const Vector& b, int part) {
    if (single_) return vshufps(to, a, b, part == 0 ? 0x88 : 0xdd);
    part == 0 ? vunpcklpd(to, a, b) : vunpckhpd(to, a, b);
  }

  // The way back from parts_of(), to the first or the second of its vectors.
  void interleave(const Vector& to, const Vector& real, const Vector& imaginary, int which) {
    if (!single_) return parts_of(to, real, imaginary, which);
    which == 0 ? vunpcklps(to, real, imaginary) : vunpckhps(to, real, imaginary);
  }

  // Xbyak's labels allocate, which executing a run must not. So these two jump by addresses.
  // The body ends by setting the flags.
  void repeat_until_equal(const auto& body) {
    const std::uint8_t* const top = getCurr();
    body();
    jne(top);
  }

  void unless_equal(const auto& body) {
    skip(kJumpIfEqual, body);
  }
  void if_equal(const auto& body) {
    skip(kJumpUnlessEqual, body);
  }

 private:
  static constexpr std::uint16_t kJumpIfEqual = 0x840f, kJumpUnlessEqual = 0x850f;

  void skip(std::uint16_t jump, const auto& body) {
    dw(jump);
    dd(0);
    const std::size_t from = getSize();
    body();
    rewrite(from - 4, getSize() - from, 4);
  }

  bool wide_ = false, single_ = false;
};

}  // namespace harrow::generated
