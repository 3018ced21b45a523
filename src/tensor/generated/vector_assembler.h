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

  void start(int vector_bytes) {
    setSize(0);
    wide_ = vector_bytes == 64;
  }

  Vector vector(int number) const {
    return wide_ ? Vector(number, Operand::ZMM, 512) : Vector(number);
  }
  static constexpr int kNumberBytes = sizeof(double);

  void plus(const Vector& to, const Vector& a, const Operand& b) { vaddpd(to, a, b); }
  void minus(const Vector& to, const Vector& a, const Operand& b) { vsubpd(to, a, b); }
  void times(const Vector& to, const Vector& a, const Operand& b) { vmulpd(to, a, b); }
  void add_product(const Vector& to, const Vector& a, const Operand& b) { vfmadd231pd(to, a, b); }
  void subtract_product(const Vector& to, const Vector& a, const Operand& b) {
    vfnmadd231pd(to, a, b);
  }

  void load(const Vector& to, const Place& from) { vmovups(to, ptr[from]); }
  void store(const Place& to, const Vector& from) { vmovups(ptr[to], from); }
  void clear(const Vector& to) { vxorps(to, to, to); }

  void broadcast(const Vector& to, const Place& from) { vbroadcastsd(to, ptr[from]); }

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

  bool wide_ = false;
};

}  // namespace harrow::generated
