#include "tensor/generated/kernel_cache.h"

#include <sys/mman.h>

#include <cstring>
#include <mutex>
#include <new>
#include <string_view>

namespace harrow::generated {
namespace {

constexpr Bytes kPage = 4 * KiB;
constexpr std::size_t kSlots = 256;

std::mutex assembling;

}  // namespace

struct KernelCache::Slot {
  Key key;
  std::byte* kernel = nullptr;
};

struct KernelCache::Memory {
  Slot slots[kSlots];  // A hash table with linear probing.
  alignas(kPage) std::byte code[kKernelBytesPerThread - round_up(sizeof slots, kPage)];
};

KernelCache* KernelCache::of_this_thread() {
  constexpr std::size_t kWidthOfAvx2 = 4;
  if (simd().vector_width < kWidthOfAvx2) return nullptr;
  static thread_local KernelCache cache;
  return cache.memory_ ? &cache : nullptr;
}

KernelCache::KernelCache() {
  void* const mapped =
      mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  memory_ = static_cast<Memory*>(mapped);
  if (mprotect(memory_->code, sizeof memory_->code, PROT_READ | PROT_EXEC) == 0) return;
  munmap(memory_, sizeof(Memory));
  memory_ = nullptr;
}

KernelCache::~KernelCache() {
  if (memory_) munmap(memory_, sizeof(Memory));
}

std::byte* KernelCache::find_code(const Key& key, const void* spec) {
  const std::size_t home = std::hash<std::string_view>()({key.spec.data(), kSpecBytes}) % kSlots;
  std::size_t slot = home;
  for (; memory_->slots[slot].kernel; slot = (slot + 1) % kSlots) {
    if (memory_->slots[slot].key == key) return memory_->slots[slot].kernel;
  }

  const std::lock_guard lock(assembling);
  const std::span code = key.assemble(spec);
  if (code_bytes_ + code.size() > sizeof memory_->code || kernels_ == kSlots * 3 / 4) {
    std::ranges::fill(memory_->slots, Slot());
    kernels_ = code_bytes_ = 0;
    slot = home;
    ++clearings_;
  }
  std::byte* const place = memory_->code + code_bytes_;
  const auto allow = [&](int access) {
    const Bytes before = code_bytes_ % kPage;
    if (mprotect(place - before, before + code.size(), PROT_READ | access) != 0)
      throw std::bad_alloc();
  };
  allow(PROT_WRITE);
  std::memcpy(place, code.data(), code.size());
  allow(PROT_EXEC);
  code_bytes_ += round_up(code.size(), kRowBytes);
  ++kernels_;
  memory_->slots[slot] = {key, place};
  return memory_->slots[slot].kernel;
}

}  // namespace harrow::generated
