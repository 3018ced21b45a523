// The kernels that one thread has generated, in memory of a fixed size.
//
// A job needs a few dozen, again and again. Since no other thread runs them, their pages need never
// be writable and executable at once, and a full cache can simply start again.
#pragma once

#include "tensor/generated/kernel.h"

namespace harrow::generated {

class KernelCache {
 public:
  // Null if the processor has neither AVX2 nor AVX-512, or the system lets no generated code run.
  static KernelCache* of_this_thread();

  KernelCache(const KernelCache&) = delete;
  KernelCache& operator=(const KernelCache&) = delete;
  ~KernelCache();

  // Generates it if need be. It is valid for as long as `clearings()` stays the same.
  Kernel find(const KernelSpec& spec);
  std::uint64_t clearings() const { return clearings_; }

 private:
  struct Memory;

  KernelCache();

  Memory* memory_ = nullptr;
  std::size_t kernels_ = 0;
  Bytes code_bytes_ = 0;
  std::uint64_t clearings_ = 0;
};

}  // namespace harrow::generated
