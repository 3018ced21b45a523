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
  HARROW_IN_EITHER_PRECISION(add_product, vfmadd231)
  HARROW_IN_EITHER_PRECISION(subtract_product, vfnmadd231)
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

  void broadcast(const Vector& to, const Place& from) {
    single_ ? vbroadcastss(to, ptr[from]) : vbroadcastsd(to, ptr[from]);
  }

  // As the processor numbers them.
  enum class Condition : std::uint8_t {
    kEqual = 4,
    kNotEqual = 5,
    kLess = 12,
    kNotLess = 13,
    kGreater = 15
  };

  // Xbyak's labels allocate, which executing a run must not. So these two jump by distances.
  // The body ends by setting the flags.
  void repeat_while(Condition condition, const auto& body) {
    const std::size_t top = getSize();
    body();
    aim(jump(condition), top);
  }

  void unless(Condition condition, const auto& body) {
    const std::size_t from = jump(condition);
    body();
    aim(from, getSize());
  }

 private:
  // Returns where the instruction ends.
  std::size_t jump(Condition condition) {
    db(0x0f);
    db(0x80 + static_cast<int>(condition));
    dd(0);
    return getSize();
  }

  void aim(std::size_t jump_end, std::size_t target) {
    rewrite(jump_end - 4, target - jump_end, 4);
  }

  bool wide_ = false, single_ = false;
};

}  // namespace harrow::generated
