#include "base/vector_state.h"

namespace harrow {

VectorStateGuard::~VectorStateGuard() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx")) __asm__ volatile("vzeroupper");
#endif
}

}  // namespace harrow
