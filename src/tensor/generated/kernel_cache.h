// The kernels that one thread has generated, in memory of a fixed size.
//
// A job needs a few dozen, again and again. Since no other thread runs them, their pages need never
// be writable and executable at once, and a full cache can simply start again.
#pragma once

#include <array>
#include <cstring>

#include "tensor/generated/kernel.h"

namespace harrow::generated {

class KernelCache {
 public:
  // Null if the processor has neither AVX2 nor AVX-512, or the system lets no generated code run.
  static KernelCache* of_this_thread();

  KernelCache(const KernelCache&) = delete;
  KernelCache& operator=(const KernelCache&) = delete;
  ~KernelCache();

  // Generates it by assemble(spec) if need be. It is valid while `clearings()` stays the same.
  template <class Spec>
  Spec::Kernel find(const Spec& spec) {
    static_assert(std::has_unique_object_representations_v<Spec> && sizeof spec <= kSpecBytes);
    Key key{[](const void* own) { return assemble(*static_cast<const Spec*>(own)); }};
    std::memcpy(key.spec.data(), &spec, sizeof spec);
    return reinterpret_cast<Spec::Kernel>(find_code(key, &spec));
  }
  std::uint64_t clearings() const { return clearings_; }

 private:
  static constexpr std::size_t kSpecBytes = 48;

  struct Key {
    bool operator==(const Key&) const = default;

    std::span<const std::byte> (*assemble)(const void* spec) = nullptr;
    std::array<char, kSpecBytes> spec{};
  };
  struct Slot;
  struct Memory;

  KernelCache();
  std::byte* find_code(const Key& key, const void* spec);

  Memory* memory_ = nullptr;
  std::size_t kernels_ = 0;
  Bytes code_bytes_ = 0;
  std::uint64_t clearings_ = 0;
};

}  // namespace harrow::generated
